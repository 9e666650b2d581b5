# Where the time goes among thousands of homes

**5,000 homes have run once, on 33 machines, and every phase was void,** as other tenants took 10 to 20% of the cores on average, and up to 70% of a gateway's.
No byte was wrong, no chunk was lost, and no history forked. This entry has [the questions](#the-questions), the limit, the method, [the answers](#the-answers-at-5000-homes) and [the table](#the-table-at-5000-homes).

## The questions

32 cores carry about 1,200 homes. A gateway asks each of those every few seconds, so its connections and their state stay warm, which they do not among thousands.

| question | what answers it |
|---|---|
| **Does the read engine pay among thousands of homes?** It saved a tenth to a quarter of a gateway's processor time among 600 ([engine.md](engine.md)). But it adds a connection for each home, and with 2,500 connections a stand-in for it took a quarter more and doubled p99. | Three gateways with it and three without, on one network. Keep it if all three take less time for a GiB than all the others, with no worse p99. Machines differ by up to a factor of two, so an overlap is no answer. |
| **Should gateways divide the sections?** Each would keep a fraction of the connections, and pay a second hop for most reads. That is not built. | The same run bounds the gain: a gateway's cores in `idle`, which are the cost of its connections, and its seconds for a GiB beside the 10.5 to 14.3 among 600 homes. The hop is reckoned at 5 of the 48 cores, so build it only if five times the excess at 5,000 homes is more than that. |
| **Where is the next bottleneck?** | The table. Busy gateways need less work for each read, full queues at the homes need other sources, and slow reads on idle machines mean waiting for a timer or an election. |
| **Why was one saved chunk twice unavailable** in [the last blackout](thousands-of-homes.md#not-traced)? | If it recurs: the judge's `failed_reads` has the chunk and the second, the record has who held it, and their logs are kept. |
| **Why were four healthy nodes removed?** Their hosts were nearly full, so we guess that they were starved. | The judge's `healthy_removed`, beside that host's stalls and stolen time, which are now noted every two seconds. A removal on a host with slack is our fault. |

Only [25,000 homes](25000-homes.md), which have since run, can show the target: 2,000 records of 2 MiB a second, three quarters uncached, with a p99 of 350 ms on 48 gateway cores.

## The limit

All of these are calculated.

| | the least | how it is counted |
|---|---|---|
| an uncached read | 92 ms | A round trip of 60 ms, and 2 MiB over the uplinks of the 22 homes that have its two chunks, at the mixed homes' mean of 24.2 Mbit/s. Loss and distant homes are left out. |
| gateways | 12 cores | 1,500 uncached reads a second are 2.9 GiB. UDP, cryptography, HTTP and parity take 4 s for each. 48 cores allow 16 s, with the cached reads. |
| the homes' uplinks | 4% full | 3.1 GB/s of 76 |
| repair after a tenth is lost | 1.2 s, once they are removed | A survivor fetches a ninth of its 30 MiB, and another sends it at 24.2 Mbit/s. So this phase measures detection and agreement, and not copying. |

## The run

    testing/lab/many-homes.sh found
    MACHINES=IP0:9000,IP1:9000,… START=UNIX_TIME testing/lab/many-homes.sh share N
    testing/lab/many-homes.sh table        # with --each, a row for each machine
    checker judge --skew-ms 100 --figures figures.json out/*/record

| `HOMES` | `HOSTS` | `GATEWAYS` | cores, at 8 a machine | reads a second | uploads | takes |
|---|---|---|---|---|---|---|
| 5,000 | 27 | 6 | 264 | 6 × 67 | 4.6 MB/s | 24 min, or 27 with `RIVAL` |
| 25,000 | 139 | 30 | 1,352 | 30 × 67 | 23 MB/s | 28 min |

- **Gateways:** the emulator was sound at 62 uncached reads a second on one machine, and void at 125. Their processor seconds, and not their machines, count against the 48 cores.
- **Hosts:** 185 homes keep a host 32% busy in the calm, 44% under churn, 55% after the loss and in the dark, and fill it in the growth and the return. Stolen time comes on top. At full size a host has 180, and the emulator joins at most 170 machines.
  Give the disks 12 GB of memory, and set `net.core.rmem_max` as for any gateway.
- **Phases:** two minutes of calm, and half a minute without load; three in which a node dies and one joins each second; a minute's crawl from 64 addresses at five times the people's rate; a sudden loss of 10%; and 55% dark for two minutes, at a quarter of the load, with their return.
- **Reads** come from 2,000 addresses at each gateway, each on a new connection. 77% are of any record, and the others of 32, with a skew of 0.9. The cache has 512 MiB, and none on disk.
- **Allowances** give each hour what 300 GB give it on a month's first day. For that the limit shrinks with the hours that are left, and so does what people may borrow. In a month's last days, set the clocks back instead. Gateways show a grant.
- **`RIVAL`** is the program of every second gateway, in a folder of its own. After the calm, each gateway changes to the other program, and the calm is played again.

It falls short of the target in these ways. No home is behind a router, and each has 30 MiB. An upload is one chunk of 1 MiB. The mean home serves only about a third of an hour's allowance.
The crawl is three times a gateway's capacity only if that is about 110 to 140 reads a second, and what is served of it may make the phase void.

## The table

| column | what is measured |
|---|---|
| p50, p99 | From when a request was due to its last byte. A miss is slower than any answer. Whether the bytes were right is the judge's to say. |
| on quiet machines | The same four figures, for those ten seconds in which under 15% of a gateway's machine was stolen. The hosts may not have been quiet. |
| uncached | The gateways' own count of chunk reads that went to the network |
| cores | The gateway processes' time in their own code, in the kernel, and in the queue for a core. `s a GiB` is the first two, for the bytes fetched. These and `uncached` need a phase of 20 s. |
| finished | A gateway has finished when the last request that was due in the phase has ended. A host has when none of its running nodes says that it is joining, or lacks a chunk that is short of five copies. That can be in a later phase. Uploads cause brief shortages too, so for a loss trust the judge's `removal_ms` and `last_fault_to_five_holders_s`. |
| computing to waiting | Shares of the cores' time, until 90% had finished. *Sending* is all time in the kernel, so it includes calls on files. *Disk* is idle time with a disk's request under way. The emulator is apart, but a tunnel between machines is not. |
| stalled, lost | What was waited for: the share of the time in which some thread lacked a core or the disk, and the packets that homes' full queues dropped. The wait in those queues is not measured. |
| the last | That machine's load, stolen time and work, which tell a slow machine from one with more to do |
| late | Above 1% of the packets, the phase measures the emulator, and is void. For one gateway it is too high, and can pass 100, as late arrivals are set against the few packets that it sends. |

## The rehearsal

    testing/isolated testing/lab/many-homes.sh rehearse

This takes five minutes, with 24 homes, 7 elders, two hosts and two gateways. It ran twice, on four cores that other work kept full, with a copy of the same program as the rival.
So it shows that the scripts work through to the table, and its times mean nothing. No timed read or upload failed, and 57 to 92% of the reads were uncached.

- **Neither verdict was clean.** In the first, the phase of names was too short to show anything, and it now keeps its length. In the second, one chunk had 10 of its 11 copies at a census 21 s after the loss. The real plan waits 150 s.
- **In both, a newcomer became an adult only after about 100 to 130 s,** once the load had stopped. It had to fetch nearly half of all chunks, and of all uploads. That did not recur among 370 or 5,000 homes.
- In the second, five of the library's reads were refused for used-up allowances. None was of a saved chunk.
- We first took any wanted copy for a host's work. Under steady uploads, no host then ever finished.

A second rehearsal had 370 homes on two hosts, with the default elders. It found no violation, failed no read, and had no void phase. It showed that the lab copied each body byte by byte, inside the read's time.

## The answers at 5,000 homes

Nodes and gateways were `d138b631`, and the rival was that with [the engine](patches/read-engine.patch). The machines had 8 EPYC cores each. Both runs together took 140 core-hours.
The [verdict](../docs/plots/5000-homes.txt) fails for ten removals of healthy nodes.

**On the quietest machines, the median read took 147 ms, against a limit of 92 for an uncached one.** A quarter were cached. **A GiB took 16.5 processor seconds, against 4.**

### Does the engine pay? Not enough

Each machine ran both programs for two minutes of calm.

| s a GiB, on machine | 27 | 28 | 29 | 30 | 31 | 32, the quietest |
|---|---|---|---|---|---|---|
| without | 17.3 | 19.5 | 17.9 | 24.7, starved | 15.6 | 17.3 |
| with the engine | 16.2 | 18.1 | 16.5 | 19.2 | 14.0 | 13.2 |
| cores when idle: without, with | 0.11, 0.23 | 0.19, 0.32 | 0.12, 0.22 | 0.16, 0.32 | 0.23, 0.19 | 0.08, 0.14 |

These are steps of ten seconds at 67 reads a second, in the calm, under churn, and from 55 s after the loss:

| stolen from the gateway's machine | without: reads, refused | p50, p99 | cores | with the engine: reads, refused | p50, p99 | cores |
|---|---|---|---|---|---|---|
| under 5% | 22,555, 0 | 147, 360 | 1.59 | 26,094, 0 | 151, 386 | 1.44 |
| 5 to 15% | 25,676, 1 | 164, 3,222 | 1.89 | 28,256, 0 | 155, 457 | 1.64 |
| 15 to 30% | 15,467, 583 | 203, miss | 2.05 | 31,475, 0 | 174, 583 | 1.74 |
| 30 to 45% | 6,088, 178 | 226, miss | 1.90 | 9,975, 0 | 216, 1,253 | 1.76 |
| more | 26,733, 12,390 | miss | 1.21 | 679, 0 | 349, 1,040 | 1.57 |

It saves 6 to 24% on every machine, and about a tenth in the median. Its p99 on quiet machines is about 20 ms worse, and the two ranges overlap. So it fails the rule that we set beforehand, and stays a patch.
It grew to eight threads in four of its six starts, where two are cheapest, so tuning might save more.

**Our wrong guess** was that the engine prevents refusals: 15,448 of the 15,450 were at gateways without it. But those happened to get nearly all of the worst starvation, and in the two bursts that we read second by second, refusals began only once over 45% was stolen.
The gateway then had 1.2 to 1.5 cores, and needed 2. The queue that this leaves also spoils the next, quieter steps. So the run says little about which program bears starvation better.

### Should gateways divide the sections? Not on this evidence

5,000 idle connections cost a gateway 0.08 to 0.12 cores on a quiet machine. If that grows in proportion, eight gateways spend 4 cores on 25,000, of which dividing saves 3.5. Its hop is reckoned at 5.
A GiB took 16.5 s here and 14.3 among 600 homes, on other machines. The connections explain 1 s of that.
A new gateway was ready after 7 to 8 s, had all its connections after 30 s, and read at full speed a minute later.

### Where is the next bottleneck?

- **The gateway's work for each packet.** Thirty gateways at 1.59 cores are the target's 48, with no slack and before the further connections. Copying is the largest part of the profile, with 8%. 18% more bytes cross the wire than are verified.
- **Waiting, in the calm.** Hosts were half idle, and homes' queues dropped 0.15% of the packets. Still p99 was 360 ms on the quietest machines, and 303 at a quarter of the load. The aim is 350.
- **The blackout.** p99 was 1.4 s on quiet machines, against an aim of 800 ms. It stayed there when traffic between nodes fell from 740 to 110 MB/s, so repair is not the cause. Not traced.
- **The return.** p99 was over 6 s for 20 s, with the hosts full. Gateways had all their connections back after 45 to 55 s.
- **The crawl** had 13% of its requests served, and people's p99 on quiet machines rose sixfold. 22% of the packets were late, so that measures the emulator.

### The unavailable chunk

It recurred, for one chunk and four reads. That chunk was saved 0.6 s before the blackout. All five of its holders went dark, and no spare or keeper abroad had fetched it yet. It was read again after the return.
A write does not wait for those copies, so this is a window of the design, which the documents did not state. The earlier run's record is gone, but it too had one chunk, under the same writes.
To close the window, a write would wait for a receipt from abroad. That costs every write a further transfer, and is not built.

### The removed nodes

All ten were on two hosts, in the growth. Those were 2 to 8% idle, had 10 to 35% stolen, and stalled for a core in 83 to 87% of the time. A host with 57 to 67% of stalls lost none.
So this is [the known starvation](bugs/starved-machines-and-owners-limits.md). Nine more were removed 17 to 24 s after the return, on two hosts that were 2% idle. The verdict excuses those, as they had only just started.

### Newcomers

All 180 became adults: after 16 s in the median, 30 s for nine in ten, and 43 s at most. A dead node was removed after 12 s in the median, and 99% within 19 s.

### What else it found

- **[A ticket's only node shut new clients out](bugs/tickets-node-shuts-new-clients-out.md)** for ten minutes. That failed 3,217 of the library's reads of saved chunks and 1,715 writes, and kept the gateways for names from starting. So reads by name in a blackout were not measured.
- **A queue of 300 to 400 MiB stood for 80 s at a starved gateway,** and reads waited up to 41 s. People should have been refused after 6 s. The gateway judged whether the queue was shrinking by the expected wait, which swings with its speed. It now goes by the queue's bytes. In a model whose speed swings between 40 and 100 MiB/s, that took p99 from 12.9 to 3.4 s. It has not run on real machines.
- **[One upload in a hundred took 43 s](bugs/uploads-wait-for-busy-holders.md),** as the gateway's reads had used up its share at two holders. The simulator has confirmed that, and it is mended.
- **The judge took seven minutes,** as it made each read's bytes again. It now does that once for each record, and gave the same verdict in three, on another machine. Signatures are most of the rest.

## The table at 5,000 homes

A row sums three gateways. With `new`, each changes its program.

27 hosts and 6 gateways, for 1615 s.
The limits: 92 ms for an uncached read, and 4 s for a GiB.

### Requests

| phase | gateways | reads | missed | p50, ms | p99, ms | the same on quiet machines | uncached, % | cores: computing, sending, queued | s a GiB | uploads, missed, p50, p99 | crawl, missed | late, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 289 s: idle | without | 0 | 0 |  |  |  |  | 0.94, 0.22, 0.02 |  |  |  | 2.70 **void** |
| 289 s: idle | engine | 0 | 0 |  |  |  |  | 0.76, 0.17, 0.01 |  |  |  | 2.70 **void** |
| 369 s: idle | without | 0 | 0 |  |  |  |  | 0.26, 0.12, 0.04 |  |  |  | 3.68 **void** |
| 369 s: idle | engine | 0 | 0 |  |  |  |  | 0.33, 0.11, 0.04 |  |  |  | 3.68 **void** |
| 399 s: new | without | 1,142 | 0 | 322 | 820 | 576, 0, 305, 518 | 86 | 2.77, 1.03, 1.50 | 69.7 | 14, 0, 1,497, 3,058 |  | 6.43 **void** |
| 399 s: new | engine | 1,102 | 0 | 373 | 3,943 | 379, 0, 306, 622 | 87 | 2.97, 1.02, 1.70 | 81.9 | 12, 0, 1,865, 2,723 |  | 6.43 **void** |
| 429 s: calm | without | 12,066 | 1,214 | 184 | miss | 6,687, 0, 163, 432 | 71 | 3.54, 1.50, 4.37 | 20.0 | 120, 0, 1,546, 2,641 |  | 9.20 **void** |
| 429 s: calm | engine | 12,122 | 0 | 175 | 1,815 | 6,720, 0, 155, 391 | 75 | 3.11, 1.43, 5.02 | 15.4 | 144, 0, 1,502, 3,475 |  | 9.20 **void** |
| 489 s: calm | without | 12,127 | 584 | 175 | miss | 5,391, 0, 148, 376 | 71 | 3.64, 1.57, 5.58 | 19.7 | 146, 0, 1,502, 2,764 |  | 5.42 **void** |
| 489 s: calm | engine | 12,156 | 0 | 152 | 417 | 8,728, 0, 148, 402 | 74 | 3.15, 1.40, 2.10 | 15.6 | 126, 0, 1,347, 2,708 |  | 5.42 **void** |
| 549 s: idle | without | 0 | 0 |  |  |  |  | 0.31, 0.12, 0.03 |  |  |  | 2.38 **void** |
| 549 s: idle | engine | 0 | 0 |  |  |  |  | 0.47, 0.16, 0.05 |  |  |  | 2.38 **void** |
| 579 s: new | without | 1,166 | 0 | 242 | 485 | 929, 0, 229, 482 | 88 | 2.41, 0.68, 0.30 | 52.3 | 10, 0, 1,123, 1,819 |  | 1.79 **void** |
| 579 s: new | engine | 1,123 | 0 | 271 | 826 | 688, 0, 254, 530 | 86 | 3.32, 0.86, 0.93 | 73.2 | 12, 0, 1,578, 2,276 |  | 1.79 **void** |
| 609 s: calm | without | 12,159 | 0 | 151 | 384 | 12,159, 0, 151, 384 | 75 | 3.54, 1.38, 1.69 | 16.6 | 135, 0, 1,167, 2,277 |  | 3.90 **void** |
| 609 s: calm | engine | 11,923 | 0 | 166 | 904 | 6,023, 0, 158, 408 | 75 | 3.41, 1.44, 3.54 | 16.7 | 123, 0, 1,468, 3,033 |  | 3.90 **void** |
| 669 s: calm | without | 12,089 | 390 | 155 | miss | 9,312, 0, 148, 364 | 73 | 3.52, 1.41, 2.09 | 17.2 | 124, 0, 1,304, 4,064 |  | 7.34 **void** |
| 669 s: calm | engine | 11,839 | 0 | 172 | 1,235 | 3,947, 0, 149, 367 | 75 | 3.29, 1.53, 5.58 | 16.8 | 133, 0, 1,561, 2,969 |  | 7.34 **void** |
| 729 s: idle | without | 0 | 0 |  |  |  |  | 0.31, 0.15, 0.33 |  |  |  | 12.11 **void** |
| 729 s: idle | engine | 0 | 0 |  |  |  |  | 0.52, 0.27, 0.19 |  |  |  | 12.11 **void** |
| 759 s: churn=180 | without | 36,141 | 10,914 | 303 | miss | 8,822, 0, 164, 396 | 62 | 2.93, 1.32, 7.60 | 25.2 | 412, 0, 1,944, 3,963 |  | 8.48 **void** |
| 759 s: churn=180 | engine | 36,336 | 0 | 169 | 689 | 19,486, 0, 160, 493 | 74 | 3.57, 1.60, 4.20 | 17.8 | 426, 0, 1,506, 3,411 |  | 8.48 **void** |
| 939 s: calm | without | 6,066 | 181 | 171 | miss | 3,339, 0, 155, 408 | 72 | 3.86, 1.55, 4.42 | 19.5 | 56, 0, 1,462, 3,359 |  | 10.94 **void** |
| 939 s: calm | engine | 6,083 | 0 | 156 | 417 | 2,715, 0, 146, 397 | 74 | 3.40, 1.54, 3.00 | 16.9 | 65, 0, 1,297, 2,931 |  | 10.94 **void** |
| 969 s: crawl=335 | without | 12,021 | 954 | 343 | miss | 8,015, 2, 282, 2,420 | 68 | 4.90, 2.01, 9.22 | 20.7 | 145, 0, 1,429, 2,770 | 60,300, 56,037 | 22.20 **void** |
| 969 s: crawl=335 | engine | 12,124 | 2 | 308 | 3,302 | 7,951, 0, 291, 2,005 | 78 | 5.45, 2.26, 14.67 | 13.2 | 132, 0, 1,941, 43,158 | 60,300, 48,947 | 22.20 **void** |
| 1029 s: calm | without | 2,943 | 1 | 161 | 458 | 1,929, 0, 160, 453 | 74 | 4.14, 1.57, 3.25 | 19.3 | 30, 0, 1,091, 42,586 |  | 8.13 **void** |
| 1029 s: calm | engine | 2,959 | 0 | 158 | 452 | 1,982, 0, 151, 420 | 78 | 3.67, 1.54, 3.55 | 15.6 | 24, 0, 1,209, 21,928 |  | 8.13 **void** |
| 1044 s: calm | without | 5,914 | 0 | 163 | 1,335 | 3,932, 0, 152, 372 | 73 | 3.92, 1.62, 4.35 | 19.7 | 69, 0, 1,456, 2,794 |  | 5.42 **void** |
| 1044 s: calm | engine | 6,011 | 0 | 154 | 404 | 4,664, 0, 150, 381 | 75 | 3.46, 1.55, 3.32 | 17.2 | 57, 0, 1,392, 43,210 |  | 5.42 **void** |
| 1074 s: storm=500 | without | 168 | 0 | 203 | 2,898 | 39, 0, 138, 394 |  |  |  | 4, 0, 1,103, 13,846 |  | 5.57 **void** |
| 1074 s: storm=500 | engine | 196 | 0 | 170 | 415 | 126, 0, 151, 377 |  |  |  | 1, 0, 14,519, 14,519 |  | 5.57 **void** |
| 1075 s: calm | without | 5,948 | 30 | 349 | 33,988 | 1,259, 0, 237, 657 | 50 | 4.39, 1.75, 8.32 | 25.3 | 66, 0, 1,909, 44,825 |  | 6.17 **void** |
| 1075 s: calm | engine | 5,989 | 0 | 222 | 736 | 3,992, 0, 212, 617 | 75 | 4.12, 1.65, 4.54 | 19.9 | 86, 0, 2,017, 45,814 |  | 6.17 **void** |
| 1105 s: calm | without | 24,167 | 1,127 | 190 | miss | 12,678, 206, 163, miss | 73 | 4.39, 1.70, 6.01 | 21.0 | 244, 0, 1,507, 3,400 |  | 6.24 **void** |
| 1105 s: calm | engine | 24,074 | 0 | 168 | 504 | 15,397, 0, 158, 467 | 74 | 3.44, 1.55, 3.29 | 17.3 | 249, 0, 1,582, 43,390 |  | 6.24 **void** |
| 1225 s: census | without | 1,600 | 0 | 142 | 304 | 1,600, 0, 142, 304 | 76 | 1.51, 0.62, 0.13 | 27.0 | 14, 0, 980, 1,648 |  | 1.84 **void** |
| 1225 s: census | engine | 1,530 | 0 | 143 | 307 | 1,022, 0, 140, 298 | 75 | 1.31, 0.65, 0.30 | 26.4 | 19, 0, 1,436, 2,693 |  | 1.84 **void** |
| 1255 s: dark=2475 | without | 6,073 | 48 | 338 | 13,633 | 2,524, 0, 271, 1,492 | 74 | 2.25, 0.86, 5.19 | 43.1 | 68, 39, miss, miss |  | 4.53 **void** |
| 1255 s: dark=2475 | engine | 6,047 | 0 | 255 | 1,424 | 5,281, 0, 254, 1,390 | 73 | 2.05, 0.70, 0.47 | 38.1 | 70, 37, miss, miss |  | 4.53 **void** |
| 1375 s: calm | without | 3,074 | 5 | 312 | 7,119 | 1,367, 0, 267, 1,988 | 73 | 2.68, 0.95, 2.41 | 48.1 | 36, 0, 1,612, 29,509 |  | 3.42 **void** |
| 1375 s: calm | engine | 3,141 | 0 | 301 | 4,696 | 2,095, 0, 307, 5,079 | 73 | 2.88, 0.99, 1.61 | 50.6 | 35, 0, 2,783, 31,144 |  | 3.42 **void** |
| 1435 s: calm | without | 4,688 | 0 | 162 | 396 | 3,450, 0, 160, 365 | 74 | 1.77, 0.71, 0.67 | 32.8 | 51, 0, 1,143, 2,600 |  | 2.03 **void** |
| 1435 s: calm | engine | 4,584 | 0 | 164 | 367 | 3,040, 0, 156, 355 | 73 | 1.51, 0.73, 1.02 | 30.9 | 51, 0, 1,413, 2,025 |  | 2.03 **void** |
| 1525 s: census | without | 1,510 | 0 | 150 | 651 | 1,012, 0, 144, 308 | 74 | 1.74, 0.77, 1.16 | 34.3 | 19, 0, 1,369, 2,385 |  | 3.16 **void** |
| 1525 s: census | engine | 1,484 | 0 | 148 | 306 | 996, 0, 141, 303 | 75 | 1.37, 0.73, 1.01 | 28.9 | 19, 0, 1,297, 2,326 |  | 3.16 **void** |

### Machines

| phase | machines | had work | half, 90%, all finished, s | computing, % | sending, % | emulator, % | disk, % | stolen, % | waiting, % | stalled for a core, % | for the disk, % | lost in homes' queues, % | resting nodes | the last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 s: grow=100 | hosts | 27 of 27 | 28.0, 32.0, 244.0 | 1 | 0 | 3 | 0 | 5 | 90 | 3 | 0 | 0.00 | 0 | 25: 68% busy, 27% stolen, 3 running, 1 joining, 0 repairing, 0 fetching |
| 0 s: grow=100 | gateways | 0 of 6 |  | 0 | 0 | 3 | 0 | 3 | 94 | 4 | 0 | 0.00 | 0 |  |
| 30 s: grow=600 | hosts | 27 of 27 | 212.0, 220.0, 226.0 | 34 | 13 | 5 | 0 | 12 | 35 | 40 | 0 | 0.00 | 0 | 5: 81% busy, 21% stolen, 22 running, 2 joining, 1 repairing, 2 fetching |
| 30 s: grow=600 | gateways | 0 of 6 |  | 2 | 1 | 4 | 0 | 8 | 86 | 3 | 0 | 0.00 | 0 |  |
| 70 s: grow=2400 | hosts | 27 of 27 | 172.0, 180.0, 186.0 | 40 | 15 | 6 | 0 | 11 | 28 | 47 | 0 | 0.00 | 0 | 5: 92% busy, 24% stolen, 87 running, 10 joining, 2 repairing, 5 fetching |
| 70 s: grow=2400 | gateways | 0 of 6 |  | 3 | 2 | 4 | 0 | 12 | 79 | 4 | 0 | 0.00 | 0 |  |
| 132 s: grow=5000 | hosts | 27 of 27 | 110.0, 118.0, 124.0 | 47 | 18 | 6 | 0 | 10 | 20 | 59 | 0 | 0.00 | 0 | 5: 97% busy, 23% stolen, 165 running, 17 joining, 4 repairing, 9 fetching |
| 132 s: grow=5000 | gateways | 0 of 6 |  | 5 | 3 | 4 | 0 | 13 | 76 | 5 | 0 | 0.00 | 0 |  |
| 217 s: plant=30 | hosts | 27 of 27 | 25.0, 33.0, 39.0 | 44 | 23 | 5 | 0 | 9 | 19 | 62 | 0 | 0.00 | 0 | 5: 96% busy, 14% stolen, 185 running, 26 joining, 3 repairing, 5 fetching |
| 217 s: plant=30 | gateways | 0 of 6 |  | 4 | 2 | 4 | 0 | 6 | 83 | 5 | 0 | 0.00 | 0 |  |
| 289 s: idle | hosts | 27 of 27 | 7.0, 9.0, 11.0 | 47 | 21 | 6 | 0 | 8 | 18 | 68 | 0 | 0.00 | 0 | 3: 90% busy, 12% stolen, 186 running, 56 joining, 0 repairing, 7 fetching |
| 289 s: idle | gateways | 0 of 6 |  | 5 | 2 | 4 | 0 | 5 | 83 | 3 | 0 | 0.00 | 0 |  |
| 319 s: names | hosts | 24 of 27 | 37.0, 47.0, 49.0 | 13 | 9 | 4 | 0 | 18 | 56 | 16 | 0 | 0.00 | 0 | 26: 23% busy, 1% stolen, 185 running, 0 joining, 1 repairing, 2 fetching |
| 319 s: names | gateways | 0 of 6 |  | 5 | 3 | 4 | 0 | 11 | 77 | 5 | 0 | 0.00 | 0 |  |
| 369 s: idle | hosts | 8 of 27 | 5.0, 31.0, 31.0 | 8 | 7 | 4 | 0 | 16 | 65 | 10 | 0 | 2.30 | 0 | 22: 19% busy, 2% stolen, 185 running, 0 joining, 1 repairing, 1 fetching |
| 369 s: idle | gateways | 0 of 6 |  | 2 | 1 | 4 | 0 | 10 | 84 | 4 | 0 | 0.00 | 0 |  |
| 399 s: new | hosts | 26 of 27 | 27.0, 37.0, 59.0 | 15 | 10 | 5 | 0 | 18 | 52 | 18 | 0 | 2.30 | 0 | 24: 29% busy, 3% stolen, 185 running, 0 joining, 2 repairing, 5 fetching |
| 399 s: new | gateways | 6 of 6 | 30.2, 31.3, 31.3 | 13 | 11 | 6 | 0 | 25 | 46 | 17 | 0 | 0.00 | 0 | 31: 28% busy, 3% stolen |
| 429 s: calm | hosts | 27 of 27 | 61.0, 71.0, 83.0 | 15 | 11 | 6 | 0 | 16 | 52 | 17 | 0 | 0.32 | 0 | 16: 50% busy, 15% stolen, 185 running, 0 joining, 4 repairing, 10 fetching |
| 429 s: calm | gateways | 6 of 6 | 60.4, 60.9, 60.9 | 16 | 16 | 10 | 0 | 20 | 37 | 26 | 0 | 0.00 | 0 | 29: 55% busy, 8% stolen |
| 489 s: calm | hosts | 27 of 27 | 61.0, 65.0, 69.0 | 16 | 11 | 6 | 0 | 14 | 53 | 16 | 0 | 0.16 | 0 | 4: 53% busy, 24% stolen, 186 running, 0 joining, 5 repairing, 9 fetching |
| 489 s: calm | gateways | 6 of 6 | 60.6, 61.4, 61.4 | 17 | 16 | 10 | 0 | 16 | 40 | 24 | 0 | 0.00 | 0 | 29: 53% busy, 8% stolen |
| 549 s: idle | hosts | 25 of 27 | 7.0, 9.0, 11.0 | 11 | 8 | 5 | 0 | 11 | 65 | 8 | 0 | 0.46 | 0 | 5: 42% busy, 11% stolen, 185 running, 0 joining, 1 repairing, 7 fetching |
| 549 s: idle | gateways | 0 of 6 |  | 3 | 2 | 4 | 0 | 5 | 86 | 4 | 0 | 0.00 | 0 |  |
| 579 s: new | hosts | 27 of 27 | 27.0, 33.0, 39.0 | 13 | 9 | 5 | 0 | 13 | 60 | 11 | 0 | 0.42 | 0 | 0: 38% busy, 9% stolen, 186 running, 0 joining, 2 repairing, 3 fetching |
| 579 s: new | gateways | 6 of 6 | 30.1, 30.9, 30.9 | 13 | 9 | 6 | 0 | 8 | 63 | 9 | 0 | 0.00 | 0 | 31: 22% busy, 1% stolen |
| 609 s: calm | hosts | 27 of 27 | 61.0, 69.0, 71.0 | 16 | 11 | 6 | 0 | 17 | 50 | 17 | 0 | 0.16 | 0 | 11: 51% busy, 12% stolen, 185 running, 0 joining, 4 repairing, 11 fetching |
| 609 s: calm | gateways | 6 of 6 | 60.2, 61.1, 61.1 | 18 | 17 | 11 | 0 | 11 | 44 | 20 | 0 | 0.00 | 0 | 32: 42% busy, 0% stolen |
| 669 s: calm | hosts | 27 of 27 | 63.0, 65.0, 67.0 | 15 | 11 | 6 | 0 | 15 | 53 | 15 | 0 | 0.15 | 0 | 23: 37% busy, 9% stolen, 185 running, 0 joining, 4 repairing, 9 fetching |
| 669 s: calm | gateways | 6 of 6 | 60.3, 61.7, 61.7 | 17 | 16 | 10 | 0 | 16 | 40 | 24 | 0 | 0.00 | 0 | 31: 59% busy, 24% stolen |
| 729 s: idle | hosts | 26 of 27 | 7.0, 9.0, 11.0 | 11 | 8 | 4 | 0 | 13 | 63 | 10 | 0 | 0.13 | 0 | 24: 17% busy, 1% stolen, 185 running, 0 joining, 1 repairing, 3 fetching |
| 729 s: idle | gateways | 0 of 6 |  | 3 | 3 | 4 | 0 | 18 | 71 | 7 | 0 | 0.00 | 0 |  |
| 759 s: churn=180 | hosts | 27 of 27 | 191.0, 229.0, 263.0 | 23 | 14 | 7 | 0 | 17 | 40 | 29 | 0 | 0.26 | 0 | 10: 88% busy, 56% stolen, 186 running, 2 joining, 5 repairing, 20 fetching |
| 759 s: churn=180 | gateways | 6 of 6 | 180.7, 214.9, 214.9 | 16 | 16 | 10 | 0 | 28 | 30 | 31 | 0 | 0.00 | 0 | 30: 71% busy, 21% stolen |
| 939 s: calm | hosts | 27 of 27 | 33.0, 65.0, 83.0 | 20 | 12 | 6 | 0 | 13 | 49 | 19 | 0 | 0.22 | 0 | 10: 89% busy, 62% stolen, 185 running, 1 joining, 6 repairing, 18 fetching |
| 939 s: calm | gateways | 6 of 6 | 31.9, 32.9, 32.9 | 19 | 18 | 11 | 0 | 15 | 37 | 26 | 0 | 0.00 | 0 | 29: 50% busy, 2% stolen |
| 969 s: crawl=335 | hosts | 27 of 27 | 63.0, 79.0, 87.0 | 18 | 12 | 6 | 0 | 13 | 50 | 18 | 0 | 0.25 | 0 | 5: 66% busy, 6% stolen, 189 running, 0 joining, 6 repairing, 10 fetching |
| 969 s: crawl=335 | gateways | 6 of 6 | 60.7, 97.7, 97.7 | 24 | 21 | 13 | 0 | 13 | 29 | 37 | 0 | 0.00 | 0 | 32: 67% busy, 1% stolen |
| 1029 s: calm | hosts | 27 of 27 | 15.0, 31.0, 47.0 | 15 | 11 | 6 | 0 | 16 | 52 | 16 | 0 | 0.16 | 0 | 18: 35% busy, 5% stolen, 183 running, 0 joining, 4 repairing, 6 fetching |
| 1029 s: calm | gateways | 6 of 6 | 16.2, 48.3, 48.3 | 19 | 18 | 11 | 0 | 14 | 39 | 24 | 0 | 0.00 | 0 | 29: 54% busy, 7% stolen |
| 1044 s: calm | hosts | 27 of 27 | 32.0, 44.0, 56.0 | 21 | 13 | 6 | 0 | 16 | 44 | 26 | 0 | 0.11 | 0 | 5: 76% busy, 10% stolen, 189 running, 0 joining, 5 repairing, 8 fetching |
| 1044 s: calm | gateways | 6 of 6 | 31.0, 57.6, 57.6 | 20 | 18 | 11 | 0 | 17 | 35 | 28 | 0 | 0.00 | 0 | 30: 73% busy, 19% stolen |
| 1074 s: storm=500 | hosts | 18 of 27 | 12.0, 22.0, 26.0 | 36 | 17 | 7 | 0 | 14 | 26 | 52 | 0 | 0.14 | 0 | 5: 90% busy, 9% stolen, 189 running, 0 joining, 1 repairing, 4 fetching |
| 1074 s: storm=500 | gateways | 6 of 6 | 1.7, 14.8, 14.8 | 20 | 18 | 11 | 0 | 17 | 34 | 29 | 0 | 0.00 | 0 | 32: 50% busy, 2% stolen |
| 1075 s: calm | hosts | 27 of 27 | 29.0, 73.0, 85.0 | 30 | 17 | 8 | 0 | 17 | 29 | 47 | 0 | 0.27 | 0 | 12: 77% busy, 22% stolen, 163 running, 0 joining, 3 repairing, 9 fetching |
| 1075 s: calm | gateways | 6 of 6 | 44.7, 68.5, 68.5 | 20 | 18 | 11 | 0 | 21 | 30 | 32 | 0 | 0.00 | 0 | 31: 86% busy, 44% stolen |
| 1105 s: calm | hosts | 27 of 27 | 123.0, 143.0, 151.0 | 19 | 13 | 6 | 0 | 17 | 46 | 25 | 0 | 0.17 | 0 | 9: 43% busy, 9% stolen, 159 running, 0 joining, 9 repairing, 68 fetching |
| 1105 s: calm | gateways | 6 of 6 | 120.2, 122.5, 122.5 | 19 | 18 | 11 | 0 | 14 | 38 | 26 | 0 | 0.00 | 0 | 30: 57% busy, 6% stolen |
| 1225 s: census | hosts | 27 of 27 | 29.0, 33.0, 137.0 | 12 | 9 | 5 | 0 | 16 | 58 | 13 | 0 | 0.05 | 0 | 18: 48% busy, 2% stolen, 168 running, 0 joining, 2 repairing, 5 fetching |
| 1225 s: census | gateways | 6 of 6 | 30.1, 30.2, 30.2 | 8 | 7 | 6 | 0 | 8 | 71 | 7 | 0 | 0.00 | 0 | 32: 17% busy, 0% stolen |
| 1255 s: dark=2475 | hosts | 27 of 27 | 115.0, 179.0, 181.0 | 32 | 16 | 7 | 0 | 14 | 30 | 45 | 0 | 0.38 | 0 | 21: 59% busy, 3% stolen, 157 running, 75 joining, 9 repairing, 37 fetching |
| 1255 s: dark=2475 | gateways | 6 of 6 | 141.0, 143.7, 143.7 | 17 | 10 | 6 | 0 | 18 | 48 | 20 | 0 | 0.00 | 0 | 30: 46% busy, 8% stolen |
| 1375 s: calm | hosts | 27 of 27 | 59.0, 65.0, 67.0 | 44 | 20 | 7 | 0 | 10 | 19 | 64 | 0 | 1.49 | 0 | 19: 81% busy, 8% stolen, 175 running, 59 joining, 14 repairing, 47 fetching |
| 1375 s: calm | gateways | 6 of 6 | 60.4, 61.1, 61.1 | 19 | 13 | 7 | 0 | 13 | 47 | 19 | 0 | 0.00 | 0 | 30: 58% busy, 16% stolen |
| 1435 s: calm | hosts | 27 of 27 | 89.0, 93.0, 95.0 | 17 | 11 | 5 | 0 | 15 | 53 | 17 | 0 | 0.14 | 0 | 1: 42% busy, 13% stolen, 168 running, 0 joining, 4 repairing, 6 fetching |
| 1435 s: calm | gateways | 6 of 6 | 90.1, 90.7, 90.7 | 11 | 9 | 6 | 0 | 13 | 61 | 10 | 0 | 0.00 | 0 | 31: 30% busy, 8% stolen |
| 1525 s: census | hosts | 27 of 27 | 31.0, 31.0, 41.0 | 14 | 10 | 5 | 0 | 14 | 58 | 12 | 0 | 0.16 | 0 | 20: 46% busy, 7% stolen, 171 running, 0 joining, 2 repairing, 3 fetching |
| 1525 s: census | gateways | 6 of 6 | 30.1, 31.9, 31.9 | 10 | 9 | 6 | 0 | 16 | 58 | 12 | 0 | 0.00 | 0 | 28: 28% busy, 4% stolen |
| 1555 s: finish | hosts | 27 of 27 | 11.0, 13.0, 37.0 | 25 | 13 | 6 | 0 | 15 | 41 | 31 | 0 | 0.54 | 0 | 19: 32% busy, 4% stolen, 175 running, 0 joining, 9 repairing, 14 fetching |
| 1555 s: finish | gateways | 0 of 6 |  | 6 | 4 | 5 | 0 | 6 | 79 | 7 | 0 | 0.00 | 0 |  |

### Misses

| of | why | count |
| --- | --- | --- |
| crawl | 429 Too Many Requests | 104,664 |
| read | 503 Service Unavailable | 15,428 |
| crawl | 503 Service Unavailable | 320 |
| upload | not saved | 76 |
| read | 429 Too Many Requests | 22 |
