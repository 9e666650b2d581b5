# The slowest reads among many homes

A striped read corrects its plan by one rule: the stripe that is expected last is asked of others, as soon as they would deliver it sooner. A silent node stays out
until it answers a ping, and a gateway connects to a small network before it says that it is ready. We did not code across the keepers, as the slowest reads that
remain are short of uplink, and parity would take more of it.

## The problem

Among 600 mixed homes under faults, p99 of an uncached 2 MiB was 458 to 603 ms, where the links allow about 200. We printed every call, report and result of one
gateway of f194ada0, with 600 real nodes on 8 cores, and read about fifty slow chunks.

| cause | a case | what changed |
|---|---|---|
| Hedges came long after their evidence. | A home of 2 Mbit/s had 8 leaves. Its bytes began at 124 ms, and the hedge came at 258. | One rule, looked at every 10 ms, in place of two with five thresholds. |
| A wrong rate was believed. | A home of 50 Mbit/s sent 24 leaves at 10, and was hedged after 304 ms. | The reply that is arriving overrules the estimate. A stripe is one sample, and no longer one for each report. Its first byte measures the round trip. |
| A few sources got nearly all. | 60 leaves of 64 went to one home of 20 Mbit/s, soon after a stall. | An outlier counts as three deviations at most, and makes the estimate less sure. Caution is half a deviation, and was two. |
| A new source must be dialled, and may be far. | Its first byte came after 411 ms. | Greetings. A dial that is late counts as silence. |
| Hedges went to sources that had said nothing either. | In a stall, one chunk made 44 calls. | Those come last, and credit for hedges is by the byte: a fifth of what is delivered. |

**The slowest 1% of that run were none of these.** All lay within one second, in which calls waited up to 160 ms to leave. 600 nodes need more than 8 cores.
But results then waited half a second while reports were still being taken, and each report could wake its read. Now a report wakes nothing.

## The model

The simulator has no handshakes and no reports, and shares a link among replies. So `client/tests/town.rs` runs the real client among 100 homes that have those, and
`cargo test tails:: -- --nocapture` prints its figures. Each is p50; p99 in ms over ten layouts: 1,500 records under faults, and otherwise 200, so that p99 is the second slowest.

| | faults | four times the load | a new client | connections closed |
|---|---|---|---|---|
| the old reader | 143; 298 | 143; 311 | 205; 432 | 265; 599 |
| the new rule and estimates, and a report when a dial ends | 140; 249 | 143; 251 | 202; 333 | 199; 352 |
| **that with greetings, which each row below changes in one way** | 140; 249 | 142; 250 | 165; 318 | 199; 352 |
| caution of 1 deviation for 2 | 139; 249 | 140; 254 | 162; 289 | 204; 331 |
| of 0.3 | 136; 249 | 139; 252 | 165; 294 | 197; 331 |
| a further source must save one leaf, and not two (kept) | 136; 243 | 140; 254 | 162; 318 | 200; 338 |
| silence counts four times, and not twice (kept: three) | 140; 249 | 142; 252 | 165; 318 | 198; 320 |
| three trials for each chunk | 139; 246 | 140; 252 | 166; 318 | 198; 340 |
| [two pieces](patches/stripes-in-pieces.patch) for each unknown source, so that the second can move | 140; 249 | 143; 253 | 161; 318 | 201; 345 |
| what was kept, before batches grew to 4 ms | 136; 241 | 138; 248 | 162; 294 | 198; 338 |

Homes sent 1.01 times the bytes that were read, and 1.08 for a new client. The transport's headers and parity come on top.

## What lost

- **Coding across the keepers** (calculated, not built). A reader that knows nothing and asks each of eleven for an equal part takes 488; 626 ms. With a quarter more, coded, it
  takes 230; 348. One that knows the links takes 123; 199. Sending until told to stop would reach that too, but eleven homes send 2 MB within a round trip. And a read that takes over
  two round trips can be corrected for free, as its sources are still busy. So coding would help the reads that are fast already.
- **Pieces** gained nothing, and would take a made-up link past its 20 calls.
- **Nodes that state their speed** (reasoned). The statement would come with the first reply, 20 ms before the measurement, and could be a lie.

## Real processes

200 mixed homes on 8 cores of a busy machine, with under 0.2% of the packets late. Each figure is p50; p99 in ms of one run. **There was no run of 600 nodes with the new reader,** and none long enough for a p99.9.

| | faults | a new gateway | a restarted one |
|---|---|---|---|
| f194ada0, 8 reads a second: 372 reads, and the first 30 | 147; 312 and 143; 327 | 311; 538 and 226; 582 | |
| in turn with those, on the same nodes: only the new rule and estimates | 140; 216 and 143; 221 | 234; 355 and 232; 328 | |
| all changes and the transport's larger batches, by `lab reads` at 12 a second: 741 reads, and the first 128 | 144; 272 | 194; 462, ready in 4 s | 139; 285 |
| the same with 150 homes, straight after an overload | | 208; 670 | 145; 258 |

The wire carried 1.13 times the bytes served, and 1.21 to 1.23 for a new gateway. That one made over 400 hedges, against 144 in a run with only the new rule. We do not know whether less caution or larger batches did that.
With 55% of 150 homes dark, none of 95 reads failed, and they took 215; 548. Reads by name took 212; 1,245.

## Bad days

A node that says nothing for twice the expected time is silent. It takes none of the twelve places, so keepers abroad and further members move up, within the same read.
A read that passes it by pings it, after pauses that grow from 1 to 15 s, and 32 nodes at most at a time: 14,000 dead nodes would otherwise take all of a gateway's dials.
A short read doubles those whom it asks with each late answer.

In the model, which repairs nothing, p99 with 80% dark went from 2,939 to 1,677 ms, for chunks whose survivors have 15 Mbit/s. With 55% dark it stayed near 1,100, as the slowest chunks had only a few
homes of 2 to 10 Mbit/s left. **No reader can help those.** So the test keeps to chunks with 30 Mbit/s, and has 585 ms at 55% and 900 at 80%.

## Overload

A gateway's bounds grew with the nodes, so among hundreds nothing bounded its own queue. At 60 reads a second on one core, the old reader had a p50 of 2,166 ms and one miss.
**We had guessed that fewer hedges would cure that. The new reader alone had 3,070 ms and 22 misses.** Now a read does not start afresh while its sources are sending, and a gateway refuses new
requests while each of its last 16 chunks has taken over 400 ms (`gateway/backlog.rs`, which [the gate](people-first.md) has since replaced).

**That sheds load, and does not keep the other reads fast.** With `lab reads --mixed --nodes 150 --records 100 calm,rate=80,cores=1,seconds=12,warm=4`:

| | refused of 974 | p50; p99 ms of the others | hedges |
|---|---|---|---|
| f194ada0, third on one network | 0 | 1,422; 6,171 | 788 |
| what was kept, second on that network | 56 | 740; 3,567 | 2,044 |
| the same, first on another | 391 | 1,935; 7,201 | 1,658 |
| [a bound that lasts 10 s](patches/lasting-queue-bound.patch), first on the one network | 454 | 3,862; 12,074 | 4,088 |
| the same, among 200 homes | 618 | 7,874; 14,799 | 3,122 |

We had expected the lasting bound to win, as one quick chunk lets the flood in again. We did not find out why it lost. The order of the runs may matter, and the new reader hedges more in an overload than the old.

## The attack

The tests are in `client/tests/silence.rs`.

**Keepers that trickle could fail a read.** Ten keepers answered pings, and sent nothing, or part of a reply, or a byte every 10 ms. With one honest keeper of 2 Mbit/s that had lately lacked other chunks,
a read failed in 3 of 10 such cases. With an honest one of 20 Mbit/s, one took 25 s. The liars were handed a stripe in turn, and each call put off giving up. While any of them
counted as reliable, less likely sources were not asked, even if the limit on blind calls let nobody ask the liar. Now a source that has been hedged gets no more until it delivers,
and the sources that are left are asked before striping gives up. The same reads take 18 s at most, and 4 s with 20 Mbit/s. Under faults the model now has 134; 239 ms.

**An overload made its own work.** A request that had been let in went by blocks of 64 KiB if the gateway counted as overloaded once its download began. Now only requests that may use nothing but the cache do.
These are single runs of `lab reads --mixed --nodes 120 --records 80 --same-nodes calm,rate=80,cores=1,seconds=10,warm=4` on a busy machine, in the order shown:

| network | | refused of 813 | p50; p99 ms of the others | hedges |
|---|---|---|---|---|
| first | as it was | 244 | 1,282; 5,945 | 1,579 |
| | [hedges wait while the last 16 sources were late too](patches/shared-pace.patch) | 217 | 1,054; 4,192 | 1,356 |
| | the same, and hedges without credit then wait 2 s | 205 | 1,011; 3,826 | 1,380 |
| second | whole chunks, and the bound that lasts 10 s | 527 | 1,154; 6,150 | 812 |
| | **whole chunks (kept)** | 192 | 1,158; 3,586 | 1,275 |
| | as it was, with the cores 81% busy against 51% | 258 | 1,566; 9,444 | 1,370 |

We had guessed that hedges multiply because each read must find out alone that the delay is the gateway's. Sharing that finding saved only a seventh of them, which single runs cannot tell from noise.
**The overload was cured only later,** by [a window](intake.md).

**Large downloads counted as an overload.** Four that read far ahead kept the gateway "full" all the time, so others were refused once 32 waited. Fetches that follow a response's headers no longer count towards that bound.

**A made-up link could cost more than 20 calls** ([since mended](intake.md#a-made-up-link)). Among mixed homes, 8 of 180 cost 21 to 24. A home that is slow with its first word is probed, and gives its place to a further member.
With one blind call in place of three, 4 of 180 still cost too much.

**What held.** After a stall of the transport of up to 3 s, or up to two minutes cut off, no later read failed, and the slowest took 789 ms. With a tenth of the homes withholding, p50 was 173 ms at most, and the slowest read 1.3 s.
A `.speeds` file that is damaged, holds something else or cannot be replaced stops no client. A new gateway becomes ready, and serves, with 8 of 11 nodes frozen.

## What is left

- Only networks of up to 1,024 members are greeted. In a larger one a quiet gateway dials for most reads, as in the model's last column.
- Greetings keep a connection from each gateway to each member open, with its keep-alives. We have not measured what that costs behind routers.
- The 4 s of a new or sleeping client among 25,000 are still not traced.
