# Reads from thousands of mixed homes

## The question

Do the aims for reading hold when one gateway faces thousands of mixed homes: at 250 uncached reads of 2 MiB a second, under churn, after a sudden loss of a tenth
of the nodes, and at a quarter of that rate while 55% are dark and while they return?

The aims are a p50 of 150 ms and a p99 of 350 under load, and in the blackout no failed read and a p99 of 800. No section may stop after the loss.

One machine cannot answer it. The run of 25,000 had records of 16 KiB and perfect links, and the runs on home links had at most 1,200 nodes, each of which
a gateway asked every few seconds. 5,600 idle nodes take about 20 cores. Serving 250 reads a second takes them 20 more, the gateway 7 and the emulator 6.
So 32 cores would be full before any fault. The fleet needs about 240 for its hosts, since an earlier return of only a fifth of the nodes more than doubled their load.

## The answer

Only in part: [the figures](#the-figures) are below. No answer was wrong and nothing was lost. At 50 reads a second under churn, three of five gateways met 150 and 350 ms.
The blackout's p99 missed its aim in a sound measurement. 250 a second through one gateway, and the return, could not be measured soundly on these machines.

Nodes and gateways were `4d170276`, and the lab was that of `659e793f`. It took 272 core-hours: 11 for a rehearsal, 125 for the plan, and the rest while machines started or stood idle before and after it.

## The figures

    testing/lab/many-homes.sh found                                      # copy the kit to 31 hosts and 5 gateways' machines
    MACHINES=IP0:9000,IP1:9000,… START=UNIX_TIME testing/lab/many-homes.sh share N
    checker judge --skew-ms 100 --figures figures.json out/*/record

The script was that of `659e793f`, and took 27 minutes. [Today's](where-the-time-goes.md) plays another load. Nodes and gateways were `4d170276`, in 64 sections with the default 43 elders. Each node had an emulated mixed home's connection, without NAT, and about 30 MiB of data in memory.
Reads were uncached, of 2 MiB, and spread evenly over 7,636 records.

**No byte was wrong, no chunk was lost, and no history forked. The aims for speed are only partly met.** The [verdict](../docs/plots/many-homes.txt) still fails, as four healthy nodes were removed:
three in the growth and one after the blackout, each while the hosts were nearly full.

| gateways × reads a second | while | reads | failed | p50, ms | p99, ms | aim | |
|---|---|---|---|---|---|---|---|
| 5 × 12 | new gateways' first 12 s; ready after 8 s | 720 | 0 | 412 | 609 | p99 600 | just missed |
| 1 × 48 | calm, a minute later | 2,845 | 0 | 184 | 330 | 150; 350 | p50 missed |
| 1 × 62 | calm, another minute later | 2,523 | 0 | 162 | 262 | 150; 350 | p50 missed |
| 1 × 125 | calm | 4,955 | 0 | 517 | 995 | | void |
| 1 × 250 | calm | 7,639 | **3,364** | 646 | failed | | void |
| 5 × 50 | calm | 15,238 | 0 | 163 | 649 | 150; 350 | **missed** |
| 5 × 50 | 30 nodes die and 30 join each minute | 29,681 | 0 | 154 | 2,817 | 150; 350 | **missed** |
| 5 × 50 | the 150 s after a sudden loss of 10% | 37,722 | **2,388** | | failed | | void |
| 1 × 62 | 55% of the remaining 5,040 are dark | 7,295 | 0 | 248 | 1,147 | p99 800 | **missed** |
| 1 × 62 | the minute after they all return | 3,708 | 0 | 297 | 4,851 | p99 800 | void |
| 1 × 62 | the next 90 s | 5,620 | 0 | 160 | 278 | p99 800 | met |

A row is *void* if the emulator delivered over 1% of its packets late. Every failed read was a 503.

**250 reads a second through one gateway are not shown,** as its machine could take in only 140. Of five gateways, one that was short of processor time caused all the failures and the slow tail under churn.
In the blackout the library twice failed to read one saved chunk.
No section lost its quorum in the sudden loss, and promise 5 held after that loss and after the blackout.
[The figures](../docs/plots/many-homes.jsonl) have each phase, and the journal has [each gateway](#the-machines-in-each-phase), and [writes and reads by name](earlier-figures.md#more-from-5600-homes).

## Home connections across machines

| option | |
|---|---|
| `tc`, as in `home-fleet.sh` | It leaves delay and loss to the fleet, so homes on one machine cannot differ in those. |
| An emulator that forwards each packet by itself | Not built. The tunnels are documented to carry a few hundred Mbit/s in packets of 1,500 bytes, which is under 20 reads a second. |
| **`lab overlay`:** packets cross in bundles, ahead of the time at which they are due | Chosen. One machine took in about 300 MB/s, though late from about 250. |

The network grew with only the common 60 ms and 0.5% of loss. Homes got their limits about 35 s before the first read.

## The machines in each phase

| phase | late packets, % | hosts' processors, % | the first gateway: cores, and s a GiB | between nodes, MB/s |
|---|---|---|---|---|
| 1 × 12: p50 261 ms and p99 502, at a gateway 20 s old | 0.07 | 21 | 0.6, 23 | 13 |
| 1 × 48 | 0.32 | 25 | 1.1, 12.0 | 22 |
| 1 × 62 | 0.11 | 22 | 1.4, 11.3 | 12 |
| 1 × 125 | 10.3 | 28 | 2.6, 11.0 | 11 |
| 1 × 250 | 13.0 | 26 | 2.6, 9.3 | 10 |
| 1 × 12, right after that overload: 145 and 256 ms | 0.84 | 24 | 0.4, 17 | 14 |
| 5 × 50 | 0.54 | 31 | 1.1, 10.8 | 11 |
| 5 × 50, churn | 0.99 | 41 | 1.2, 12.0 | 64 |
| 1 × 125, churn: 187 and 568 ms, none failed | 4.8 | 43 | 2.5, 10.5 | 74 |
| 5 × 50, the 20 s before the loss: 136 failed | 2.7 | 37 | 1.1, 11.5 | 46 |
| the 30 s after the loss | 1.2 | 69 | 1.3, 13.3 | 155 |
| the next 120 s | 1.9 | 41 | 1.3, 12.9 | 176 |
| dark | 0.07 | 49 | 1.5, 13.1 | 346 |
| the return's first 20 s: 1,896 and 8,539 ms | 2.1 | full | 2.2, 18.6 | 450 |
| its next 40 s: 225 and 749 ms | 0.72 | 61 | 1.9, 15.5 | 202 |
| uploads | 13.2 | | | 581 |

The processors' share includes time that other tenants took.

| each gateway at 50 a second: p50, p99 in ms | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| calm | 148, 322 | 163, 481 | 167, 392 | 163, 425 | 185, 818 |
| churn | 147, 334 | 175, 3,079 | 149, 322 | 150, 326 | 163, 451 |
| the 30 s after the loss | 203, 660 | 594 of 1,528 failed | 215, 624 | 213, 671 | 224, 680 |
| the 150 s after the loss | 158, 501 | 2,388 of 7,543 failed | 160, 474 | 160, 485 | 162, 515 |
| late packets a second on its machine, in those 150 s | 160 | 9,629 | 196 | 166 | 324 |
| core-seconds that other tenants took, in the machine's life | 305 | 1,583 | 539 | 351 | 1,181 |

The second gateway began to refuse reads before the loss. Its machine counted 6.9 busy cores while the gateway got 1.5, so we put the failures down to other tenants. We did not record stolen time by phase, so that is an inference.

## Not traced

[A later run](where-the-time-goes.md#the-unavailable-chunk) explains the first two.

- **Two reads by the library of one saved chunk were "unavailable"** after 30 s, 39 and 79 s into the blackout. The last census found no chunk missing.
- **Four healthy nodes were removed,** at 180, 214 and 237 s, with the hosts about 85% busy, and 16 s into the return, with the hosts full.
- In the dark, p99 was over 1 s in ten of twelve steps of ten seconds. Survivors sent each other twice what they sent to readers.
- A new gateway's median took over two minutes to fall from 410 to 160 ms. Among 720 nodes it took 40 s. First connections to holders are the likely cause.
- We did not tell the tunnel from the emulator's two threads as the limit of 300 MB/s.

## Rehearsals and wrong guesses

- **60 nodes on a machine at a load of 150** showed only that the scripts work. Reads took 9 s in the median, growth ran late, and its one section lost its quorum.
- **720 nodes on four hosts** failed no read. At 8 reads a second, p99 was 765 ms in the dark and 1,870 in the 40 s after the return.
- In that rehearsal, all reads were now and then 130 ms slower for ten seconds. We suspected the emulator. But the lab's other load asks for links that were never saved, and a gateway then
  probes that address's links one chunk after the other for ten seconds. Timed reads now come from another address. Readers who share an address pay the same.
- We expected the gateway's processor time to be the limit at 250 reads a second. It never used more than 2.8 cores for reads.
