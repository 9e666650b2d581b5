# One table of reads, and an emulator with lanes

## The problem

The figures of the main job came from `home-links.sh`, which never judged its own emulator. One run at 600 nodes had 3% of its packets late. At 1,200 nodes, calm runs
gave a p99 of 567, 2,655 and 5,465 ms, and the slow ones had three times the traffic between nodes. Nobody knew whether that was the product.

## What was wrong with the harness

These were found by reading and changed together, so **what each gains by itself was not measured.**

1. One thread timed all packets. Twice a second it also read and parsed every node's `status.json`, and moved no packet meanwhile.
2. A packet's time began when the emulator read it. Its wait in the kernel's queue, and drops from that queue, were not counted.
3. The nodes ran under `nice`, but `dev` starts a session. A kernel with autogroups shares cores among sessions first, whatever their processes' priorities.
4. Reads began 3 s after the round trip had jumped from 0 to 60 ms. After that jump, idle nodes send 5 to 13 KB/s for 10 to 15 s, and then 2 to 3.
5. A gateway could be dealt a dead node's port, and that node's home link with it.

## Options

| | |
|---|---|
| `netem`, or `fq` with departure times | Not in this kernel. |
| One timing thread, with more readers and writers | Not built: every packet would still pass one heap and two channels. |
| **Lanes:** a device with several queues, and for each a thread that reads, holds and writes | Chosen. Lanes share only a lock for each direction of each home. They wake on a common tick of 200 µs, so that a gateway's batches do not depend on their number. |

## The slow runs at 1,200 nodes

One run each of 0.3.0, calm, on the same idle machine of 32 cores.

| | reads | p50 ms | p99 | late packets | MB/s between nodes |
|---|---|---|---|---|---|
| the old script, its first 10 s | 79, of which 3 failed | 7,283 | failed | | |
| its next 40 s | 411 | 321 | 1,127 | 3.7% of the whole run | about 16 in the whole run |
| `lab reads`, 30 s | 372 | 162 | 440 | 0.00% | 3.8 |

**The guess was wrong** that repair or promotion after growth had not ended. In the slow run all 1,200 nodes were adults and no copy was wanted when the reads began. Only 55 copies
were made during it, beside 1.1 GB between nodes. So the harness set the slow runs off, and they are void. What the nodes send when packets stall was not traced: the product
does answer such stalls with four times the traffic.

## Other runs

- **48 reads a second from 600 nodes under faults:** 0.35% and 0.32% of the packets were late, on 16 cores that were 87% and 80% busy.
- **A mistake:** to save time, those two ran side by side on halves of the machine. Both overloaded. 0.3.0 gave a p50 of 3,943 ms and a p99 of 16,208, and `f194ada`, with iroh 1.6, gave 345 and 5,551.
  Their gateways took 26.5 and 25.1 processor seconds a GiB. A second pair ran out of time. That does not show what iroh 1.6 does to reads. The row needs all 32 cores.
- **300 reads a second from 1,200 nodes:** 0.01% were late, but the gateway of 0.3.0 fell far behind (p50 17 s), so the emulator carried only about 100,000 packets a second.
- **Setting up** 1,200 nodes takes 108 s on 32 cores: 35 to grow, 20 to save, 32 for the spares' copies and 20 to rest. 600 nodes on 16 cores take 119 to 145. Much of it is the nodes' own timers.
- **Blackouts,** in single short runs on a busy machine, without copies abroad. With 55% of 200 nodes of 0.3.0 dark, none of 159 reads failed, and p99 was 1,512 ms. With 80% of 120 nodes of `f194ada`, 43 of 212 failed,
  and writes resumed 5.7 s after the return. At first a third of the reads by name counted as misses: they were redirects to the last version seen, which the lab now follows and counts.
- **One lane's capacity,** with a script that sent 1,400 bytes a packet from 200 homes to two receivers for 4 s, on four cores of a busy machine. At 65,000 packets a second none was late, and at 130,000, 13% were.
  Offered 250,000, it read about 180,000. So the eight lanes of 32 cores should carry 520,000 if they scale. That was not run.

## 0.3.0 beside `3516329`, at 600 nodes

    lab --binary BUILD reads --mixed --nodes 600 --records 400 faults,seconds=65 new faults,rate=48,seconds=30

*Old* is 0.3.0 (`bbedf5e`), with 19 elders and splits at 45. *New* is `3516329`, with up to 43 and splits at 64. They took turns, old first, on a virtual machine of 32 cores that
ran nothing else. The `lab` of `3516329` drove both, and each run drew a new layout. No run is left out, and no read was wrong.
[The lab's page](../testing/lab/README.md#the-table-of-reads) explains the columns.

    faults,seconds=65: 795 reads
           miss   p50  p99  max   gw nodes fetch wire hedge n2n busy  late  five_holders_s
    old 1     0   143  338  517 26.7  84.9  1.00 1.13    66 4.3   17  0.00  1.0
    old 2     0   147  319  516 30.0  -5.9  1.00 1.12    55 4.0   20  0.01  0.9
    old 3     0   153  276  493 26.8  47.9  0.99 1.12    29 4.0   14  0.00  1.1
    new 1     0   144  259  317 18.1 141.7  0.99 1.14   315 7.2   25  0.33  1.0
    new 2     0   152  261  324 23.3 110.9  0.99 1.15   389 6.2   27  0.22  1.3
    new 3     0   160  375  573 20.2 131.7  0.99 1.16   705 6.2   32  4.10  0.9  VOID

    new: 128 reads
           miss   p50  p99  max   gw nodes fetch wire hedge n2n busy  late  ready_s
    old 1     0   218  503  667 32.1  68.0  1.00 1.20   199 1.5   16  0.00  3.5
    old 2     0   165  525  576 32.2 -23.3  1.00 1.19   175 1.8   17  0.00  4.0
    old 3     0   181  574  589 27.0  17.3  1.00 1.18   142 1.6   11  0.00  4.7
    new 1     0   249 1412 1471 43.7 288.4  1.00 1.29   566 3.5   58  7.56  7.0  VOID
    new 2     0   228  425  553 29.2 124.9  1.00 1.25   352 3.2   53 19.74  7.9  VOID
    new 3     0   202  331  367 23.0 118.9  1.00 1.22   282 3.2   36  5.47  6.6  VOID

    faults,rate=48,seconds=30: 1,423 reads
           miss   p50  p99  max   gw nodes fetch wire hedge n2n busy  late  five_holders_s
    old 1     0   143  266  336 20.4  59.3  0.99 1.10    29 4.4   35  0.00  1.1
    old 2     0   298 1267 1832 26.4  57.3  0.96 1.11   435 4.2   55  0.56  1.0
    old 3     0   149  249  363 19.1  46.1  0.99 1.10    30 3.8   29  0.00  1.1
    new 1    96   186 miss miss 18.2  84.9  0.97 1.18  2494 8.9   58  6.89  1.4  VOID
    new 2   567 22019 miss miss 55.5 201.1  0.87 2.45 40047 8.3   72 29.70  1.5  VOID
    new 3     0   165  436  509 14.8  56.5  0.98 1.14  1407 6.4   50  4.68  1.0  VOID

| whole runs | old | new |
|---|---|---|
| seconds | 228; 244; 234 | 247; 295; 252 |
| of which to set up | 84; 89; 90 | 92; 110; 100 |
| processor seconds, by the host's count | 2,199; 2,772; 2,353 | 2,976; 3,717; 2,904 |
| seconds that the cores together waited for the host | 3; 698; 426 | 617; 1,667; 752 |
| an idle node before the first row, % of a core | 0.27; 0.70; 0.39 | 0.30; 0.50; 0.29 |

- **The guess was wrong** that the old build would collapse at 48 reads a second, as it had on 16 cores. It failed no read. The new build did, in two void rows. In the worse one it
  hedged 28 times for each read, and nodes sent 2.45 times the bytes served. The logs were not kept, so we do not know whether those misses were refusals or timeouts.
- **The void rows were not traced.** The host disturbed every run but the first. But old 2 waited for the host about as long as new 1 and new 3, and stayed sound, so the host is
  probably not the only cause. In every row the new build kept more cores busy than the old run before it, hedged more, and sent more between nodes.
- **The code and the sections' size changed together.** A run with `--build 'BUILD --elders 19 --split-at 45'`, or one with `--same-nodes`, would tell the larger sections from the new reader.
  Neither was part of this comparison.
- **The nodes' figure is unsound at 12 reads a second.** It is negative in old 2, whose idling was measured at about twice that of the other old runs.

## Both gateways on both builds' nodes

    lab reads --mixed --same-nodes --records 250 --nodes 600 --build NODES_BUILD --build OTHER_BUILD faults,rate=48,seconds=25

*Old* is 0.3.0, and *new* is `ed12af6`, on an idle machine of 32 cores. All rows are here, in the order in which they ran, and none is void.

    run nodes gateway reads miss p50 p99 p99.9 max   gw nodes fetch wire hedge n2n busy late five_holders_s
    1   old   old      1204    0 152 287     - 338 21.3  59.9  0.97 1.09    23 3.8   35 0.00 1
    1   old   new      1204    0 144 279     - 370 14.3  50.4  0.97 1.11  1129 4.8   29 0.00 0.9
    2   new   new      1228    0 150 317     - 497 16.0  56.7  0.97 1.11   908 7.0   36 0.03 0.9
    2   new   old      1204    0 149 376     - 638 22.5  65.0  0.97 1.10   195 6.3   38 0.00 1.2
    3   old   old      1204    0 146 243     - 286 20.6  61.9  0.98 1.09    53 4.2   34 0.00 0.9
    3   old   new      1204    0 140 222     - 360 15.0  54.8  0.98 1.11  1025 4.5   30 0.00 1
    4   new   new      1204    0 143 227     - 349 13.9  49.8  0.97 1.11   822 7.1   29 0.00 0.9
    4   new   old      1204    0 146 231     - 304 22.9  62.6  0.97 1.09    21 5.6   38 0.00 1.2
    5   old   old      1204    0 147 260     - 318 20.8  55.7  0.97 1.09    40 3.9   35 0.00 1
    5   old   new      1204    0 143 246     - 310 14.0  49.4  0.97 1.11   974 4.4   30 0.00 1.2
    6   new   new      1204    0 154 276     - 374 14.6  49.7  0.97 1.11   904 7.7   34 0.00 1.2
    6   new   old      1204    0 152 271     - 302 20.9  49.7  0.97 1.09    19 4.3   36 0.00 0.9

Failed reads by kind (the field `failure` of each reads.jsonl): none, 0 of 14,472. No read took over a second.

| run | nodes | wall s | host's processor s | waited for the host, s |
|---|---|---|---|---|
| 1 | old | 168.5 | 1947.90 | 9.29 |
| 2 | new | 177.5 | 2508.66 | 54.80 |
| 3 | old | 146.2 | 1722.64 | 12.36 |
| 4 | new | 183.1 | 2529.32 | 15.37 |
| 5 | old | 164.8 | 1793.57 | 4.56 |
| 6 | new | 176.1 | 2487.17 | 15.94 |

What it shows:

- The failures did not recur in any pairing.
- The hedges follow the gateway: 822 to 1,129 against 19 to 195, for about 2% more bytes on the wire.
- The new gateway takes about 30% less processor time a GiB, and in each run its row kept fewer cores busy.
- With the same gateway, new nodes send each other more. On the same nodes, the new gateway raises that traffic too.
- Whole runs with new nodes cost 40% more processor time (medians 2,509 and 1,794 s). The rows' `busy` explains
  little of that, so most seems to lie outside the measured reads (set-up, gateways' starts, warming). It was not traced.

What it does not show:

- Which side caused the earlier failures. The two failing runs waited 617 and 1,667 s for the host, these 5 to 55.
  That fits the host as the trigger, but the old build failed no read with 698 s. The new one may be more fragile when
  short of processor time, perhaps because hedges feed an overload. That was not tested.
- That anything was fixed. The earlier benchmark had `3516329`, 400 records, 30 seconds, and two rows before this one.
- The nodes' code apart from the size of their sections: each build had its own defaults.
- The effect of order: the nodes' own gateway always went first. Each pairing has only three rows of 25 s.
