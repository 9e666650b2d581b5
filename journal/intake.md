# A congestion window for a gateway

All of a gateway's fetches pass one window, which shrinks while its own threads lag. Only a flood, or an overload that lasts, gets requests refused ([the rule of that time](#the-attack)).
Far past capacity, admitted reads now take a quarter of a second, where they took three to seven.
**The window now lives in `gateway/admission/`,** and [people-first.md](people-first.md) has today's rule for refusing.

## The problem

With `lab reads --mixed --nodes 120 --records 120 --same-nodes calm,rate=100,cores=1,seconds=10,warm=2`, in single runs on 8 cores of a busy machine:

| | served of 1,009 | their p50; p99, ms | processor s for each GiB fetched |
|---|---|---|---|
| 0.3.0 | 621 | 6,834; 16,033 | 32 |
| `38e208c` | 426 | 2,938; 9,901 | 26, against 17 when calm |

Over 150 MiB were asked for at once, where one core takes in about 12 during a read. We infer that the socket overflowed, as we did not count its drops.
`38e208c` refused requests as soon as 16 chunks in a row had taken 400 ms. That is too late for a flood, and a mere stall of the machine meets it too.

## What failed: the replies' own delay

Our first signal was LEDBAT's: the median, over 32 nodes, of how late a reply was beyond its transfer and the least round trip. We counted only nodes that owed nothing else.
**In an overload there are none,** so the signal went stale or to zero just when it mattered. With targets of 50 and 80 ms, the run above gave a p50 of 6,120 and 3,780 ms.
The window also began without a limit, so the harm was done before it shrank.

## What was kept

- **The signal is the time since a transport's thread was last idle.** It needs no reply, and no node can fake it. A gateway with one core now has such a thread too.
  The replies' delay, now from all replies, still counts half, as only it shows a full link.
- **The window begins at 16 MiB for each core,** and grows only while it is used (`gateway/budget/intake.rs`).
- **Requests were at first refused** once the queue was longer than half the window, and still growing after fetches had waited in it for 350 ms.

`lab reads --mixed --same-nodes --nodes 500 --records 400`, on an idle machine of 32 cores. Each figure is one run of 8 to 10 s, in the order A to D, with no late packets. The patience was still 500 ms.

| | A: the window | B: and noq reads for 1 ms | C: and LTO, with a target of 25 ms | D: LTO, 3 ms, stricter hedges, 3 threads and 12 MiB a core at first |
|---|---|---|---|---|
| 48 a second: p50; p99 ms | 149; 252 | 140; 242 | 140; 240 | 138; 236 |
| hedges in 438 reads | 186 | 139 | 86 | 21 |
| gateway; nodes, s a GiB | 12.5; 25.6 | 11.7; 26.1 | 12.1; 26.9 | 11.0; 25.1 |
| 100 a second on one core: served of 1,009 | 402 | 442 | 472 | 564 |
| their p50; p99 | 235; 389 | 244; 432 | 226; 352 | 268; 481 |
| gateway, s a GiB | 11.5 | 10.4 | 9.3 | 8.0 |
| 300 a second on 8 cores: served of 2,341 | 1,466 | 1,819 | 1,771 | 1,948 |
| their p50; p99 | 234; 777 | 236; 924 | 234; 913 | 237; 775 |
| gateway, s a GiB | 11.7 | 10.2 | 9.9 | 9.6 |

**We had guessed that the client's single task limits 8 cores.** But planning stripes is under 3% of a profile. The transports' threads are 72%, and could have only half of the cores.
A used about four of its eight. They may now grow to one for each core, by one every 3 s.

## Hedges

We logged each hedge. Most were of two to four leaves that were still near their planned time, with no report yet after 110 ms, to save 30 to 50 ms.

| change | by itself |
|---|---|
| A hedge must also save three times the replies' shared delay. | 283 to 72 hedges in 273 reads, and p99 from 319 to 280 ms. That is one pair on 120 homes, where 0.3.0 had 6 and 278. |
| The first report comes after the least round trip. It came after the smoothed one, which includes a slow uplink's queue. | Found by reading, and not measured alone. |
| No hedge of a stripe within 1.5 times its plan. | In the model, a new client's hedges fell from 189 to 100 for each hundred records. **But a bad plan was then never corrected:** a read took 1,942 ms after an outage. Such a stripe is now hedged if others would be twice as fast. |
| A hedge must save a further 20 ms (dropped). | From 189 to 157. With the row above, a source that trickles held a read up for 452 ms. |
| No hedge without credit while the shared delay is over 30 ms (dropped). | Nothing. In the model, a client without a window that asks for twice what it can take in is sent 1.36 times the bytes, with or without it. |

## A made-up link

It cost up to 24 calls among mixed homes, for two reasons. A far home whose round trip had never been measured was taken for silent, and so was probed and replaced. And trials that were still out
were cancelled, and asked again by the plain read. Once three sources have denied a chunk and none has sent bytes, a read now gives the others a second to answer.

## Beside 0.3.0

All changes together, by [these commands](before-the-release.md#among-many-homes), on one network of 600 new nodes. The rows are in their order, and none is void. A second run of the last ran out of time.

                           reads miss p50  p99 max   gw nodes wire hedge n2n busy late
    new faults, 48/s        1045    0 150  297 378 15.7  55.0 1.11    92 6.5   38 0.10
    old                      974    0 148  284 308 22.1  72.9 1.11    72 6.8   44 0.05
    new                      974    0 140  240 316 14.5  62.5 1.11    27 8.3   38 0.00
    old                      974    0 145  265 313 20.8  62.5 1.11    28 6.5   40 0.00
    new                      974    0 138  234 295 13.5  55.5 1.11    31 8.4   35 0.00
    old                      974    0 144  263 437 20.4  75.5 1.11    48 9.7   44 0.00
    new faults, 12/s         309    0 137  234 258 18.3 125.0 1.15    13 6.6   23 0.00
    old                      309    0 143  382 512 28.1 157.6 1.16    26 7.8   26 0.00
    new 300/s on 8 cores    2341  240 240 miss     10.7  23.8 0.98   599 3.1   75 0.00
    new                     2341  214 237 miss     11.0  22.5 0.98   516 2.5   75 0.36
    new 100/s on one core    813  514 miss         12.6  24.6 1.11    95 1.5   20 0.00

At 300 a second, readers of one record shared 14% of the fetches, which flatters those rows. Every miss was a refusal.

## What it costs: more refusals near capacity

**In a short overload 0.3.0 refuses fewer requests, as it lets them wait for seconds.** These are single runs of column A on 120 homes, with 36 reads a second of 120 records, in this order.
The gateway shared its cores with the emulator, and its thread lagged even with 10 MiB under way.

| refused; p50 and p99 of the others, ms | the window | 0.3.0 | `38e208c` |
|---|---|---|---|
| one core: 438 reads | 72; 222 and 369 | 23; 4,481 and 13,055 | 129; 1,673 and 5,073 |
| two cores, stopped six times for 0.6 s in every 1.8: 528 reads | 311; 444 and 2,126 (void) | 72; 3,672 and 13,712 | 206; 2,225 and 12,843 |

0.3.0 fetched only 55% of what it served, as readers who wait so long share their fetches. After these runs, two cores got a second thread for packets, and a queue that is soon served stopped counting as an overload. **Neither was measured in this way.**

## Not kept

- **noq reading its socket for 1 to 3 ms at a time,** and not 50 µs (B and D). A connection then gets several packets for each wake-up. It saves 6 to 13% at 1 ms, and is the best lead that is left.
  It needs a vendored copy of `noq` with another `RECV_TIME_BOUND`, and changes nodes too, which we had no time to test.
- **Thin LTO with one codegen unit** (C against B): 3% worse to 11% better, for a build of 416 s in place of 160.

## Cached reads of 16 KiB have not become slower

With `wrk -t2 -c64` on two cores, in turn, `38e208c` served 49,600 and 48,700 a second, and 0.3.0 41,500 and 47,000. The aim of 80,000 allows 25 µs for each. Here the kernel alone takes 18 of the 41, libc 6,
and no function of ours over 0.7. We changed nothing.

## The attack

A second look found two faults. Each has a test in `budget/intake/tests.rs` that fails with the first rule.

- **Readers were refused who could have been served within seconds,** by 5 s at 1.6 times the capacity, or by two bursts a second apart. The gateway now estimates the wait, and refuses beyond its patience.
  Patience begins at 20 s, wears off while the wait is over 4 s or over the patience, and returns while nobody waits. A flood ends it at once. The cost: in the first 20 s of a milder overload, reads take seconds.
- **Pages and blocks waited behind whole chunks,** each time anew. They now have their own line.

Our first test for a flood also fired on real processes when replies had stalled. A step in which nothing leaves no longer counts.
It fired again in a new gateway's first seconds, at 36 reads a second of 100 records on one core among 120 homes. Of 438 reads, the development build then missed 178. Release builds missed 82 (A), 199 (`38e208c`) and 4 (0.3.0, with a p50 of 3,128 ms).
So the queue must now also grow by over ten fetches in each step. **Those two changes have run only in the model.**
The window does grow back after an overload. By reading only: a made-up link or a slow node holds its place for 2 s at most, and indexing for search waits while the window is full.

**Not mended: among few nodes, a burst or a pause still gets others refused, as in 0.3.0.** On loopback the transport does not lag, so the window opens, and the older rule of half a second for a turn applies.
These are single runs on seven nodes, with uncached records of 2 MiB and a gateway on one core. The last column is a development build, which is about half as fast.

| refused | 0.3.0 | the first rule (A) | now |
|---|---|---|---|
| 200 at once; 30 others in the next 3 s | 0; 8 | 0; 2 | 0; 13 |
| 1,000 at once; 30 others | 0; 22 | 0; 17 | 366; 17 |
| 350 at 50 a second, with a pause of 3 s | 30 | 70 | 74 |

The development build needed 28 s for the 1,000, and a request waits only 20 s for its headers.

**The 42 misses [beside a writer](put-via.md) were not reproduced.** That build had no window, and refused once 16 chunks in a row had taken 400 ms. Its median was 376 ms, so we suspect that rule, which is gone.
Beside an unpaced `put` among 110 homes on full cores, no build missed a read, `38e208c` included. The development build's p50 was 2,185 ms there, against 1,450 for 0.3.0, and its window shrank to 12 MiB:
replies that most nodes delay count as the gateway's own delay. A trial without that signal ran out of time.

## Release builds, after the attack

The attack compared a development build with 0.3.0's release. Here both are release builds: bbedf5e5 (old) and c7f884ec (new), in turn on 32 idle cores, each with its own nodes.
No byte was wrong, and no row is void. The new gateway missed no more reads in all, **but on one core it serves a burst more slowly.**

### 120 mixed homes, 100 records, `calm,rate=36,cores=1` (ms)

    run build row               reads miss  p50   p99   max   gw nodes fetch wire hedge n2n busy late
    1 old seconds=12,warm=2       438    0 2571  6623  7277 15.9  57.7  0.56 0.70   555 0.6   15 0.00
    1 old seconds=30             1081    0 2398  8231 11173 14.9  55.4  0.54 0.66  1193 0.4   17 0.00
    2 new seconds=12,warm=2       438    0  247   502   607 11.5  20.3  0.93 1.09   163 0.1   10 0.00
    2 new seconds=30             1081    0  206   516   647 10.9  18.9  0.93 1.07   263 0.1   10 0.00
    3 old seconds=12,warm=2       438    0 3427 10464 13620 16.4  56.1  0.48 0.60   475 0.3   15 0.00
    3 old seconds=30             1081    0 2226 10308 13227 14.6  52.0  0.56 0.70  1226 0.5   16 0.00
    4 new seconds=12,warm=2       438    0  381  1095  1194 11.5  20.2  0.88 1.04   249 0.1   11 0.00
    4 new seconds=30             1081    0  293   867  1017 11.5  18.9  0.90 1.05   422 0.1   11 0.00
    5 old seconds=12,warm=2       438    0 2952 11055 12202 15.7  56.8  0.53 0.68   560 0.5   15 0.00
    5 old seconds=30             1081   17 3064  miss  miss 15.3  55.3  0.50 0.63  1357 0.5   15 0.00
    6 new seconds=12,warm=2       438    0  171   555   599 10.1  18.1  0.94 1.07    91 0.1   11 0.00
    6 new seconds=30             1081    0  165   525   713 10.2  18.8  0.94 1.07   222 0.1   11 0.00

The 17 misses were "503: the gateway is at its capacity".

### Loopback: 7 nodes, distinct uncached records of 2 MiB at once, and 30 others in the next 3 s

Times are seconds, of the served reads only. Others failed with 503 unless noted.

    cores readers run build failed   p50   max | others: failed p50 max
    1  200 1 old   0  0.98  1.60 |  8  0.02  1.45
    1  200 2 new   0  1.26  1.86 |  4  0.16  1.73
    1  200 3 old   0  0.75  1.33 |  6  0.01  1.23
    1  200 4 new   0  1.31  2.00 |  5  0.20  1.89
    1  200 5 old   0  0.93  1.66 |  7  0.02  1.54
    1  200 6 new   0  2.12  2.33 |  7  0.43  2.20
    1 1000 1 old   0  8.20 12.37 | 25 11.14 11.25
    1 1000 2 new   0 12.86 12.94 | 15 12.14 12.77
    1 1000 3 old   0  6.51 10.12 | 25  9.18  9.32
    1 1000 4 new   0 11.19 11.33 | 20 10.78 11.21
    1 1000 5 old   0  6.79  9.91 | 25  8.67  8.82
    1 1000 6 new   0 11.44 11.55 | 16 10.85 11.42
    4  200 1 old   0  0.33  0.58 |  0  0.01  0.47
    4  200 2 new   0  0.30  0.51 |  0  0.01  0.41
    4  200 3 old   0  0.31  0.55 |  0  0.01  0.45
    4  200 4 new   0  0.35  0.59 |  0  0.01  0.48
    4  200 5 old   0  0.34  0.57 |  0  0.01  0.47
    4  200 6 new   0  0.34  0.58 |  0  0.01  0.48
    4 1000 1 old 890  0.23 41.30 | 30     -     -   550 cut short, 213 timed out, 127 got 503; others 1, 1, 28
    4 1000 2 new   0  2.54  3.01 |  0  0.73  2.34
    4 1000 3 old   0  1.92  2.89 | 23  2.43  2.64
    4 1000 4 new   0  3.14  3.78 |  0  1.56  3.64
    4 1000 5 old 622 34.60 35.41 | 30     -     -   524 cut short, 98 got 503; others 3, 27
    4 1000 6 new   0  2.86  3.32 |  0  1.06  3.19

### Limits
- Here 36 a second is within the new gateway's capacity, and past the old one's. So this does not show what the new one refuses past its own.
- The homes' rows took 12 s (the 438 reads of the development build's run) and 30 s, not the default 60.
- The old gateway fetched only half of what it served, as waiting readers of 100 records share fetches. That flatters it.
- With 1,000 on one core, the new p50 is almost its max: most readers finish together, at the end. A request waits 20 s for its headers,
  so a core half as fast would probably refuse some, as the development build did. Not tested.
- The old build's two collapses on four cores were not traced, to its gateway or to its nodes. Three runs do not prove that the new one has none.

## Seen up to 0.4.0, and not mended

- **Among few nodes, 200 uncached readers at once, or a pause of 3 s, get other readers of a gateway on one core refused.** By reading, a ZIP is refused while about 190 uncached records wait.
- **A gateway whose own link is full has been tried only in a model.** If that link drops packets without first queueing them, the gateway does not notice, and reads take seconds.
- **A gateway that is short of processor refuses new, uncached reads** for the sake of slow downloads. 5,000 downloads at 0.9 Mbit/s need about four cores, and about 600 MiB beyond the buffers and cache
  ([slow readers](slow-readers.md#limits)). For that reason `five_thousand_slow_readers…` failed once while three test suites shared a machine, with 384 answers of 503.

## The same two builds among 600 homes

    lab --binary BUILD reads --mixed --nodes 600 --records 250 faults,rate=48,seconds=73

Old is bbedf5e5 and new is c7f884ec, in turn on 32 idle cores. Times are in ms.

    run build reads miss p50 p99 max   gw nodes fetch wire hedge n2n busy late five_holders_s | wall_s processor_s waited_s
    1   old    3430    0 141 227 414 19.2  51.6  0.98 1.09    85 3.3   36 0.00 1              | 173 1930  2
    2   new    3430    0 135 239 363 15.0  44.5  0.97 1.09   125 3.0   32 0.00 1.1            | 184 2357  4
    3   old    3430    0 149 271 390 21.7  57.7  0.97 1.09    80 3.3   40 0.00 1              | 181 2113 42
    4   new    3430    0 137 243 446 13.6  40.4  0.97 1.09   112 3.2   24 0.00 1.1            | 183 2324  5
    5   old    3430    0 144 264 970 19.7  57.3  0.97 1.09   101 3.4   33 0.00 0.9            | 182 1914  2
    6   new    3430    0 141 245 307 13.4  37.6  0.97 1.09   114 3.0   25 0.00 1.2            | 183 2237  2

| pooled | reads | misses | p99.9 | max |
|---|---|---|---|---|
| old | 10,290 | 0 | 358 | 970 |
| new | 10,290 | 0 | 310 | 446 |

The p99.9 is by nearest rank: the 11th slowest. Each run's slowest eleven:

    1 old 414 339 293 285 267 267 265 264 263 262 260
    3 old 390 378 358 351 329 322 313 312 312 309 304
    5 old 970 547 520 515 506 462 375 349 348 340 339
    2 new 363 342 334 297 286 277 276 275 265 264 259
    4 new 446 397 359 353 324 313 310 310 294 293 291
    6 new 307 305 293 290 288 287 287 278 274 273 272

- No run is void. **A gain in the tail is not shown:** the runs' own p99.9 overlap (old 285, 351, 515; new 297, 353, 290), and so do their p99.
  The gain in p50 (7 ms) is no larger than the old build's range (8).
- The gateway takes 31% less processor time a GiB, and the nodes 29% less beyond idling (medians). Both gains exceed the old range.
- The new gateway hedges more. Whole runs of the new build cost 20% more processor time, apparently outside the measured reads. Not traced.
- Each run has one round of faults (2 killed, 2 frozen, 2 added) and the same schedule, with new data and a new network.
  Traffic was even (skew 0) in both parts. Each build had its own default section sizes.
