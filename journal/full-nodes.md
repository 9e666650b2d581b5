# Writes to full nodes, and what a MiB costs the nodes

A node keeps running totals of its share, and walks a large catalog in parts. On far paths it takes a chunk's packets in batches, and acknowledges every tenth.
No stored format and no message has changed.

All runs shared four cores of a machine with a load of 50 to 180 on 32. So wall times say little, and processor times are good to about 20%. Each figure is one run.

## Work that grew with a node's chunks

**The problem.** With a million chunks on each node, a write cost the nodes twelve times what it did with 10,000. The method is `lab writes full,loopback=6`: six nodes
have every chunk, of 200 bytes, and take ten files of 16 KiB a second.

| | 0.5.0, 10,000 | 0.5.0, a million | now, 10,000 | now, 100,000 | now, a million |
|---|---|---|---|---|---|
| the nodes' ms for a write, beyond idling | 18 | 226 | 16.8; before the last change 13.3, 13.6, 15.9 | 13.1 | 18.6; before it 17.2, 17.6, 21.3, and 23.6 under `perf` |
| resident MiB, and the peak | 41 | 158, 168 | 45 | 60, 65 | 175, 241 |
| idle, % of a core | 0.3 | 5 (1) | 0.2 | 0.3 | 0.8 to 1.1 |
| a start, in all nodes' processor s | 0.12 | 19 (1) | 0.08 | 0.53 | 6.9 to 12 |
| `audit --quick`, the same | | | 0.1 | 0.45 | 4.6 |
| a join, the same | | | 6.6, 8.3 | 69 | not finished (2) |
| a leave, the same, without the leaver | | | 6.9, 7.8 | 76 | not run |

1. The nodes were starved of processor time, and probably still gathered vouchers.
2. It fetched 1,500 chunks a second, as with 100,000, until the lab's six minutes were over. The lab now waits for as long as a join advances.

Only the first figures of the first row, 16.8 and 18.6, ran side by side. Joins, leaves and audits grow as the chunks do. A start took 13 to 23 times as long for ten times the chunks, and we have no profile of it.

| change | what it gains by itself |
|---|---|
| The catalog notes what a chunk was before it changed, and `Scales` weighs only those chunks. | Nearly all of the 208 ms, by reading. |
| On a full disk, a trim stands until a 256th of the disk has changed, or for 20 s. Each plan used to collect and sort the share. | With 200,000 chunks, and one node of the six above `ShrinkAbove`, a write took 21 ms, where 0.5.0 took 43. That includes the first change. |
| The index finds a record in a tree, and no longer by a scan of 4 MB under its lock. | Not measured alone. It costs about 10 MB for a million chunks. |
| An adult compares its share in stages of 65,536 chunks, and the search for extra copies pauses after as many. | No time. A comparison of all held the other node for 30 to 40 ms. |
| A comparison sets only the claims that differ, and needs no third walk. | The profile gave comparisons about 4 ms for each write, of which that walk was a third (calculated). |

Under 65,536 chunks nothing is done in another order. The whole traces of `sim cramped` for seeds 7 and 12 are as they were. The simulator reaches
the stages, the pause and the standing trim only with a lower threshold: `sim large`, or `SIM_SHORT_WALK`. It then also checks each total against a walk.

**What is left.** The round of anti-entropy still walks the catalog to pick whom to challenge, and with which chunk. With a million, that holds the node's thread for 25 to 75 ms every 20 s, by a trial build that
logged each turn of over 15 ms. To draw the chunk from one stage would be quicker, but a liar could then keep only the chunks of its thin stages.
A newcomer's comparison is still of the whole share, and its plan walks up to 131,000 missing chunks, in 50 ms. It serves no readers meanwhile.

## Packets

**The problem.** Behind homes a MiB cost the nodes several times what it does on loopback. A home's link spaces its packets, so each woke the node, and every second one was acknowledged.
The method is `lab writes --mixed --nodes 30 bulk,way=via,pace=1`, for 25 or 30 s. The calls are all nodes' in 20 s of one such run.

| | the nodes' s for a MiB | thousands of packets | thousands of `epoll_wait` |
|---|---|---|---|
| 0.5.0 | 0.85, 0.97, 0.79, 0.72, 0.86, 0.70, 0.74 | 14.5 to 16.7 | 249 |
| every tenth packet acknowledged | 0.99 | 13.7 | |
| pauses of 4 ms | 0.67 | 12.5 | |
| both | 0.82, 0.77 | 12.0, 12.3 | 103 |
| **both, with 8 ms** | 0.67, 0.59, 0.54, 0.37 | 11.1 to 11.9 | 85 |
| both, with 10 ms | 0.66 | 11.1 | 75 |
| 8 ms, and [senders of spares pause too](patches/senders-pause.patch) | 0.88, 0.63 | 13.3, 11.9 | |

The medians are 0.79 and 0.57, or 0.71 times as much. **That misses two thirds,** by less than the noise. The last pair had the quietest cores, and gave 0.37 and 0.74. On busy cores
packets come in batches anyway. One more run with 4 ms is left out, as its nodes got no core for minutes.

We expected the senders' pause to gain as much again, as most of the remaining wake-ups are theirs. It gained nothing, and in one run the save took twice as long. A sender wakes for each piece of 10 ms.
Longer pieces would make readers wait, so we left them. The rest of the profile is flat: QUIC 25%, scheduling 14%, tokio 14%, our code 13%, and memory and files 20%.

**What others pay.** A packet counts as bulk only beyond the first 32 KiB of a stream, so votes, probes and requests are acknowledged as before. Near paths have neither change. But a node has one thread and one socket.
A read, vote or probe that arrives during a pause waits for its end, up to 8 ms. A read or a vote then stops the pauses for 300 ms. No node can do better and still sleep, short of a second port.

**That reads pay nothing is not shown.** No read failed, but this machine was too busy to time them. In three runs of the row `beside`, the medians were 214, 274 and 219 ms, and for 0.5.0 they were 275, 152 and 162.
Calm reads after a save had a median of 192 ms, and 231 before it. One way in which they could pay: acknowledgments that come late may make a sender take its uplink for slower than it is.
[A later trial](small-gains.md#under-faults-on-the-same-nodes) switched the pauses on and off, and found at most 3 to 5% at the p99.
If a quiet machine shows that, try pauses of 4 ms with every second packet acknowledged, which gained nearly as much in its one run.
