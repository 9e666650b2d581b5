# Figures that the manual showed until 0.6.0

These are of earlier commits, so the manual no longer has them. [docs/performance.md](../docs/performance.md) describes the homes and the machine.
Times are in ms, and commas separate runs. A run marked † is void, as the emulator delivered over 1% of its packets late.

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
