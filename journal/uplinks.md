# Readers and repair on one uplink

A node estimates its uplink's speed from delay, and gives repair only what readers leave of it. Readers never wait for that estimate, so a
wrong one cannot hold them back. Repair is slower for it, and still fills an uplink of 1 Mbit/s that has no limit set.

**The problem.** With nodes failing, the slowest 1% of reads took 1.7 times as long as when calm, and in a storm 3 s. With
`--upload-limit`, which should have cured that, 680 of 3,030 reads got 503, and nobody knew why.

"Emulator" is `testing/lab/home-links.sh`, on a machine that other work kept busy. "27 machines" is `testing/lab/home-fleet.sh` with
one node on each, `MACHINES=27 RECORDS=135 RATE=5`. Each figure is one run. The traces came from print statements that were never
committed. [measurements.md](measurements.md) has the final figures. Those here were recorded in 5d48b71 and 667d8fc.

## Why reads failed

In the emulator the storm with limits failed again, with 152 reads. Two more runs, one of them shorter, failed none, though one had p99 at 11.6 s.

- **First guess: chunks were lost.** The errors named single chunks, and half of the nodes are replaced. But an audit every
  15 s never found fewer than three copies, in a run that was nearly as slow.
- **Second guess: the limit starves whole chunks.** It sends the shortest first, and a read that gives up on stripes asks for a
  whole chunk. But only 4 of 6,107 chunk reads gave up.
- A trace of every stripe showed holders that owed seconds of them, and sent 0.3 to 0.6 MB/s where their limit allowed over 1.6.
  A trace of their congestion control showed why. With data waiting, BBR3's pace was under 0.9 MB/s a twentieth of the time,
  and as low as 0.4. It took up to a minute to get back to the link's 2.4.

By our reading of noq, its estimate is the best of two *rounds*, not two cycles, and only a probe every few seconds raises it. A
burst of one round trip always measures less than it was sent at, and every lost packet lowers the pace further. So the
estimate sinks. A storm leaves a chunk with few copies, each of which then gets more than a sunken pace carries. The queue grows
until the gateway's 20 s are up. That last step is inferred: neither traced run failed a read.

**The fix** (`net/quic/congestion.rs`) is a floor. A path that loses under 2%, and queues for under 80 ms, may always send as fast as a
home link. That also gives a new or idle connection its full speed at once, which is what a gateway among 25,000 nodes
mostly has. The cost is that we take up to 20 Mbit/s on a path where TCP would have backed off. Starting BBR3 afresh after each
pause was considered and not built: it would forget that a reader's own link is slow.

## Repair that yields on a link of unknown speed

Priorities mean nothing in a router's queue, so the queue must be ours. Three ways to get it there; only the last was built.

- One transfer of repair at a time, paused for readers. A slow puller would hold the turn, and a fast link stay idle.
- One window for all connections. A dead peer's bytes would hold it, and noq cannot wake one connection for another's
  acknowledgment.
- **A rate, found from delay** (`net/quic/gauge.rs`), as LEDBAT does for one flow. Repair goes through the scheduler that limits
  already had. Readers do not wait there, but their bytes are charged to repair, so it stands still while they go. A wrong
  rate thus never holds a reader back.

| 27 machines, `faults`, 1,222 reads | p50 ms | p99 | p99.9 | packets dropped by three of the uplinks |
|---|---|---|---|---|
| the first gauge (d9f3fd8, 69d7e72) | 293 | 1,096 | 1,541 | 7,615 |
| the second, and a cap on spares' stripes (nearly 89a1f7a) | 253 | 598 | 786 | 710 |

Calm gave 361 ms. Two kills a minute are twice as dense among 27 nodes as among 60. Both counts of drops include saving the
data. We changed several things at once, so what each gave is not known:

1. **The least delay of all paths** seemed the right sign of a queue at our own uplink. But a connection that begins during
   a queue takes it for its best round trip, and then hides it for all. Now most *bytes* must be late.
2. **The floor followed the gauge**, to spare slow links. A newcomer's full *down*link delays its acknowledgments, its gauge
   fell, and later it sent readers one stripe every 58 ms. (The cause is our reading of that trace.) So the floor became a constant, until it got
   [a measurement of its own](bursts.md).
3. **One late look halved the rate.** In the emulator, calm, that left half of the nodes under 2.0 MB/s and some under 1.2. It takes two.
4. **Twice the measured pace** overflowed the router with readers' bursts alone. The losses then switched the floor off in 27% of
   the samples. At 1.5 times, and 1 once a queue shows, it was off in 0.5%.

**Jitter would have stopped repair.** We saw that only on reading the code again: delay that never goes away cut the rate to its
least. In the unit test it used a fifth of the link. The rate was then kept above half of the best ever delivered, and above 4 Mbit/s
(34045b8). So a slower link was not protected without a limit ([now it is](#uplinks-under-4-mbits)), and a node that has only ever known jitter may stay at 4 Mbit/s.
"Ever" was a bug of its own: see [storms.md](storms.md#reads-that-took-seconds).

## What it came to

With 60 nodes on 27 machines, faults raise p99 by 1.26 times, where `v0.1.0`'s rises by 1.87. In the emulator's storm:

| | p50 ms | p99 | failed, of 3,030 | between nodes | dropped by full queues |
|---|---|---|---|---|---|
| before, no limits (on a quiet machine) | 394 | 3,065 | 0 | 9.7 GB | 58,307 packets |
| gauge and floor | 287 | 2,159 | 0 | 7.3 GB | 20,188 |
| before, limits: the three runs of five minutes | 402 to 5,775 | 11,603 to failed | 0 to 680 | 9.0 and 9.6 GB | 13,526 and 19,020 |
| gauge, floor and limits | 255 | 640 | 0 | 10.6 GB | 61 |
| gauge, and plain Cubic for BBR3 and its floor (ef512e0, removed in 49f423e) | 11,098 | failed | 749 | 10.0 GB | 11,225 |

So the gauge costs repair: a quarter less got through than with no brake at all. We have not found why a limit does so much
better. It also paces readers, and has the source refuse less pressing fetches at once; the gauge does neither. Each run has its own
layout of nodes, which matters much here. [storms.md](storms.md) has what we found later.

A new gateway for each read seemed the honest way to measure cold connections (p99 656 ms), but a gateway dials every member of a small
network as it starts. Those figures were dropped. Since a21da10 it no longer does, and `home-fleet.sh cold` measures that way.

Not measured: a household's own uploads beside ours, round trips that differ, and links that are faster than a home's.

## Uplinks under 4 Mbit/s

Delay cannot tell a slow link from a fast one with jitter, which is why the rate had a floor. But [packet trains](bursts.md) can. Where they show under 4 Mbit/s the floor is
half of their speed, one late look is enough to cut the rate, and near their speed it rises by only 0.5% a look.

`MB=60 LENGTH=40 testing/lab/household.sh --up 2 --down 20` has three newcomers fetch from seven nodes, with no limit set, and samples all ten routers' queues (100 ms at most).
The machine was busy. Each figure is one run.

| 2 Mbit/s up | queue, median ms | 95th percentile | MB between nodes |
|---|---|---|---|
| before | 67 | 100 | 69 |
| only a lower floor | 2; 2 | 70; 87 | 63; 62 |
| **and the quick fall and slow rise** | 0; 0 | **10; 11** | 57; 56 |

The lower floor was not enough. A trace showed that a node starts at 20 Mbit/s, and puts half a megabyte into QUIC's buffers before the first acknowledgment; at 80% of the link
that took ten seconds to drain. Now the rate goes on falling while the queue lasts. With 20 Mbit/s up nothing changed: 641 MB against 642, and 22 ms both times.

Still missed: those first seconds after each start; 1 Mbit/s up (94 ms), where a look has too few packets; and a *downlink* that a newcomer fills from faster nodes (77 ms at
20 Mbit/s, and 92 before), for which there is only `--download-limit`. Readers are never held back, so they can fill any link that has no `--upload-limit`.
