# New benchmarks, and what 0.5.0 does in them

The lab now measures people's reads beside a crawl, a gateway's capacity, the first view after a pause, and what a join or a death costs. These are the figures of 0.5.0 (`b6394a00`), before any work on them.
A crawl from 64 addresses fails two in three of people's reads, and a join or a death costs 14 to 16 MB and 1,300 handshakes.

The machine had 32 idle cores (AMD EPYC), and the lab was that of the commit that added these rows. Homes are mixed, every byte was checked, and no row was void. Times are in ms, and commas separate runs.
**These are one or two runs each.** They say where to look. A claim of a gain needs three runs in turn with the new build.

## People and crawls

    lab reads --mixed --nodes 200 --records 900 --small 4000 --rest 10 people,skew=0.9,cores=2,warm=8,rate=22,seconds=25,CRAWL

| CRAWL | people's misses, of 546 | their p50 | p99 | p99 before | p99 from 15 s after | the crawl's reads served a second |
|---|---|---|---|---|---|---|
| `crawl=200` | 45, 11 | 290, 269 | miss | 218, 243 | 197, 253 | 48, 27 |
| `crawl=200,addresses=64` | 355, 351 | miss | miss | 213, 243 | 200, 262 | 72, 77 |
| `crawl=3000,addresses=64,small` | 0, 0 | 135, 179 | 293, 519 | 211, 241 | 194, 264 | 2,990, 2,990 |
| `crawl=200,addresses=64,die=20` | 369, 345 | miss | miss | 222, 241 | 391, 422 | 69, 71 |

With people alone, at `rate=260,seconds=20`, none of 5,088 reads failed, and p99 was 705 and 959.

With allowances (`--nodes 200 --records 400 --build 'BINARY --monthly-traffic 300GB' people,skew=0.9,cores=4,rate=2,seconds=240,crawl=130,addresses=64`), 193 of people's 492 reads failed, and their median was 10.4 s.
The crawl was served 62 reads a second. From 15 s after its end, 3 of 25 still failed. The gateway hedged 19,127 times, for about 15,000 reads that it served.

## Reads

| homes and row | reads | p50 | p99 | also |
|---|---|---|---|---|
| 600, `faults,rate=48,seconds=73` | 3,430 | 144 | 236 | 14.1 processor seconds a GiB at the gateway, and 46 at the nodes |
| 600, `capacity,rate=48,cores=4,seconds=8` | 396 | 144 | 230 | 48 a second. At 60, p99 was 544. |
| 200, `capacity,rate=32,cores=2,seconds=8` | | | | 40 a second in one run. In the other, p99 was 528 at 32. |
| 600, `small,cores=2,seconds=5` | 128,111 | 2.4 | 4.9 | 25,600 cached files a second |
| 60, `calm,routers,seconds=15` | 188 | 158 | 350 | |
| 60, `first,routers,pause=600`: 40 thumbnails | 24 | 387 | 655 | |
| the same: one record | 24 | 214 | 1,035 | |

With 24 views, a p99 is the slowest one. The last three rows ran beside `lab events`, with the machine 6% busy.

## Joins and deaths

    lab events

There are 100 nodes with 43 elders. An idle node takes 0.21% of a core, and sends 892 bytes and 5.9 packets a second. It accepts 2.6 handshakes a minute.

| event | entries | MB | thousand packets | handshakes | the busiest node's KB | processor s until 3 s after the last entry | processor s in all |
|---|---|---|---|---|---|---|---|
| a join | 2 | 14.2 | 57 | 1,284 | 515 | 7.1 | 11.0 |
| an adult dies | 1 | 14.3 | 57 | 1,275 | 495 | 6.3 | 11.3 |
| an elder dies | 2 | 16.3 | 64 | 1,296 | 605 | 8.1 | 14.1 |
| ten join | 7 | 44.6 | 141 | 1,662 | 1,615 | 24.7 | 30.9 |
| ten adults die | 1 | 41.0 | 101 | 1,370 | 1,203 | 10.9 | 20.1 |
| ten elders die | 2 | 47.4 | 115 | 1,347 | 1,778 | 11.2 | 19.2 |

## What the first runs showed of the benchmarks

- **`rate=260` is no overload.** Readers of one record share a fetch, also without a cache. With a skew of 0.9 over 225 records, the gateway fetched half of what it served. For twice the capacity, use `skew=0` or a higher rate.
- **3,000 small files a second are within the capacity of two cores.** A crawl at three times that capacity needs a higher rate.
- **`capacity` follows the slowest homes as much as the processor.** At 60 reads a second the gateway used 1.6 of its four cores (calculated from 13.3 s a GiB). And a step of 8 s has so few reads that four slow ones decide it. Use longer steps.
- **The row with allowances does not show that they ran out.** The crawl took about 31 GB, which is half of what 200 homes may give readers in an hour (calculated). The misses may be mere overload, or the fastest homes' allowances. The run was on the tenth of a month, as the lab sets no date.

Not built: idle connections by the thousand, gateways that divide the sections, and the rows for writes.
