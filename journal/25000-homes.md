# The main job among 25,000 homes

**The target was missed.** Thirty gateways were asked for 2,000 reads a second. Under churn they failed 6% of them, and took 59 cores where the aim is 48. Over the whole run, 148,905 of 1,357,331 reads failed.
No byte was wrong, no chunk was lost, no history forked, and no node crashed. The [verdict](../docs/plots/25000-homes.txt) still fails, as healthy nodes were removed from full hosts.

It was one run, and **every phase with reads is void:** the emulator delivered 4 to 8% of the packets late, and other tenants took 15% of the hosts' cores and 12% of the gateways'.
So the times are those of these machines. But [three gateways stopped serving for up to seven minutes](#a-gateway-stops-for-minutes). Two of them stayed so after their machines had recovered, and that is our fault.

## The questions

Does this release serve the target: 2,000 records of 2 MiB a second from 25,000 mixed homes, three quarters uncached, beside 23 MB/s of uploads, with a p99 of 350 ms on 48 gateway cores?
And does it keep its promises there under churn, a crawl, a sudden loss of a tenth, and a blackout of 55%?

32 cores carry about 1,200 homes, and [5,000 homes](where-the-time-goes.md) left these open. The first two columns were written before the run.

| question | what we expected | what we found |
|---|---|---|
| What does a gateway pay for 25,000 connections? | 0.4 to 0.6 cores when idle, and about 2 under load. Thirty then take 60 cores, and miss the 48. | 0.43 and 1.99 on the quietest machines, and 3 GB of memory |
| Is the p99 within 350 ms in the calm, and within 800 in the blackout? | No: 360 and 1,400 were the best among 5,000. | No. We did not expect refusals on quiet machines. |
| Do the three mends since then hold: the starved gateway's queue, the uploads that took 43 s, and the ticket's only node? | Yes, but one node now has thirty addresses to let in, and not six. | [Nearly](#the-three-mends) |
| Can names be read in the blackout? | Yes. It has not been measured with these sections. | [Not at first, at a gateway that starts in it](#the-blackout) |
| Does the emulator bear 169 machines? | Its bundles get emptier, so a tunnel carries two or three times as many datagrams. It may be void again. | It was void. |

## The run

The [method, the limits and the columns](where-the-time-goes.md) are those of the run with 5,000 homes, with `HOMES=25000 HOSTS=139 GATEWAYS=30` and no rival. So no home was behind a router, and each began with 30 MiB.
All programs were release builds of `166570b4`. The later changes to a gateway's weighing of late reads, and to when a ticket's deputies are asked, have not run at this size.

The 169 virtual machines had 8 EPYC cores and 32 GB each, and a host had 180 homes. The plan took 1,683 s, and the run 756 core-hours. There were 256 sections.
We took profiles of three gateways meanwhile, for a few seconds each time. One of those had already stopped serving.

## Beside the limit

The reads are those of the three minutes of churn, as the gateways were [still connecting](#what-stands-in-the-way) in the calm before it.

| | the limit | the aim | measured | |
|---|---|---|---|---|
| a typical read | 92 ms, uncached | | 230 ms, of which a quarter were cached | 2.5 times the limit |
| the slowest 1% | | 350 ms | failed, as 6.4% did | **missed** |
| gateways' cores | 12 | 48 | 59, for the 94% that were served | **missed,** and 5 times the limit |
| processor time for a GiB | 4 s | 16 s | 21.6 s | **missed** |
| uploads | | 23 MB/s | 23.3 MB/s. None of 4,001 failed, and 99% took up to 3.7 s. | met |
| five copies again, after a tenth is lost | 1.2 s from the removal | 3 min | The dead were removed after 14 s in the median, and 23 s at most. 43,266 chunks were short after 4 s, and 152 after 24 s. Uploads keep about 90 short. | met |
| five copies again, after the blackout | | 3 min | 12 s | met |
| sections that the sudden loss stopped | | none | none of 256 | met, in one drop |

These are steps of ten seconds at each gateway, in the churn and the 20 s after it:

| stolen from the gateway's machine | reads | failed | p50, p90, p99 in ms | cores | s a GiB | the machine was idle, % |
|---|---|---|---|---|---|---|
| under 5% | 182,652 | 1,198 | 198, 572, 2,335 | 1.99 | 20.2 | 35 |
| 5 to 15% | 125,788 | 4,674 | 240, 1,113, miss | 2.09 | 22.0 | 28 |
| 15 to 30% | 54,045 | 4,161 | 332, 2,685, miss | 1.98 | 22.3 | 21 |
| 30 to 45% | 27,376 | 7,967 | 913, miss, miss | 1.65 | 26.4 | 16 |
| more | 11,664 | 5,885 | miss | 1.27 | 34.3 | 12 |

Nine gateways failed no read in that time. The best of them had a p99 of 758 ms, and none of the 600 steps was within 350.

## What stands in the way

1. **A gateway's work for each packet.** Without its idle cost, a quiet gateway took 1.56 cores for 67 reads a second, and 1.49 among 5,000 homes. So six large gateways would still need 49 cores, by calculation.
   The profile is flat: 27% is the kernel, 25% QUIC, 9% the allocator, 6% copying, and only 6% cryptography, hashes and parity.
2. **It refuses reads with a third of its machine idle.** Nearly all refusals named the gateway's own processor or link, which it infers from delay. Its threads queued for a core for 2.7 s in each second.
   They shared 8 cores with the load and the emulator, which took 2.0, and with the tunnel, which took 1.2 for 6,000 datagrams a second each way. This run cannot tell the emulator's delay from the gateway's own. That needs machines with a real network and no other tenants.
3. **A new gateway is ready long before it is warm.** It said so after 8 to 11 s, but had 99% of its connections only after 113 to 203 s. Among 5,000 homes that took 30 s.
   Even with under 5% stolen, it failed 9% of the reads in its first minute at the full load, and 0.7% in the second. The plan's two calm minutes fall in that time, so they are worse than the churn.
4. **[It can stop for minutes](#a-gateway-stops-for-minutes).**
5. **Idle connections** took 13 cores over thirty gateways, with the refreshing of the map. Fewer gateways save that as well as dividing the sections would: six would spend 2.6. So that answer stays no.

The homes were not short of anything that we measure. Their queues dropped 0.2% of the packets, no node rested, and the gateways saw 99% of the allowances left. Under churn the hosts were 45% idle.

**Why the last were last.** In over half of the phases, the last host was one from which 25 to 63% was stolen, with the same work as the others. From the crawl until the return, the last gateway was nearly always 142, which had stopped.
Among the hosts, the tail from 90% to the last was 58 s in the growth, 72 s after the restart for planting, and 64 s under churn. After the sudden loss it was 170 s: one starved host's nodes were removed, and the blackout came before they had caught up.

## A gateway stops for minutes

[A model has since reproduced it](bugs/a-gateway-stops-for-minutes.md). It gave no wrong answer: a gateway that has not heard the lists of takedowns for 20 s answers 503. About 22,000 reads failed after the 3 s that such a read waits.

| gateway | from, s | for | how it began | stolen meanwhile |
|---|---|---|---|---|
| 158 | 1,050 | 90 s | with the crawl, and 29% stolen | mostly under 12% |
| 142 | 1,080 | 7 min, with a respite of 20 s | in the crawl, with 60% stolen | under 15% for the last 110 s |
| 147 | 1,400 and 1,570 | 100 and 60 s | in the blackout, and after it | 46 to 63% |

At 158 and 142, the counters of the client's driver stood still for about a minute, while the process took 2.2 to 3.5 cores and grew from 3 GB to 8. Then they showed 250,000 more requests.
After that, 142 sent 2,000 requests a second for 200 s, and took in no proof at all. It said that no node answers, though it had 10,000 to 22,000 connections and its sockets were being read.
A profile shows replies being decoded and their signatures checked, and a driver that mostly handles timeouts. The allocator took 18%. Each of the three recovered by itself.

Our guess is that replies reach the driver only after their lookups have given up, and that the hedges of those lookups keep it so. A test would freeze a loaded gateway among hundreds of sections.
It may be [the collapse that we saw once before](starved.md#a-clients-dials), and then the bound on dials has not cured it. The change to first lookups has no part, by reading.

## The crawl

The gateways refused 96% of the crawl's 603,000 requests, but failed 17.5% of people's reads too, against 2.9% just before. With under 5% stolen, that was 7.8%. The aim is none.
From 15 s after its end they still failed 7.9%, much of that at the two gateways that had stopped.

## The blackout

All sections but one lost their quorum, and 502 of 680 uploads failed. 4,806 of 61,248 reads failed, mostly at the gateways that had stopped.
With under 5% stolen, none of 19,457 failed, and p99 was 765 ms. That is within the aim of 800, but it is a third of the reads.

**The return was worse than the blackout.** For 20 s, half of all reads failed, at up to 28 of the 30 gateways and on quiet machines too. The returning nodes kept the hosts nearly full, and sent each other 2.1 GB/s.
Six gateways that had been serving lost the lists of takedowns, for 6 to 34 s. Gateways had their connections back after about two minutes.

| reads by name, at a gateway that starts | in the dark: reads, failed | p50, p99 in ms | in the 3 min after: reads, failed |
|---|---|---|---|
| 25 s before the blackout | 234, 0 | 550, 2,015 | 357, 0 |
| 30 s into it | 159, **66** | 11,811, miss | 356, 0 |

The second called itself ready after 8 s, and all its failures were 503s in the next 36 s. All bytes were right. Both shared a busy machine with a third gateway.

The library failed 14 reads of saved chunks in the dark:

- Four were of one chunk that was saved 0.2 s before it. That is [the known window](where-the-time-goes.md#the-unavailable-chunk), and the chunk was there after the return.
- Three were on the starved machine of gateway 147.
- **Seven were refused for allowances,** though up to five copies were on running nodes. These clients show no grant, and have a gateway's address. Six of the chunks lie in two narrow ranges of addresses. Not traced.

## The removed nodes

The verdict counts 219 removals of healthy nodes, and 157 of those were in the growth. It excuses 414 more, which followed the restart for planting or the return.
All 633 were on 23 hosts, which just then stalled for a core in 58 to 90% of the time. So this is [the known starvation](bugs/starved-machines-and-owners-limits.md). All had joined again by the end.
The verdict's one other violation is such a node: it was still out when a census began, and joined a second later.

The network had 25,000 adults after 500 s, where the plan starts the last at 415. Under churn, all 180 newcomers became adults: after 18 s in the median, and 48 s at most. The dead were removed after 11 s in the median, and 16 s at most.

## The three mends

| | among 5,000 | now |
|---|---|---|
| a starved gateway's queue | Reads waited up to 41 s. | In the calm and under churn, 99% of the reads that were served took up to 3.6 s, and the slowest 16. |
| uploads that wait for busy holders | One in a hundred took 43 s. | Apart from the gateways that stopped, one of some 12,000 took 47 s, and five failed, before the blackout. |
| the ticket's only node | It shut all new clients out for ten minutes. | It accepted about 10,000 connections after the planting. One new client, on the starved machine of gateway 142, was told that it was shut out. Later ones there were not. |

Apart from the blackout, the library failed 21 reads of saved chunks, all on that machine within 25 s.

## The judge

The records were 2 GB, where we had expected 350 MB. The verdict took 8 minutes and 5 GB.
Beforehand we took three searches out of the judge that grow with the square of the network. On a rehearsal's record it gave the same verdict and figures as before. The old judge was not run on this record.

## The table

A row sums the thirty gateways. The first calm phase after `storm` follows the sudden loss, and the first after `dark` follows the return.

### Requests

| phase | reads | missed | p50, ms | p99, ms | the same on quiet machines | uncached, % | cores: computing, sending, queued | s a GiB | uploads, missed, p50, p99 | crawl, missed | late, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 537 s: idle | 0 | 0 |  |  |  |  | 22.33, 5.98, 4.86 |  |  |  | 13.85 **void** |
| 617 s: idle | 0 | 0 |  |  |  | 100 | 17.26, 3.89, 2.17 |  |  |  | 2.92 **void** |
| 647 s: new | 11,048 | 1,864 | 3,846 | miss | 7,206, 384, 2,436, miss | 84 | 79.71, 8.94, 102.75 | 213.0 | 119, 1, 3,409, 30,411 |  | 4.16 **void** |
| 677 s: calm | 120,673 | 30,352 | 588 | miss | 81,200, 11,285, 440, miss | 70 | 50.51, 16.66, 99.27 | 33.3 | 1,322, 0, 1,897, 8,899 |  | 4.50 **void** |
| 737 s: calm | 120,823 | 13,579 | 272 | miss | 78,896, 1,644, 227, miss | 73 | 43.97, 15.19, 86.89 | 23.4 | 1,370, 0, 1,768, 3,665 |  | 6.42 **void** |
| 797 s: idle | 0 | 0 |  |  |  |  | 11.83, 3.76, 3.40 |  |  |  | 6.83 **void** |
| 827 s: churn=180 | 361,584 | 22,980 | 230 | miss | 280,770, 5,933, 212, miss | 75 | 44.29, 14.79, 82.15 | 21.6 | 4,001, 0, 1,730, 3,680 |  | 7.07 **void** |
| 1007 s: calm | 60,089 | 1,731 | 225 | miss | 48,238, 265, 213, 1,836 | 76 | 46.05, 14.99, 78.81 | 21.0 | 652, 0, 1,748, 5,829 |  | 8.28 **void** |
| 1037 s: crawl=335 | 120,787 | 21,141 | 472 | miss | 95,221, 10,037, 416, miss | 73 | 50.05, 16.64, 112.75 | 22.4 | 1,397, 44, 1,708, miss | 603,000, 579,682 | 6.49 **void** |
| 1097 s: calm | 30,123 | 3,371 | 273 | miss | 21,395, 466, 226, miss | 76 | 45.21, 15.13, 90.78 | 22.3 | 357, 14, 1,712, miss |  | 6.40 **void** |
| 1112 s: calm | 60,108 | 4,739 | 199 | miss | 51,416, 2,107, 188, miss | 76 | 44.54, 14.42, 76.04 | 21.8 | 598, 28, 1,671, miss |  | 5.46 **void** |
| 1142 s: storm=2500 | 2,005 | 167 | 257 | miss | 1,598, 55, 246, miss |  |  |  | 25, 1, 2,711, miss |  | 5.76 **void** |
| 1143 s: calm | 60,684 | 11,108 | 487 | miss | 46,547, 4,045, 390, miss | 73 | 53.03, 15.23, 104.51 | 30.5 | 688, 25, 2,420, miss |  | 6.17 **void** |
| 1173 s: calm | 241,219 | 22,547 | 247 | miss | 174,094, 2,974, 216, miss | 73 | 46.88, 15.16, 89.88 | 23.3 | 2,638, 97, 1,794, miss |  | 5.96 **void** |
| 1293 s: census | 15,262 | 680 | 161 | miss | 10,565, 536, 156, miss | 76 | 24.26, 7.66, 27.41 | 43.7 | 161, 13, 1,392, miss |  | 4.53 **void** |
| 1323 s: dark=12375 | 61,248 | 4,806 | 239 | miss | 43,745, 879, 222, miss | 76 | 30.10, 8.16, 50.18 | 55.2 | 680, 502, miss, miss |  | 3.77 **void** |
| 1443 s: calm | 30,642 | 8,101 | 465 | miss | 22,931, 5,419, 423, miss | 73 | 41.57, 10.58, 94.90 | 95.1 | 337, 11, 3,896, miss |  | 6.88 **void** |
| 1503 s: calm | 45,783 | 1,170 | 197 | miss | 32,881, 290, 190, 10,567 | 76 | 28.09, 8.26, 29.13 | 48.9 | 487, 5, 1,542, miss |  | 3.80 **void** |
| 1593 s: census | 15,253 | 569 | 172 | miss | 9,779, 0, 162, 390 | 76 | 24.78, 7.70, 33.14 | 44.7 | 155, 0, 1,667, 46,565 |  | 4.84 **void** |

### Machines

| phase | machines | had work | half, 90%, all finished, s | computing, % | sending, % | emulator, % | disk, % | stolen, % | waiting, % | stalled for a core, % | for the disk, % | lost in homes' queues, % | resting nodes | the last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 s: grow=100 | hosts | 77 of 139 | 20.0, 30.0, 32.0 | 0 | 0 | 3 | 0 | 4 | 92 | 4 | 0 | 0.00 | 0 | 88: 6% busy, 3% stolen, 1 running, 1 joining, 0 repairing, 0 fetching |
| 0 s: grow=100 | gateways | 0 of 30 |  | 0 | 0 | 3 | 0 | 4 | 92 | 4 | 0 | 0.00 | 0 |  |
| 30 s: grow=600 | hosts | 139 of 139 | 38.0, 44.0, 62.0 | 3 | 2 | 4 | 0 | 8 | 84 | 3 | 0 | 0.00 | 0 | 119: 36% busy, 25% stolen, 4 running, 1 joining, 1 repairing, 2 fetching |
| 30 s: grow=600 | gateways | 0 of 30 |  | 2 | 2 | 4 | 0 | 13 | 79 | 5 | 0 | 0.00 | 0 |  |
| 70 s: grow=2400 | hosts | 139 of 139 | 360.0, 366.0, 402.0 | 31 | 13 | 5 | 0 | 13 | 38 | 36 | 0 | 0.00 | 0 | 51: 82% busy, 25% stolen, 17 running, 1 joining, 1 repairing, 2 fetching |
| 70 s: grow=2400 | gateways | 0 of 30 |  | 3 | 3 | 4 | 0 | 13 | 78 | 5 | 0 | 0.00 | 0 |  |
| 132 s: grow=9600 | hosts | 139 of 139 | 300.0, 306.0, 364.0 | 35 | 15 | 5 | 0 | 13 | 31 | 42 | 0 | 0.00 | 0 | 18: 81% busy, 36% stolen, 69 running, 3 joining, 2 repairing, 2 fetching |
| 132 s: grow=9600 | gateways | 0 of 30 |  | 6 | 4 | 4 | 0 | 15 | 71 | 7 | 0 | 0.00 | 0 |  |
| 230 s: grow=25000 | hosts | 139 of 139 | 202.0, 208.0, 266.0 | 42 | 18 | 6 | 0 | 11 | 24 | 53 | 0 | 0.00 | 0 | 18: 90% busy, 40% stolen, 176 running, 19 joining, 9 repairing, 15 fetching |
| 230 s: grow=25000 | gateways | 0 of 30 |  | 14 | 6 | 4 | 0 | 14 | 62 | 10 | 0 | 0.00 | 0 |  |
| 415 s: plant=30 | hosts | 139 of 139 | 25.0, 33.0, 81.0 | 33 | 22 | 5 | 0 | 11 | 29 | 48 | 0 | 0.00 | 0 | 18: 99% busy, 56% stolen, 180 running, 48 joining, 11 repairing, 21 fetching |
| 415 s: plant=30 | gateways | 0 of 30 |  | 12 | 6 | 4 | 0 | 15 | 63 | 12 | 0 | 0.00 | 0 |  |
| 537 s: idle | hosts | 139 of 139 | 7.0, 13.0, 85.0 | 42 | 22 | 6 | 0 | 14 | 15 | 71 | 0 | 0.00 | 0 | 72: 93% busy, 48% stolen, 137 running, 115 joining, 9 repairing, 49 fetching |
| 537 s: idle | gateways | 0 of 30 |  | 12 | 6 | 5 | 0 | 19 | 59 | 8 | 0 | 0.00 | 0 |  |
| 567 s: names | hosts | 137 of 139 | 45.0, 51.0, 69.0 | 20 | 12 | 5 | 0 | 16 | 47 | 24 | 0 | 0.00 | 0 | 18: 95% busy, 54% stolen, 180 running, 95 joining, 7 repairing, 95 fetching |
| 567 s: names | gateways | 0 of 30 |  | 21 | 6 | 4 | 0 | 12 | 57 | 12 | 0 | 0.00 | 0 |  |
| 617 s: idle | hosts | 87 of 139 | 7.0, 29.0, 35.0 | 11 | 8 | 4 | 0 | 13 | 64 | 10 | 0 | 2.31 | 0 | 27: 48% busy, 27% stolen, 180 running, 0 joining, 1 repairing, 3 fetching |
| 617 s: idle | gateways | 0 of 30 |  | 10 | 5 | 4 | 0 | 11 | 70 | 7 | 0 | 0.00 | 0 |  |
| 647 s: new | hosts | 139 of 139 | 29.0, 45.0, 65.0 | 17 | 11 | 5 | 0 | 17 | 51 | 19 | 0 | 3.72 | 0 | 2: 50% busy, 14% stolen, 180 running, 0 joining, 4 repairing, 4 fetching |
| 647 s: new | gateways | 30 of 30 | 30.5, 38.3, 50.0 | 37 | 13 | 7 | 0 | 14 | 30 | 35 | 0 | 0.00 | 0 | 157: 91% busy, 48% stolen |
| 677 s: calm | hosts | 139 of 139 | 63.0, 81.0, 127.0 | 18 | 12 | 6 | 0 | 17 | 46 | 22 | 0 | 0.73 | 0 | 18: 93% busy, 63% stolen, 180 running, 0 joining, 7 repairing, 12 fetching |
| 677 s: calm | gateways | 30 of 30 | 60.9, 63.3, 64.9 | 32 | 19 | 10 | 0 | 14 | 24 | 44 | 0 | 0.00 | 0 | 167: 82% busy, 29% stolen |
| 737 s: calm | hosts | 139 of 139 | 63.0, 67.0, 71.0 | 19 | 12 | 6 | 0 | 16 | 48 | 22 | 0 | 0.32 | 0 | 46: 57% busy, 19% stolen, 180 running, 0 joining, 5 repairing, 8 fetching |
| 737 s: calm | gateways | 30 of 30 | 60.9, 61.7, 62.8 | 30 | 19 | 10 | 0 | 13 | 28 | 41 | 0 | 0.00 | 0 | 158: 77% busy, 23% stolen |
| 797 s: idle | hosts | 139 of 139 | 21.0, 27.0, 31.0 | 12 | 9 | 4 | 0 | 18 | 58 | 13 | 0 | 0.21 | 0 | 134: 59% busy, 38% stolen, 179 running, 0 joining, 2 repairing, 5 fetching |
| 797 s: idle | gateways | 0 of 30 |  | 9 | 7 | 5 | 0 | 12 | 68 | 8 | 0 | 0.00 | 0 |  |
| 827 s: churn=180 | hosts | 139 of 139 | 185.0, 207.0, 271.0 | 19 | 13 | 6 | 0 | 17 | 45 | 24 | 0 | 0.22 | 0 | 18: 91% busy, 60% stolen, 182 running, 1 joining, 10 repairing, 16 fetching |
| 827 s: churn=180 | gateways | 30 of 30 | 181.1, 182.2, 186.7 | 30 | 20 | 11 | 0 | 11 | 29 | 40 | 0 | 0.00 | 0 | 156: 66% busy, 7% stolen |
| 1007 s: calm | hosts | 139 of 139 | 35.0, 59.0, 117.0 | 19 | 13 | 6 | 0 | 18 | 44 | 24 | 0 | 0.20 | 0 | 92: 32% busy, 3% stolen, 180 running, 0 joining, 3 repairing, 8 fetching |
| 1007 s: calm | gateways | 30 of 30 | 31.8, 33.3, 45.4 | 31 | 20 | 11 | 0 | 10 | 28 | 41 | 0 | 0.00 | 0 | 147: 85% busy, 46% stolen |
| 1037 s: crawl=335 | hosts | 139 of 139 | 67.0, 91.0, 121.0 | 17 | 12 | 6 | 0 | 18 | 47 | 21 | 0 | 0.26 | 0 | 121: 52% busy, 16% stolen, 180 running, 0 joining, 6 repairing, 10 fetching |
| 1037 s: crawl=335 | gateways | 30 of 30 | 61.1, 65.3, 136.6 | 33 | 21 | 11 | 0 | 10 | 25 | 47 | 0 | 0.00 | 0 | 142: 89% busy, 39% stolen |
| 1097 s: calm | hosts | 139 of 139 | 23.0, 57.0, 73.0 | 20 | 13 | 6 | 0 | 15 | 46 | 24 | 0 | 0.28 | 0 | 129: 79% busy, 40% stolen, 180 running, 0 joining, 4 repairing, 10 fetching |
| 1097 s: calm | gateways | 30 of 30 | 15.9, 19.7, 94.2 | 30 | 19 | 11 | 0 | 11 | 29 | 41 | 0 | 0.00 | 0 | 142: 93% busy, 48% stolen |
| 1112 s: calm | hosts | 139 of 139 | 42.0, 50.0, 58.0 | 25 | 14 | 6 | 0 | 14 | 40 | 33 | 0 | 0.17 | 0 | 51: 87% busy, 52% stolen, 180 running, 0 joining, 4 repairing, 8 fetching |
| 1112 s: calm | gateways | 30 of 30 | 31.5, 45.9, 95.9 | 31 | 20 | 10 | 0 | 10 | 30 | 39 | 0 | 0.00 | 0 | 142: 91% busy, 43% stolen |
| 1142 s: storm=2500 | hosts | 126 of 139 | 14.0, 20.0, 28.0 | 37 | 18 | 7 | 0 | 13 | 25 | 55 | 0 | 0.20 | 0 | 51: 89% busy, 46% stolen, 180 running, 0 joining, 2 repairing, 6 fetching |
| 1142 s: storm=2500 | gateways | 30 of 30 | 2.5, 18.2, 66.2 | 32 | 20 | 10 | 0 | 12 | 25 | 44 | 0 | 0.00 | 0 | 142: 89% busy, 38% stolen |
| 1143 s: calm | hosts | 139 of 139 | 25.0, 71.0, 125.0 | 30 | 18 | 7 | 0 | 13 | 32 | 43 | 0 | 0.34 | 0 | 50: 68% busy, 19% stolen, 160 running, 0 joining, 8 repairing, 10 fetching |
| 1143 s: calm | gateways | 30 of 30 | 31.4, 32.5, 89.8 | 33 | 20 | 10 | 0 | 12 | 25 | 44 | 0 | 0.00 | 0 | 142: 89% busy, 34% stolen |
| 1173 s: calm | hosts | 139 of 139 | 127.0, 145.0, 315.0 | 21 | 14 | 6 | 0 | 14 | 45 | 25 | 0 | 0.25 | 0 | 88: 68% busy, 16% stolen, 161 running, 28 joining, 27 repairing, 85 fetching |
| 1173 s: calm | gateways | 30 of 30 | 120.9, 133.5, 179.7 | 30 | 19 | 10 | 0 | 12 | 30 | 39 | 0 | 0.00 | 0 | 142: 87% busy, 25% stolen |
| 1293 s: census | hosts | 139 of 139 | 29.0, 35.0, 195.0 | 15 | 10 | 5 | 0 | 14 | 55 | 15 | 0 | 0.14 | 0 | 88: 67% busy, 12% stolen, 161 running, 24 joining, 4 repairing, 11 fetching |
| 1293 s: census | gateways | 30 of 30 | 30.2, 89.3, 89.8 | 26 | 12 | 7 | 0 | 14 | 41 | 25 | 0 | 0.00 | 0 | 148: 57% busy, 12% stolen |
| 1323 s: dark=12375 | hosts | 139 of 139 | 111.0, 155.0, 201.0 | 31 | 17 | 7 | 0 | 12 | 33 | 42 | 0 | 0.23 | 0 | 66: 68% busy, 5% stolen, 117 running, 45 joining, 6 repairing, 23 fetching |
| 1323 s: dark=12375 | gateways | 30 of 30 | 143.7, 165.7, 179.2 | 32 | 15 | 7 | 0 | 12 | 34 | 35 | 0 | 0.00 | 0 | 142: 85% busy, 15% stolen |
| 1443 s: calm | hosts | 139 of 139 | 63.0, 81.0, 117.0 | 38 | 19 | 7 | 0 | 10 | 26 | 55 | 0 | 0.31 | 0 | 11: 74% busy, 13% stolen, 173 running, 68 joining, 22 repairing, 50 fetching |
| 1443 s: calm | gateways | 30 of 30 | 60.4, 61.9, 86.8 | 34 | 16 | 7 | 0 | 11 | 31 | 41 | 0 | 0.00 | 0 | 142: 84% busy, 6% stolen |
| 1503 s: calm | hosts | 139 of 139 | 93.0, 103.0, 141.0 | 19 | 11 | 5 | 0 | 15 | 50 | 19 | 0 | 0.16 | 0 | 15: 54% busy, 15% stolen, 168 running, 0 joining, 3 repairing, 6 fetching |
| 1503 s: calm | gateways | 30 of 30 | 90.2, 91.3, 137.9 | 22 | 12 | 7 | 0 | 12 | 48 | 20 | 0 | 0.00 | 0 | 147: 90% busy, 57% stolen |
| 1593 s: census | hosts | 139 of 139 | 31.0, 43.0, 69.0 | 20 | 12 | 5 | 0 | 14 | 48 | 21 | 0 | 0.15 | 0 | 117: 70% busy, 40% stolen, 152 running, 0 joining, 4 repairing, 6 fetching |
| 1593 s: census | gateways | 30 of 30 | 30.1, 30.9, 50.7 | 20 | 11 | 6 | 0 | 15 | 47 | 21 | 0 | 0.00 | 0 | 147: 89% busy, 58% stolen |
| 1623 s: finish | hosts | 139 of 139 | 29.0, 41.0, 45.0 | 16 | 10 | 5 | 0 | 14 | 55 | 17 | 0 | 0.58 | 0 | 103: 33% busy, 3% stolen, 169 running, 0 joining, 9 repairing, 18 fetching |
| 1623 s: finish | gateways | 0 of 30 |  | 13 | 9 | 5 | 0 | 12 | 61 | 14 | 0 | 0.00 | 0 |  |

### Misses

| of | why | count |
| --- | --- | --- |
| crawl | 429 Too Many Requests | 553,723 |
| read | 503 Service Unavailable | 147,869 |
| crawl | 503 Service Unavailable | 25,950 |
| read | 429 Too Many Requests | 941 |
| upload | not saved | 741 |
| read | cut short | 95 |
| crawl | cut short | 9 |
