# Measurements up to 0.3.0

Every run that [performance.md](../docs/performance.md) has ever shown, with its set-up, its worse runs and what was not traced. That page now has only the latest figure of each kind.
"New" and "now" mean the commits that each section names.

## On home links

Uncached records of 2 MiB are read from 60 nodes, each on a virtual machine of its own with one core. Each has 20 Mbit/s up and 100 down, a round trip of 60 ms
and 0.5% loss each way. Reads arrive at random, 10 a second, and every byte is checked. The new code and 0.2.0 (`53fe7d7`) run at the same time on the same machines, each
with its own links and gateway. Three such fleets give the three figures in each cell.

The new code is `f7e2546`, and had the same node addresses (to 12 bits), records, reads and faults as 0.2.0. Only the first row is an earlier run, of `3033580`.
**No read failed or was wrong**, in that or in the 32,985 that each version served in the other rows.

| ms | | p50 | p99 | p99.9 of all three | aim for p99 |
|---|---|---|---|---|---|
| calm | **new** | **137, 142, 130** | **260, 283, 245** | | 280: met in two of three |
| | 0.2.0 | 210, 211, 205 | 344, 357, 326 | | |
| `faults`: each minute 2 killed, 2 frozen, 2 joining | **new** | **158, 178, 154** | **289, 402, 274** | 549 | 320: met in two of three |
| | 0.2.0 | 219, 225, 213 | 367, 399, 358 | 448 | |
| `storm`: each minute 6 killed and 6 joining | **new** | **182, 197, 174** | **365, 429, 338** | 497 | 320: **missed** |
| | 0.2.0 | 247, 257, 240 | 495, 515, 428 | 615 | |
| mixed homes, without faults (1) | **new** | **163, 202, 190** | **339, 477, 469** | 590 | 400: **missed** in two of three |
| | 0.2.0 | 402, 388, 344 | 1,168, 1,194, 898 | 1,541 | |
| mixed homes, `faults` | **new** | **173, 217, 237** | **326, 503, 828** | 1,032 | 460: **missed** in two of three |
| | 0.2.0 | 406, 400, 408 | 1,165, 1,147, 1,132 | 1,542 | |

The aim of 450 for p99.9 under `faults` and `storm` is **missed** too, in 9,466 reads each, and under `faults` 0.2.0 had the better one.

| | | bytes (2) | GB up the homes' links | the gateway's processor s a GiB | s from the last kill to five holders (3) |
|---|---|---|---|---|---|
| calm | new; 0.2.0 | | | 20 to 23; 25 to 27 | |
| `faults` | **new** | 1.12, 1.14, 1.13 | 15.4, 16.2, 14.4 | 13, 21, 16 | 18, 14, 21 |
| | 0.2.0 | 1.09, 1.10, 1.09 | 10.7, 11.2, 11.4 | 21, 21, 19 | 15, 20, 21 |
| `storm` | **new** | 1.14, 1.15, 1.14 | 21.6, 20.5, 21.7 | 17, 21, 18 | **17, 18, 15** |
| | 0.2.0 | 1.10, 1.10, 1.10 | 16.6, 16.9, 17.3 | 25, 21, 22 | 48, 59, 30 |
| mixed homes | **new** | 1.11, 1.12, 1.11 | 4.7, 5.5, 3.5 | 16, 20, 14: aim of 9 **missed** | |
| | 0.2.0 | 1.15, 1.15, 1.15 | 4.4, 5.5, 3.5 | 29, 24, 26 | |
| mixed homes, `faults` | **new** | 1.13, 1.14, 1.13 | 10.7, 14.9, 11.6 | 17, 21, 18 | 17, 14, 15 |
| | 0.2.0 | 1.17, 1.16, 1.16 | 9.6, 12.8, 10.9 | 28, 25, 26 | 56, 14, 15 |

1. Each ten mixed homes have uplinks of 2, 5, 5, 10, 10, 20, 20, 20, 50 and 100 Mbit/s. One is 50 ms further, one 140 ms, and one has jitter and 2% more loss.
   The runs followed each other on the same networks, and took 315 s, but this one 150. It began under three minutes after the storm, **with spares still being refilled** in five
   networks of six. On an undisturbed one, [single runs](#beside-kubo-with-ipfs-cluster) gave a p99 of 450, and 776 for 0.2.0.
2. The IP packets that reached the gateway's machine, over the bytes that the gateway fetched.
3. By audits, which follow each other by 6 s, or by up to 30 s while nodes are dead. Nodes held about 340 MB, in nine copies, and those of 0.2.0 270 MB, in seven.

- **The price is traffic.** With faults on equal links, homes sent a fifth to a half more than with 0.2.0, which keeps two copies fewer, refills them later and sends no parity.
- **Machines differ,** by up to a factor of 2, and their tunnels use the same cores. Each gateway had one with 3 cores. The second fleet's new gateway needed the most processor time for the same work,
  and is the slowest in all its rows but the last. Nodes' machines were 25 to 41% busy at the median.
- One machine of the first fleet vanished during the runs on mixed homes, with a node of each version. Its traffic is not counted there.
- **Not traced:** the 828 ms, whose slow reads were spread over the whole run. Nor the audit that was under way when the links became mixed: it counted 32 to 593 chunks as short in three networks,
  where all since the times above had counted none. We take it that holders did not answer it in time.

### Readers' other figures, on 60 machines

`322b02e` and 0.2.0 ran at once on one fleet like those above, with the same addresses and records, and a gateway of 4 cores each. These are **single runs** of
`readers.sh` without faults, [described below](#caches-and-reading-ahead). No read failed. Of 300 reads, the p99 is the fourth slowest.

| p50; p99, in ms | reads | 0.2.0 | `322b02e` | bytes, old; new | aim |
|---|---|---|---|---|---|
| home links: a page by its link | 300 | 217; 321 | 147; 250 | 1.08; 1.12 | |
| and by its path | 300 | 283; 431 | 147; 296 | 1.09; 1.22 | 1.1 times a link's p99: **missed**, at 1.18 |
| mixed homes: by its link | 300 | 330; 607 | 186; 415 | 1.16; 1.12 | |
| and by its path | 300 | 432; 847 | 181; 473 | 1.17; 1.22 | the same: **missed**, at 1.14 |
| the next page after 3 s | 513 | 320; 653 | **2.6; 17** | 1.15; 1.25 | 10; 100: met |
| 64 KiB of an opened scan | 309 | 90; 200 | **73; 125** | 1.17; 1.35 | 90; 220: met |
| a favourite, after a kill and a crawl | 30 | 301; 532 | **2.2; 3.7** | | p99 of 10: met, with the cache's files probably in memory |
| a master of 64 MiB, without a cache | 6; 26 | 5,066; 5,784 | **1,104**; 1,873 | 1.18; 1.14 | p50 of 1,500: met |
| `get` of a master, from its start: median | 4 | 2,790 | 2,590 | | the same: **missed** |

Bytes are over those that readers took, so they include the collection's folders and pages that were read ahead in vain.
Paths cost nothing at the median. Whether they do in the tail, so few reads cannot say.

### Beside Kubo with IPFS Cluster

Kubo 0.42.0 and IPFS Cluster 1.1.6 ran on those machines too, behind links of their own with the same limits. The three stores were read at the same time:
630 records of 2 MiB, each once, at 10 a second, through a new gateway. Each row is one run. No read failed or was wrong.

| p50; p99, in ms | `322b02e` | 0.2.0 | Kubo with Cluster |
|---|---|---|---|
| home links | **147; 303** | 212; 382 | 1,357; 2,006 |
| the same, while 3 nodes are killed and 2 frozen | **168**; 419 | 222; **400** | 1,387; 2,191 |
| mixed homes | **184; 450** | 341; 776 | 1,583; 9,229 |
| bytes, in those three runs | 1.12, 1.13, 1.12 | 1.08, 1.09, 1.16 | 1.79, 1.73, 1.56 |
| the gateway's processor s a GiB | 19, 19, 19 | 27, 29, 30 | 27, 37, 33 |

- Kubo had TCP BBR with no slow start after idling, packets of 1,500 bytes, raw leaves of 1 MiB, no DHT, and a connection from its gateway to every node.
- Cluster pinned each record on five peers that we drew at random, where Sectionstore had nine copies and 0.2.0 seven. Cluster's own traffic was not limited.
- Only our stores replaced their dead and repaired meanwhile, as Cluster does not by default. Writes were not compared.
- Kubo's gateway keeps what it fetches, so these figures say nothing of repeated reads.

### Earlier runs, up to 0.2.0

These had the same machines and links, and a gateway with 8 cores. 10 reads a second are twice Lanternhold's
peak share of the uplinks. Each row is one run of 3,085 reads (`cold`: 3,150), with every byte checked.

**No read failed or was wrong**, in 80,529 after `v0.1.0`, of which 27,765 were under faults. The first number shows fewer than one failure
in 10,000; the second alone falls just short of that.

The newest of these, `0e7aeed`, ran at the same time and on the same machines as `3f693fa`, from before the last changes to repair's pace and to stripes.

| | version | p50 ms | p99 | p99.9 | bytes | stolen | aim for p99 |
|---|---|---|---|---|---|---|---|
| `calm` | **`0e7aeed`** | 213 | **354** | 415 | 1.08 | 7% | 500: met |
| | `3f693fa` | 216 | 353 | 415 | 1.08 | | met |
| `faults`: each minute 2 killed, 2 frozen, 2 joining | **`0e7aeed`** | 229 | **484** | 734 | 1.10 | 4% | 1.25 times calm: **missed**, at 1.37 |
| | `3f693fa` | 225 | 379 | 489 | 1.10 | | met, at 1.08 |
| `storm`: each minute 6 killed and 6 joining | **`0e7aeed`** | 251 | **462** | 541 | 1.11 | 8% | the same: **missed**, at 1.30 |
| | `3f693fa` | 259 | 502 | 616 | 1.10 | | missed, at 1.42 |

The newest is level when calm, worse under `faults` and better in the storm. Each network draws its own layout of nodes, and `3f693fa` differs from
its own earlier runs by about as much, so **neither a gain nor a loss is shown** ([the journal](storms.md#side-by-side-on-60-machines)).
This `storm` began straight after `faults`, with spares still missing. The earlier runs, which alone measured the other figures:

| | version | p50 ms | p99 | p99.9 | bytes | stolen | aim for p99 |
|---|---|---|---|---|---|---|---|
| `calm` | `v0.1.0` | 607 | 1,719 | 2,202 | 1.07 | 18% | |
| | `3f693fa` | 210 | 361 | 438 | 1.08 | 7% | 500: met |
| | the same on a second network | 220 | 390 | 467 | 1.09 | 7% | met |
| | `cbca4de` | 245 | 529 | 723 | 1.09 | 35% | **missed** |
| `faults` | `v0.1.0` | 814 | 6,087 | 10,990 | 1.08 | 35% | |
| | `3f693fa` | 226 | 466 | 584 | 1.10 | 9% | 1.25 times calm: **missed**, at 1.29 |
| | `cbca4de` | 243 | 583 | 928 | 1.11 | 22% | 1.10 times a calm that itself missed |
| `storm` | `3f693fa` | 272 | 591 | 784 | 1.11 | 18% | the same: **missed**, at 1.64 |
| | `cbca4de` | 282 | 791 | 1,103 | 1.11 | 22% | **missed**, at 1.50 |
| `drop`: 6 killed within a minute | `3f693fa`, second network | 232 | **443** | 553 | 1.11 | 8% | the same: met, at 1.14 |
| `slow`: a fifth of the uplinks at 5 Mbit/s | `3f693fa` | 229 | **423** | 532 | 1.10 | 9% | 1,000: met |
| `cold`: a new gateway for each read (1) | `fbb0ae8` (2) | 316 | **540** | 814 | | 18% | 1,000: met |
| `ranges`: 64 KiB of a 20 MiB scan | `3f693fa` | 144 | **298** | 342 | **1.17** | 7% | 300: met |
| | `fbb0ae8` (2) | 144 | **265** | 361 | **1.16** | 8% | met |
| | the same with `CACHE_MIB=512` | 85 | **215** | 282 | 1.13 | 13% | met |

1. It starts with a saved map, and has at most the connections that it made to check that.
2. That commit's change, applied to `3f693fa`; for the gateways of `cold`, to `a21da10`.

![Tails of reads, and reads during a storm](../docs/plots/home-links.svg)

- **Stolen** is the share of the gateway machine's time that its host gave to other guests. It probably explains the reads of `cbca4de`.
  Two or three networks shared the machines at any time, each with its own links.
- **Bytes** are the IP packets that reached the gateway, cancelled stripes included, over the bytes that it fetched; for ranges, over
  those that it served. The aim is 1.15, and **ranges miss it without a cache**, as each then also fetches the scan's manifest and a
  kilobyte to tell its type. [The journal](tails.md) has more.
- **A thousand readers** of one new record, with the cache on, cost one fetch of each chunk (`crowd`).
- **The gateway's own ceiling was not reached.** 64 readers drew about 115 MB/s from the nodes, which is three quarters of their uplinks.
  With the limits lifted it was 130, and without delay and loss too, 145. The tunnel between the machines then filled its one core, and
  the gateway took 2.4.

| seconds from the last kill until every chunk has | five holders | its spares too, which wait 135 s for a node to return |
|---|---|---|
| `storm`: **`0e7aeed`**; `3f693fa` beside it | **50**; 26 | **180**; 168 |
| `faults`: **`0e7aeed`**; `3f693fa` beside it | **20**; 20 | not waited for |
| `storm`, earlier: `3f693fa`; `cbca4de` | 44; 101 | 178; 220 |
| `faults`, earlier: `v0.1.0`; `3f693fa`; `cbca4de` | 16; 21; 20 | 156; 161; 175 |
| `drop`: `3f693fa` | 14 | 174 |

So five holders were always back within the promised three minutes. But nodes held 280 MB each, not Lanternhold's 26 GB.
The times come from audits that follow each other by 6 s, or by up to 37 s while nodes are dead.

### What was wrong then

By our reading, a read's slowest stripe waits at a holder's uplink, and faults leave fewer uplinks to share the readers and the repair. `storm` replaces half
of the nodes in five minutes, 150 times Lanternhold's rate, and spares are refilled late. It meets only the aim of
1.5 s for p99.9. Since `cbca4de` repair yields more to readers, and **in both comparisons holders took about twice as long to return after a storm**.
The journal has the story, in [uplinks.md](uplinks.md) and [storms.md](storms.md).

The 300 records are read with a skew of 0.9, so 5% of the reads join another's fetch, and a few holders get much of the load. Two gateways
at 10 reads a second each had a p99 of 600 ms when calm. Not measured: round trips that differ, and `v0.1.0` beyond `calm` and `faults`.

### To repeat it

Give a fleet its delay and loss, build `sectionstore` and `lab`, and run `testing/lab/home-fleet.sh`:

    home-fleet.sh found IP_OF_MACHINE_0                  # once; copy kit/ to every machine
    home-fleet.sh shape N IP && home-fleet.sh host N IP  # on machine N, as root; shape N IP 5 for slow
    home-fleet.sh save                                   # on the gateway's machine
    home-fleet.sh fill                                   # on each machine N, a few at a time
    export START=...                                     # everywhere: a Unix time 20 s or more ahead
    home-fleet.sh faults N IP &                          # on each machine N, for faults, drop or storm
    home-fleet.sh measure faults IP                      # on the gateway's machine, as root; or: cold

To compare two versions, give each its own `SECTIONSTORE`, `KIT`, `WORK` and `PORT` on the same machines. `lab addresses` lists the first kit's nodes, and
`found-like` draws the second kit to match. For 0.2.0, whose kits today's `lab` cannot read, we printed that list from its own code.
`shape N IP mixed` and `distance N` make mixed homes, and `save-collection` and `readers` give the readers' other figures.

On one machine, [`lab reads`](../testing/lab/README.md#the-table-of-reads) passes the nodes' packets through emulated links: `--records 1000` gives `storm` its data, and `--fifth-up 5` makes `slow`.
The figures for 60 nodes on this page are from an earlier emulator, with one thread. The journal's comparisons of [stripes](striping.md) and of
[BBR3 with Cubic](congestion.md) were made so. At `ec7c616`, on a machine of its own and with 2 to 4% of the packets over 10 ms
late, p99 was 363 ms for `faults`, 394 for `slow`, and 434 for `storm` (419 with limits), whose holders were back 24 s after its last round.
Storms depend much on where the nodes fall and on how busy the machine is: [the journal](storms.md) has worse runs too.

### Among many homes

    lab --binary BUILD reads --mixed --nodes 600 --records 400 faults,seconds=65 new faults,rate=48,seconds=30

0.3.0 and `3516329` took turns, three times each, on a virtual machine of 32 cores. Each run had a new network with its build's default sections: 19 elders, or up to 43.
**Seven of the nine rows of `3516329` are void (†),** as over 1% of the emulator's packets were late, and **in two of them reads failed**. 0.3.0 had no void row and no failure. No read was wrong.

| 2 MiB, uncached | build | p50 ms | p99 | failed | the gateway's processor s a GiB | cores busy, % | packets late, % |
|---|---|---|---|---|---|---|---|
| faults, 12 a second: 795 reads | 0.3.0 | 143; 147; 153 | 338; 319; 276 | 0; 0; 0 | 26.7; 30.0; 26.8 | 17; 20; 14 | 0; 0.01; 0 |
| | `3516329` | 144; 152; 160† | 259; 261; 375† | 0; 0; 0† | 18.1; 23.3; 20.2† | 25; 27; 32† | 0.33; 0.22; **4.1**† |
| a new gateway's first 10 s: 128 reads | 0.3.0 | 218; 165; 181 | 503; 525; 574 | 0; 0; 0 | 32.1; 32.2; 27.0 | 16; 17; 11 | 0; 0; 0 |
| | `3516329`, all † | 249; 228; 202 | 1,412; 425; 331 | 0; 0; 0 | 43.7; 29.2; 23.0 | 58; 53; 36 | **7.6; 19.7; 5.5** |
| faults, 48 a second: 1,423 reads | 0.3.0 | 143; 298; 149 | 266; 1,267; 249 | 0; 0; 0 | 20.4; 26.4; 19.1 | 35; 55; 29 | 0; 0.56; 0 |
| | `3516329`, all † | 186; 22,019; 165 | failed; failed; 436 | **96; 567;** 0 | 18.2; 55.5; 14.8 | 58; 72; 50 | **6.9; 29.7; 4.7** |

- **At 12 reads a second,** the two sound runs of `3516329` have a lower p99 and a cheaper gateway than any run of 0.3.0. One meets the aim of 260 ms for p99.
  The aims of 140 for p50 and of 10 processor seconds are **missed**. The aims for a new gateway (p99 of 600) and for 48 a second (150; 350) are **not shown**.
- **`3516329` loads the machine more.** In those two runs its nodes sent each other 6 to 7 MB/s, against 4, and its gateway hedged 315 and 389 times, against 29 to 66.
- **The host was not quiet.** The cores waited for it for 0, 9 and 6% of the runs of 0.3.0, and for 8, 18 and 9% of the others. Whether the host or the build caused the void rows
  and the failures was not traced. [The journal](table-of-reads.md#030-beside-3516329-at-600-nodes) has every column.

With 1,200 nodes there is one short run, of 0.3.0, in which no read failed. At 12 reads a second p50 was 162 ms and p99 440, for 28 processor seconds a GiB at the gateway.
300 a second were past the gateway's capacity: 17,297 and 25,405 ms, for 24.

    lab reads --mixed --rest 10 --nodes 1200 calm,seconds=30 calm,rate=300,seconds=8,warm=4

### With an emulator that keeps time

    lab reads --nodes 60 --records 200 faults,rate=10,seconds=70          # --mixed for mixed homes
    lab reads --nodes 60 --records 200 --mixed calm,rate=10,seconds=35 publish,rate=10,seconds=35
    LINKS=--mixed RECORDS=200 MASTERS=4 BOOKS=500 LENGTH=15 testing/lab/home-links.sh masters
    lab routers --records 24 --reads 200 --rate 3 cold                   # as root; also --mixed

These are the newest figures for 60 nodes on one machine, and **replace the emulator's figures below** where both have one. The emulator now gets its cores before the nodes: its
own delays had made much of the tails. *Before* is `0eec09d`, and *now* is `a5582cc`, whose readers [watch their replies arrive](progress.md).
Each has three runs, with four networks on 32 cores that did nothing else. Under `faults` the two ran side by side on copies of one network (1). In the other rows they took
turns, each run on a new layout, and the host took up to 8% of the cores' time. No read failed or was wrong.

| ms, unless noted | reads a run | before | now | aim |
|---|---|---|---|---|
| home links, one round of `faults`: p50 | 700 | 146; 148; 141 | 146; 149; 138 | |
| p99 | | 257; 264; 273 | **259; 240; 253** | 320: met, but see (2) |
| mixed homes, calm: p99 | 359 | 407; 486; 344 | **478; 315; 312** | 400: met in two of three (2) |
| mixed homes, one round of `faults`: p50 | 700 | 168; 211; 184 | 163; 209; 180 | |
| p99 | | 409; 514; 532 | **342; 559; 449** | 460: met in two of three (2) |
| hedges in those runs | | 218; 215; 244 | 87; 154; 104 | |
| a 64 MiB master on mixed homes: p50 | 8 to 16 | 1,323; 1,364; 1,700 | **1,337; 1,247; 987** | 1,500: met (3) |
| `get` of the same, from its start: median | 4 | 2,640; 2,760; 3,160 | **2,180; 2,220; 1,700** | **missed** |
| behind routers and without connections: p99 | 200 | 537; 642; 581 | **513; 449; 459** | 600: met |
| the same on mixed homes: p50 | 200 | 599; 587; 626 | 437; 483; 418 | |
| p99 | | 905; 976; 1,018 | **710; 903; 746** | 600: **missed** |
| one `put` of 420 MB to mixed homes, beside readers: MB/s | | 7.7; 7.9; 8.1 | **10.2; 9.8; 12.9** | 11.6, a terabyte a day: **missed** in two of three |
| those readers' p99 | 359 | 1,494; 1,514; 517 | **2,588; 465; 645** | 1.25 times calm: **missed**, at 5.4, 1.5 and 2.1 |
| the gateway's processor s a GiB, on mixed homes under `faults` | | 29; 31; 28 | 29; 31; 28 | 9: **missed** |
| [24 nodes on loopback](#one-gateway-at-250-reads-a-second): p99 | 615 | 24; 28; 23 | 24; 20; 19 | 12: **missed** |

1. Shortly before those commits, with counters for tracing. Bytes were 1.11 to 1.12 times those fetched, before and now. Five holders were back within 3 s of the round's end.
2. The layout matters more than the version. On three further layouts p99 under `faults` was 245, 231 and **326** on home links, and **497**, 318 and 378 on mixed homes.
   Six shorter calm runs gave 300 to 360 five times, and **589** once. The runs are too short for a p99.9.
3. It was 1,465 to 1,771 while two other networks' publishers kept the machine busy.

So a gain beyond the noise is shown for hedges, `get`, `put` and gateways without connections, and **not for the p99 of a gateway that has them**.
A terabyte a day loads each of 60 homes 400 times as much as each of 25,000. An upload through a gateway keeps only 8 MiB under way, and was not measured.

### With parity, and uplinks measured

    lab reads --nodes 60 --records 200 calm,rate=10,seconds=70            # --mixed for mixed homes

These are single runs of 570 to 710 reads, 10 a second, from 60 nodes behind emulated links. Four or five networks shared 32 cores that did nothing else,
and up to 6% of the packets were over 10 ms late. No read failed. All rows make one call to each source. The new transport still asked for fewer acknowledgments here and in
"One gateway at 250 reads a second". That [has since been removed](packets.md), so the gateway's processor time is now higher.

| | | p50 ms | p99 | bytes | dropped by full queues | the gateway's processor s a GiB (aim: 9) |
|---|---|---|---|---|---|---|
| home links | before | 205 | 348 | 1.09 | 0 | 40 |
| | the transport of `517a5cf` | 146 | 246 | 1.11 | 0 | 22 |
| | and the reader of `22fb929` | **136** | **231** | 1.12 | 0 | 23: **missed** |
| mixed homes | before | 316 | 914 | 1.09 | 31,156 | 45 |
| | the transport, twice | 220; 273 | 876; 958 | 1.13 | 2,117; 2,448 | 23; 24 |
| | and the reader | **175** | **346** | 1.13 | 1,523 | 22: **missed** |

The journal has each step: [parity](parity.md), [the uplink's speed](bursts.md) and [the cost of a packet](packets.md).

## Repair with 2 GB on each node

### 30 of 250 nodes drop within a minute

250 nodes have a virtual machine with one core each, the home links above, and 2 GB on average. They form four sections. Within a minute 30 are lost for good, while a gateway with
8 cores and no cache serves 20 reads of 2 MiB a second. This is one run of `65fb469`, which still seated 13 elders, with the second plan of [lab.md](lab.md#repair-at-full-size) and `--reads 20`.

| from the first kill on | | aim |
|---|---|---|
| seconds from the last kill until every chunk has five holders | **8** | 180: met |
| the bytes that holders lacked, and the seconds that the links need for them | none; 0 | |
| reads; those that failed | 5,775; **0** | none fails: met |
| p50, p99 and the slowest of those, ms | 199; 453; 588 | |
| writes; those that failed; their p99, ms | 544; 0; 1,830 | |
| GB of new copies until there were five holders; until the end, 266 s after the last kill | 4.7; 54.8 | |
| GB that nodes sent in those times, to readers too | 7.1; 70.4 | |
| seconds until a dead node is removed: median and range of 30 | 10.3 (7.2–16.3) | 20: met |
| healthy nodes that were removed; sections that lost their quorum | 0; 0 | |
| the judge's verdict, with 53,076 chunks checked | no violation | |

**The 8 s are again only the time to remove the last dead node**, as every new holder had been a spare. One draw of 30 does not show that this always holds:
[the simulation](custody.md) gives the chances. The lost 60 GB went to new spares at about 1 MB/s a node, and that was not quite over when the run ended.
Reads' p99 was 449 ms in the gateway's first 30 s, 395 during the kills, 465 in the next 145 s, when most was copied, and 263 in the last 50 s. The notes under the next run apply here too;
we checked that each of the 170 "unavailable" answers was for a chunk that had not been saved.

### Losses, returns and joins among 100

100 nodes have a virtual machine with one core each, and the home links above. Within a minute 9 are lost for good while 6 join. Two minutes later
6 more are off for 100 s. As they return, a disk is wiped and 3 join. Throughout, a gateway with 4 cores and no cache serves 12 reads of 2 MiB a second,
with every byte checked. This is one run of `7a026e5`, with 4 spares, the default then. That commit is from before parity.

| from the first fault on | | aim |
|---|---|---|
| seconds from the last fault until every chunk has five holders | **9** (0.2.0, in a run like it: 205 to 221) | 60: met |
| the bytes that holders lacked, and the seconds that the links need for them | none; 0 | |
| reads; those that failed | 6,218; **0** | none fails: met |
| p50 and p99 of reads, ms | 247; 509 | |
| writes; those that failed | 850; 0 | |
| GB of new copies until there were five holders; until the end, 265 s after the last fault | 25.7; 43.2 | |
| GB that nodes sent in those times, to readers too | 35.7; 59.9 | |
| seconds until a dead node is removed: median and range of 16 | 10.4 (7.4–14.5) | 20: met |
| seconds until the 6 that returned were adults | 22 to 23 for four; 59.6; 60.1 | 60: **missed** by one |
| the judge's verdict, with 21,613 chunks checked | no violation | |

**The 9 s are the time to remove the wiped node, not to copy anything.** Each node that became a holder had the chunk already, as a spare. All that was moved
went to new spares and newcomers, and that was not over when the run ended. Five of the first 6 newcomers took 311 to 406 s to fetch their shares and become adults,
and the sixth was still fetching after 548 s. The two slow returns each fetched some 80 chunks first.

- The data was put straight on the disks of each chunk's nine closest nodes, so nobody had the extra copies that an older network keeps.
- A lost node is a killed process on a live machine, which still answers that the port is closed.
- Nodes have `--capacity 20GB`, so none was short of room. Lanternhold's would hold about ten times as much, and need longer to refill spares.
- Processors differ by up to a factor of 2 between machines, and the tunnels between them use the same cores. The median read, taken every 10 s,
  moved between about 200 and 380 ms, and was 371 before any fault.
- The load also reads chunks that nobody has saved yet. Those reads are answered "unavailable", and are not counted here.

To repeat it, give 110 machines their delay and loss, and number them from 0, with the gateway's last. [lab.md](lab.md#repair-at-full-size) explains the plan and the figures.

    lab found --binary sectionstore --kit kit --founder IP_OF_MACHINE_0:10000 --invites 300 \
        --parameters '--chunk-kib 1024' --scans 70000        # once; copy kit/ to every machine
    PORT=10000 testing/lab/home-fleet.sh shape N IP           # on machine N but the gateway's, as root
    PLAN='--hosts 109 --phases grow=100:40,plant=1907:60,idle:30,calm:30,storm=9+6:60,calm:120,off=6:100,wipe=1+3:3'
    lab fleet --binary sectionstore --kit kit --out out --data data --ip IP --share N --start UNIX_TIME --seed 1 --reads 12 --rate 2 \
        --node-flags '--capacity 20GB' $PLAN,calm:145,census:30,calm:50,finish:40        # on every machine
    checker judge --skew-ms 100 --figures figures.json out/*/record                     # with all records in one place

## One gateway at 250 reads a second

    sectionstore dev --detach --dir net --nodes 100 --cache-mib 0        # on cores 8 to 31, like the load
    taskset -c 0-7 sectionstore gateway --ticket net/dev.json --cache-mib 0 --listen 127.0.0.1:9001 &
    load() { lab load --keep records --records 600 --same-size --skew 0 --writes 0 --first-reads 0 --ranges 0 "$@"; }
    load --dir net --phases calm:0 && load --gateway http://127.0.0.1:9001 --rate 250 --phases calm:15

Uncached records of 2 MiB, on loopback, with the nodes' folders in memory. A gateway does not stripe over links as fast as that, so `Speeds::are_fast` was
edited to say no. **There is no delay or loss, and so no parity**, as the emulator is already late with a tenth of its packets at 40 reads a second.
Two runs, of which the second is `517a5cf` with `22fb929`, and the first a little older. No read failed.

| reads a second | MB/s | p50 ms | p99 | the gateway's processor s a GiB |
|---|---|---|---|---|
| 20 | 41 | 7.8; 8.1 | 15; 16 | 6.4; 5.5 |
| 250 | 521 | 9.0; 9.2 | 24; 25 | 5.4; 5.4 |
| 500, for 5 s | 1,065 | 14; 16 | 40; 47 | 5.4; 5.6 |

So 250 reads a second take under three of the 8 cores here. p99 rises by 10 ms, which is 1.6 times and **misses the aim of 1.25**. Before these changes to the
transport it rose from 18 to 33, at 6.2 s a GiB. Packets from real homes come singly and cost more: at the emulator's 14.7 s a GiB, 250 reads would take 7 cores.

With 24 nodes and the load on 10 cores, unstriped and at 40 reads a second, p99 was 40 ms, and is now 19, 19 and 22 at a median of 10. The aim of 12 is
**missed**, but [the stalls of 25 ms are gone](packets.md#reads-on-loopback-that-took-25-to-40-ms).

## Caches and reading ahead

Masters have since been [measured with an emulator that keeps time](#with-an-emulator-that-keeps-time).

    RECORDS=550 MASTERS=4 LENGTH=30 SETTLE=10 LINKS=--mixed testing/lab/home-links.sh \
        masters beside-masters links paths other-paths turns short-runs tiles restart

60 nodes ran behind emulated mixed homes on one machine, which other work kept at a load of 40 to 300 on 32 cores. Each figure is **one short run** through a new
gateway, at about 10 reads a second, so a p99 is one of the five slowest reads or the very slowest. Up to 5% of the packets were over 10 ms late for masters, and up to 2% otherwise.
Every byte was checked, and no read in these runs failed. One further run of `restart` is left out: the machine ran out of memory, and
[65 of its reads failed](disk-cache.md#a-wrong-guess). Pages have 2 MiB, and the collection has 2,000 books of 100 pages, two folders down.

*Before* is the gateway of `d595b5b`, and *after* is that with `cb54c91`'s changes, on the same nodes. *Now* is `22fb929`, which also sends parity, with a narrower limit on all masters together.

| p50; p99, in ms | reads | before | after | now | aim |
|---|---|---|---|---|---|
| `links`: a page by its link | 245 | | 306; 699 (1) | 219; 785 | |
| `paths`: the same pages by their paths | 245 | 423; 1,018 | 328; 806 (1) | 228; 832 | 1.1 times a link's p99: met at 1.06, but see (1) |
| `other-paths`: without `--collection` | 245 | | 322; 1,072 | 213; 608 | |
| `links` on equal home links | 245 | | 206; 321 | | |
| `paths` on those | 245 | 269; 405 | 201; 327 | | met, at 1.02 |
| `turns`: the next page after 3 s, in runs of ten | 423 | 295; 793 | 4.8; 14 | 4.6; 14 | 10; 100: met |
| `tiles`: 64 KiB of an opened scan | 309 | 91; 225 | 85; 172 | 82; 163 | 90; 220: met |
| `restart`: read three times, then a kill and a crawl of twice the cache | 30 | 305; 648 | 5.1; 10.1 | 3.7; 9.9 | p99 of 10: on the line, and with the cache's files in memory |
| `masters`: 64 MiB, without a cache (2) | 6 to 16 | 4,737; 5,179 | 2,023; 2,839 | 1,920; 2,533 | p50 of 1,500: **missed** |
| `get` of the same, from its start: median (2) | 4 | 3,160 | 2,900 | 2,880 | **missed**, and no clear gain |
| `beside-masters`: pages, while 12 masters are read in 30 s | 309 | 412; 1,257 | 413; **2,128** | 314; 1,350 | |

1. In four runs each, p99 was 699, 726, 877 and 817 by link, and 806, 921, 835 and 844 by path. The medians differ by a factor of 1.09, and single pairs by 0.95 to 1.27.
2. *Before* ran on an earlier network of the same kind. On equal home links a master takes 1.1 s. [The journal](read-ahead.md#large-files) says what is left on mixed ones.

What these gains cost:

- **Bytes from volunteers,** over those that readers took: 11% more in runs of ten, and 23% in runs of two on average (`short-runs`, where under half of the turns were then read ahead).
  Those include the collection's folders, which are 17.5 MB for 200,000 files. Where nobody turns a page, 16 pages were fetched in vain, once.
- **Other readers' tails.** Masters that come faster queue more at the uplinks, as the last row shows. The narrower limit was the answer to that, but it was measured only together with parity.
- **The gateway's disk:** 130 bytes for each file in a folder, and a write of each first read until the cache is full. Pages that wait for their readers take up to half of the cache in memory.

`testing/lab/readers.sh` measures the same against a network on separate machines. The decisions are in [disk-cache.md](disk-cache.md) and [read-ahead.md](read-ahead.md).

## Behind routers, and without open connections

Both together have since [become faster](#with-an-emulator-that-keeps-time), and meet the aim on equal homes.

    lab routers --records 24 --reads 200 --rate 3 warm cold idle    # as root; also --no-routers, --mixed

28 nodes on one machine are behind emulated home links. Four in five are also behind real NAT, and one in seven can be reached only through the relay.
Reads are of 2 MiB, uncached, with every byte checked, and none failed. These are two runs of 200 reads at `22fb929`;
[the journal](routers.md) has the method and the limits.

| | p50 ms | p99 | aim of 600 |
|---|---|---|---|
| routers | 162, 162 | 340, 304 | met |
| the same on mixed homes | 191, 195 | 339, 386 | met |
| a gateway with a map but no open connection | 250, 247 | 545, 540 | met |
| both | 324, 320 | 620, 622 | **missed** |
| both, on mixed homes | 636, 608 | 1,371, 1,078 | **missed** |
| both, without punching holes first and asking relayed homes last | 1,315, 989 | 5,736, 3,041 | |

The rest is extrapolated from 28 and 140 nodes to 25,000.

**Relays at 2,000 reads a second** (34 Gbit/s). They carried 0.2% of the bytes, which would be 70 Mbit/s. In a large network more reads probe a
relayed home, with 16 KiB for a chunk at most, so plan for 0.5 Gbit/s. The keep-alives of eight gateways add 0.3 to 0.5 Gbit/s in, and as much out.
So plan for **1 Gbit/s each way over all relays**. An equal share for relayed homes would have been 4.8.

| keeping a connection open to every node | memory | packets a second | bytes a month, both ways | cores |
|---|---|---|---|---|
| a gateway | 4 GB | 50,000 | 22 TB (70 Mbit/s) | 4 |
| a home, for eight gateways | about 1 MB | 18 to 30 | 10 to 14 GB | not measured |

A gateway keeps a connection for five minutes after its last read. So from about 15 uncached reads a second it is connected to 95% of the
nodes anyway, and pays this. Only in quieter hours does it save anything, and only then are reads as slow as in the last four rows above.

## An old network

    ulimit -n 20000; unshare --net --map-root-user lab aged --readers 50    # 8 minutes, and 8 GB of memory

One section lives for five years by the real rules, with 19 elders and 2% of its nodes leaving each hour: 214,580 entries. It then splits into 512 sections
of 25,145 members, which live for a month. The last checkpoint is a day old. The real `get`, `gateway` and `audit` come with the first day's ticket, whose nodes have all gone.
They meet stand-ins for the members, each with a real transport behind a home link. This is one run at `48d22ba`, on 32 cores that were busy with other work.

| | aim | measured |
|---|---|---|
| a five-year-old ticket, no saved map: the first 2 MiB, from the start of `get` | 2 s and 1 MB of proofs | median 1.4 s and 0.19 MB; the worst of 50, 1.7 s and 0.35 MB |
| a new gateway, until it has the whole map | 20 s and 100 MB | 10 s and 49 MB, of which 32 are proofs; 17 s of processor |
| a node's history on disk | 25 MB, and no more than after one month | 22.0 MB after a month, and the same after one, two and five years |
| its start, after a crash | 3 s | under 0.1 s |
| a daily `audit` of all histories, with 60,844 new entries | 500 MB of memory and 10 minutes | 409 MB and 3.2 minutes; it fetches 574 MB |

What this leaves out:

- **Only 11 elders of each section answer**, and the holders of the records: 6,293 in all. None is dead, and the rest fail at once. An audit asks every member, so a real one
  makes four times the connections and takes longer. That was not measured.
- The reader's own link has no limit. The stable contact's delay is worked out, and there is no DNS.
- The node's folder is written by a real node's state machine, and is in memory, without chunks. Its journal is a sparse file, 36 MB long.
- Entries that nobody checks here have blank signatures of the same size.

Two earlier runs gave the same but for the slowest reader, with 6.9 and 16.7 s: the lab changed its routes under the stand-ins just as the first one came. Their gateways took
10 and 14 s. [The journal](checkpoints.md) has what the measurement changed.

## On loopback

    cargo build --release -p sectionstore -p sectionstore-lab
    loopback() { taskset -c 0-11 target/release/lab loopback --seconds 5 "$@"; }    # --binary PATH for another version
    TMPDIR=/dev/shm loopback reads frozen hot             # needs nginx
    loopback writes files
    TMPDIR=/dev/shm loopback ingest --ingest-rate 200     # needs 85 GB of memory

16 nodes, a gateway and the load generator share 12 cores of an otherwise idle virtual machine (AMD EPYC). Records are 2 MiB
and new in each run, the cache is off, no two readers ask for one record at once, and every byte is checked. The nodes'
folders are in memory where the commands say so. `0e7aeed` and `v0.1.0` took turns, three times each. Figures are medians with
the range, and [no run is left out](../docs/plots/loopback-versions.csv). Under faults a phase has only 70 to 200 requests, so its p99 is
one of the three slowest.

![Now and v0.1.0](../docs/plots/loopback-versions.svg)

| | `v0.1.0` | `0e7aeed` | aim |
|---|---|---|---|
| one reader, p99 ms | 11.4 (10.8–12.6) | **5.3** (4.9–5.9) | 15: met |
| 32 readers, MB/s | 915 (828–1,057) | **3,354** (3,308–3,818) | 2,000: met |
| their CPU seconds for each GiB, with the generator's | 10.7 (9.5–11.4) | **3.6** (3.2–3.7) | 4: met here, but see below |
| two elders frozen, p99 ms of 40 reads a second; none failed | 39 (17–41) | **7.1** (7.0–12) | 75: met |
| a hot cache, as a share of nginx's 11 to 12 GB/s (1) | 0.90 (0.89–0.93) | 0.92 (0.90–0.93) | 0.6: met |
| 10 writes a second, p99 ms: calm | 70 (55–78) | **25** (24–28) | |
| with one elder frozen | 73 (70–89) | **29** (25–34) | twice calm: met |
| with two killed (2) | 68; 9,227; 9,888 | **8,053; 8,533; 9,113** | |
| 200 MB/s offered for 60 s, in memory: acknowledged | 129 (113–134); the rest failed | **201** (201–202); none failed | 190: met in memory, **missed on disk** (3) |
| all seven copies exist, seconds after the last acknowledgment | 0.2 (0.1–0.3) | 1.1 (1.1–1.2) | |
| `put` of 10,000 files of 16 KiB, files a second | 1,365 (1,303–1,458) | 1,312 (1,288–1,350) | 1,000: met, but **no faster** |
| the same again with ten more, s | 4.1 (4.1–4.5) | **0.59** (0.58–0.61) | |

1. The generator takes about half of the CPU here, which draws the two together.
2. A chunk that has both among its five holders cannot get four receipts until they are removed, after about 8 s. Whether
   a run has many such chunks depends on the two addresses. In one run of `v0.1.0` a write was as slow although it began
   before the kill; we take it to have been under way then.
3. Measured earlier, on a machine of the same kind. Its disk takes 1.7 GB/s for the first 12 GB and 0.4 GB/s from then on, also from a plain program. Seven copies
   of 190 MB/s are 1.3 GB/s. So on it ingest starts at 250 to 300 MB/s and falls to about 50.

Machines differ. `cc8356c` once gave 32 readers 3,940 MB/s (3,350–4,124) at 3.0 CPU seconds, so the two took turns on a second
machine, six runs each in pairs. There `cc8356c` gave 3,092 (2,935–3,438) at 3.9 (3.6–4.2), and `0e7aeed` 3,061 (2,680–3,204) at
4.0 (3.9–4.5), which is **over the aim in three runs of six**. One reader's p99 was 6.1 ms (5.9–6.5) and 6.8 (6.1–7.4).
The host disturbed the last pair of `0e7aeed`.

Most of the gain was from [TCP between near machines](lanes.md), which home links never used. **It has since been removed,
so today's figures on loopback are lower than those here and in the next two sections.** That journal times each step against the one before; [ingest.md](ingest.md) does so for writes.

### Beside Garage and Kubo

    TMPDIR=/dev/shm loopback reads frozen ingest writes --once --records 600 --ingest-seconds 6 --timeout 15
    loopback ingest --ingest-seconds 18

For another store, add `--gateway URL --node-pids … --gateway-pids …` and its routes or `--s3`. The three took turns on one
machine, three times each, as 16 nodes and a gateway in a network namespace with only loopback. Each record is read once, as
Kubo's gateway keeps what it fetches; so 32 readers are done within two seconds. Sectionstore is `559c37c`, before its last
gains in reading. The first round was disturbed by the machine's host, and has most of the worst figures.
[All runs](../docs/plots/loopback-rivals.csv).

- **Garage 2.5.0:** five copies, LMDB, `data_fsync` and `metadata_fsync` on, no compression, presigned URLs. It acknowledges at three.
- **Kubo 0.42.0**, with `sync` on at the nodes, no DHT, the gateway peered with each node, and raw leaves of 1 MiB. **This run
  had no IPFS Cluster**, unlike [that on home links](#beside-kubo-with-ipfs-cluster). In its place a small proxy of ours adds each upload to five random nodes, and answers at four.
  It keeps no record and repairs nothing, so Kubo's writes here are no figure for IPFS Cluster, and probably flatter it.

![Beside Garage and Kubo](../docs/plots/loopback-rivals.svg)

| | Sectionstore, 7 copies | Garage, 5 | Kubo, 5 |
|---|---|---|---|
| one reader, p99 ms | **6.5** (6.1–7.4) | 116 (99–164) | 76 (74–79) |
| 32 readers, MB/s | **2,827** (2,018–2,985) | 842 (663–865) | 794 (775–869) |
| their CPU seconds for each GiB | **4.4** (4.1–5.1) | 11.7 (11.4–13.8) | 13.9 (13.2–14.5) |
| two nodes frozen: reads that failed or took over 15 s, of 621 | **0** | 561 | **0** |
| the same, p99 ms | **7.6** (7.5–21) | | 81 (80–82) |
| writes, p99 ms: calm | **20** (18–22) | 152 (134–167) | 49 (22–54) |
| one node frozen | **20** (20–26) | 154 (153–178) | 55 (26–55) |
| two killed | 20; 8,193; 9,014 | **162** (155–172) | 16 of 222 failed |
| 16 writers for 6 s in memory, MB/s | 452 (208–475) | 251 (150–253) | 432 (314–481) |
| for 18 s on the disk of note 3 | 125 (117–163) | 99 (87–104) | **170** (138–223) |
| the last 3 s of those | 46 (34–53) | 98 (92–100) | **167** (85–226) |

So reads are faster than both. Writes are slower than both once the disk is the limit, and slower than Garage's when two
holders of a chunk are dead. Garage also failed one calm read of 612. No store gave a wrong byte.

## Past a gateway's capacity

    testing/lab/overload.sh

16 nodes and a gateway have 4 cores, on which 32 readers get 1,963 MB/s (1,926–2,022). Then 3,000 records a second are asked for,
over three times that. These are the medians and ranges of three runs of `0e7aeed`, with `TMPDIR=/dev/shm`;
[the journal](overload.md) has earlier versions. The failures of favourites and those beside stalled readers have since been
[traced and mended](slow-readers.md).

| | |
|---|---|
| served meanwhile | 2,346 MB/s (2,282–2,365), as queued readers share fetches |
| refused with 503 | 62 to 63%, all within 16 ms |
| of 411 reads of two favourites from the same address meanwhile | **132 failed** (125–201) |
| in the 2 s afterwards, at 100 a second | no failure, p99 8.0 ms (6.8–8.6) |
| peak memory in the overload, with a cache of 128 MiB | 288 MiB (282–294) |
| the same with 2,000 readers who stall | 1,039 MiB (1,023–1,117); [the bound](../docs/http.md#memory-and-capacity) for the cache and responses is 1,152 |
| other reads from the stalled readers' address, in the next 4 s | **12% failed** in one run of three |
| favourites fetched again after a crawler has read 13 times the cache | none |

On a second machine `cc8356c` and `0e7aeed` took turns, three times each, without the stalled readers. **`0e7aeed` was slower in each
turn**, though the host disturbed its last. It always ran second. On a third machine it ran first, and the two were level.

| | `cc8356c` | `0e7aeed` |
|---|---|---|
| 32 readers, MB/s | 1,991; 1,492; 1,825 | 1,553; 1,436; 1,332 |
| served in the overload, MB/s | 2,189; 1,942; 2,011 | 1,750; 1,569; 1,657 |
| failed reads of favourites, of 411 | 138; 7; 27 | 0; 0; 4 |
| the third machine: 32 readers | 1,820; 1,954; 1,669; 1,162 | 1,630; 1,675; 1,683; 1,806 |
| served in the overload | 1,776; 2,210; 2,074; 1,741 | 1,867; 2,049; 2,148; 2,037 |
| failed reads of favourites | 61; 8; 41; 0 | 30; 137; 125; 131 |
