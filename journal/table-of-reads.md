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
