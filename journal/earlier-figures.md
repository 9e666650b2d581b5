# Figures that the manual showed until 0.6.0

These are of earlier commits, so the manual no longer has them. [docs/performance.md](../docs/performance.md) describes the homes and the machine.
Times are in ms, and commas separate runs. A run marked † is void, as the emulator delivered over 1% of its packets late.

## 0.4.0 beside Kubo with IPFS Cluster

0.4.0 is `4d170276`. [release-timings.md](release-timings.md) has every run of this section and the next.

testing/lab/beside.py target/release/sectionstore --records 500
    testing/lab/beside.py kubo --records 500

Both keep eleven copies in 200 homes. Each run has 500 reads. Under churn, five nodes are killed and five frozen within 42 s.

| | 0.4.0 | Kubo 0.40.1 with Cluster 1.1.6 |
|---|---|---|
| calm: p50 | 132†, 143, 134† | 2,111, 2,025, 2,097 |
| p99 | 210†, 241, 252† | 4,906, 5,055, failed |
| failed reads | 0, 0, 0 | 3, 3, 6 |
| churn: p50 | 135†, 147, 140† | 2,114, 2,040, 2,086 |
| p99 | 234†, 254, 278† | failed in all three |
| failed reads | 0, 0, 0 | 16, 6, 17 |

The aim, a p99 of half any peer's, is **met** against Kubo. No other peer ran behind homes.
Kubo had [the settings that gave its best p99](release-timings.md#making-it-fair-to-kubo). Its failures were not traced, and may come of those settings. Writes and repeated reads were not compared.

## 0.4.0 among many homes

lab --binary BINARY reads --mixed --records 200 ROW

There are 600 homes. With `faults`, each minute two nodes are killed, two frozen and two added.

| ROW | | 0.4.0 | 0.3.0 | aim |
|---|---|---|---|---|
| `faults,seconds=50` | p50 | 145, 138, 141 | 144, 144, 151 | 140: **missed** |
| | p99 | 257, 236, 228 | 329, 335, 284 | 260: met |
| | the slowest of 1,863 | 408 | 614 | p99.9 of 450: too few reads |
| `new` | p99 | 413, 369, 379 | 491, 537, 543 | 600: met |
| | s until ready | 6.2, 6.4, 6.5 | 3.9, 4.2, 4.2 | 10: met |
| `faults,rate=48,seconds=73` (`c7f884ec`, 250 records) | p50 | 135, 137, 141 | 141, 149, 144 | 150: met |
| | p99 | 239, 243, 245 | 227, 271, 264 | 350: met |
| | p99.9 of all 10,290 | 310 | 358 | |
| | the gateway's processor s a GiB | 15.0, 13.6, 13.4 | 19.2, 21.7, 19.7 | 10: **missed** |
| | the nodes', beyond idling | 45, 40, 38 | 52, 58, 57 | 20: **missed** |

## Repair with 2 GB on each node

Each of 250 nodes had a virtual machine, with an uplink of 20 Mbit/s, and 30 were lost within a minute (`65fb469`, [one run of `lab fleet`](lab.md#repair-at-full-size)).
Every chunk had five holders 8 s after the last loss, and reads had a p99 of 453.
That is only the time to remove the last dead node, as every new holder had been a spare. New spares were still being filled, at about 1 MB/s a node, when the run ended.

## Relays

For 25,000 nodes, eight gateways and 2,000 reads a second, all relays together carry 1 Gbit/s each way. That is extrapolated from `lab routers warm idle`, with 28 and 140 nodes.

## Beside the first complete version

    testing/lab/beside.py BINARY --nodes 100

| | 0.4.0 | `b347ac04`, with seven copies |
|---|---|---|
| calm: p50 | 143†, 145, 135 | 516, 573†, 633 |
| p99 | 259†, 256, 232 | 2,698, 2,817†, 2,960 |
| churn: p99 | 825†, 364, 380 | 2,878, 4,595†, 3,160 |

## Figures of earlier commits

These were not measured again for the release.
[journal/before-the-release.md](before-the-release.md) has their hardware and steps, and [journal/abroad.md](abroad.md#measured-on-real-processes) those of the blackouts.

| | command or ROW | measured | aim |
|---|---|---|---|
| a gateway's capacity | `calm,rate=300,cores=8,seconds=8,warm=13` | 90%, 91% served; the rest got 503 | all: **missed** |
| 55% of 600 homes dark | `blackout,dark=55,seconds=50,after=90` | p99 677, and 888 as they return | 800: **missed** |
| 80% of 100 dark | `blackout,dark=80` | p99 1,800, and 8,485 as they return, on saturated cores | 1,500: **missed** |
| a survivor's repair in 18 hours with 55% dark, at 250 TB | `sim blackout --chunk-mib 1024 --seeds 4` | 15 GB, simulated | 12: **missed** |
| a page by its path | `readers.sh paths` | p99 296, against 250 by link | 1.1 times: **missed** |
| the next page after 3 s | `readers.sh turns` | p99 17, for 11 to 23% more bytes | 100: met |
| 64 KiB of an opened scan | `readers.sh tiles` | p99 125 | 220: met |
| a master of 64 MiB | `readers.sh masters` | p50 1,104, and 2,590 by `get` | 1,500: **missed** by `get` |
| `put --via` over 100 Mbit/s | `KB=100000 put-via.sh via` | 11.1 MB/s | 10: met |
| one gateway writes to 600 homes | `publish,way=via,rate=2` | 12 to 14 MB/s† | 50: **missed** |
| reads beside 2 TB of writes a day | `publish,way=via,pace=23,rate=24,seconds=35` | **4% fail**†; among 100 homes none, and p99 is 386 against 242 | 1.25 times: **missed** |
| a killed adult is removed | `lab removal` | 9 to 12 s | 20: met |
| an idle node with 21,500 chunks | `lab idle` | 31 MiB; 0.22% of a core | 30; 0.2: **missed** |
| the first read with a five-year-old ticket | `lab aged --readers 50` | at worst 1.7 s | 2: met |

## Cached reads

These had `--nodes 12`.

| ROW | | 0.4.0 | 0.3.0 | aim |
|---|---|---|---|---|
| `small,cores=2,seconds=5` | cached 16 KiB a second | 32,600, 29,400, 36,600 | 32,500, 26,200, 37,800 | 80,000: **missed** |
| `crawler,cores=2,warm=3,seconds=8` | a cached record's p99 | 10, 17, 10 | 1,045, 1,057, 1,029 | 100: met |

## 25,000 processes

`d0bf1d9`, from before this release, ran on 85 hosts, with 19 elders in each of about 400 sections. For 15 minutes a node died and one joined each second, and once a fifth were cut off for 57 s.
Eight gateways with caches served 2,000 reads a second. Records were 16 KiB, and connections had 60 ms but no loss or limit. [The journal](full-size.md#the-run) has the command.

| | |
|---|---|
| the verdict | No violation in 58,000 entries and 140,000 writes. No healthy node was removed. |
| timed reads | 2,130,081, and none failed |
| their p99 | 169 ms calm, at most 193 under churn, 328 in the cut and 234 after it |
| sections without a quorum | two, for up to 49 s of the cut |
| an adult; an elder | 0.34% of a core and 8.2 MiB; 0.56% and 10.8 MiB |

## More from 5,600 homes

This is the run of `4d170276` in [thousands-of-homes.md](thousands-of-homes.md#the-figures).

- **250 reads a second through one gateway are not shown.** Its machine took in about 300 MB/s, or 140 reads, and 13% of all packets were late. The gateway itself used 2.6 cores. From 48 reads a second on, it took 9 to 12 processor seconds for a GiB in calm phases.
- **Of five gateways, one caused all the failures and the slow tail under churn.** Its machine was short of processor time. Under churn the other four had a p99 of 322 to 451 ms. After the loss they failed no read, with a p99 of 474 to 515.
- **In the blackout the library twice failed to read one saved chunk.** No timed read failed. Two fifths of the nodes were abroad.

| from the same run | |
|---|---|
| sections that lost their quorum in the sudden loss | 0 of 64. All 560 dead were removed within 23 s. |
| promise 5 | Held at both censuses, 150 s after the loss and the return. 30 s after the loss, 13 chunks were short of a holder. |
| newcomers under churn | All 90 were adults within 20 s of its end. |
| reads by name, through the blackout and the return | 1,146, and none failed. p99 was 1.7 s, and 4.0 s at a gateway that started in the dark. |
| writes begun after the return | None failed. p99 was 13 s in the first minute. |
| uploads through one gateway, 64 of 2 MiB at a time | 100 MB/s, and none failed. Void: its machine was nearly full. |

## Kubo's settings

Kubo had TCP BBR, no DHT, a connection from its gateway to every node, and blocks of 64 KiB. Those gave the best p99 in trials among 50 homes: 3,507. Blocks of 256 KiB gave the best p50: 1,087.

## Idle gateways and routers

The command is `lab --binary BINARY reads --mixed --records 200 ROW`.
The next rows had `--nodes 60` on six shared cores.

| ROW | | 0.4.0 | 0.3.0 | aim |
|---|---|---|---|---|
| `idle,pause=310,seconds=20` | p50 | 211, 202 | 197, 172, 173 | 220: met |
| | p99 | 572, 722 | 621, 492, 402 | 400: **missed** |
| `calm,routers,seconds=30` | p99 | 295, 488, 354 | 587, 456, 358 | |
| `restarted,routers,times=2` | p99 | 285, 575, 331 | 723 | 550: **missed once** |

## Further figures of 0.6.0, from busy machines

The manual has no room for these. Mirrors shared three cores with five or six nodes on loopback. The first row is of a release build, and the others of the `edit` profile.

| `get --mirror` | |
|---|---|
| a first run, 2,010 versions of one small change each | 2.7 s |
| the index of a million files | 180 MB |
| one of those files changed or withdrawn | 1.4 to 1.6 s, as `SHA256SUMS` is written again |
| one folder withdrawn | 3.9 s, as the newest version is listed again |

A second `prepare` took 0.03 processor seconds for 12 large TIFFs or 8 JPEG 2000s of 12 million pixels, and 0.25 for 400 small TIFFs.
