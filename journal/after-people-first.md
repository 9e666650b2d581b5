# Reads after the gate for people, beside 0.5.0

Beside a crawl from 64 addresses, 0.5.0 failed 63 to 85% of people's reads, and the new build failed none. Their p99 was still over twice the calm one. The main job's p99 has not measurably changed.
**The new build has only two sound runs, and not the three that a claim of a gain needs.** The host disturbed the third.

*Old* is 0.5.0 (`b6394a00`). *New* is `6a2fb1f1`, which has [the gate](people-first.md), [the reserve](reserve.md), [quiet connections](quiet-connections.md) and [cheaper cached reads](cached-reads.md).
They took turns, old first, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. The lab of `6a2fb1f1` drove both release builds. Each run had new data and one new network for all its rows.
Every byte was checked, and no row that ended had a wrong answer. No run is left out. Times are in ms.

    ulimit -n $(ulimit -Hn)
    timeout -s KILL 355 lab --binary BUILD reads --mixed --nodes 200 --records 900 --small 4000 --rest 10 \
        faults,rate=48,seconds=60 \
        people,rate=22,skew=0.9,cores=2,warm=8,seconds=40,crawl=200,addresses=64 \
        small,cores=2,seconds=5 first,gateways=24,pause=45

| in their order | old 1 | new 1 | old 2 | new 2 | old 3 | new 3 |
|---|---|---|---|---|---|---|
| seconds | 346 | 331 | 342 | **cut off** | **cut off** | 340 |
| of which to set up | 71 | 55 | 62 | 190 | 97 | 65 |
| seconds that the cores together waited for the host | 148 | 49 | 131 | **3,136** | **599** | 58 |

The limit of 355 s ended new 2 in its second row, and old 3 in its last. Old 3 is not void by the lab's rule, but its gateway took about twice the processor time of old 1 and 2, so it flatters the new build.

## The main job: 2,815 reads under faults

| run | misses | p50 | p99 | slowest | gateway's processor s a GiB | nodes' | hedges | % of packets late |
|---|---|---|---|---|---|---|---|---|
| old 1 | 0 | 155 | 291 | 391 | 13.4 | 41.1 | 264 | 0.00 |
| old 2 | 0 | 150 | 344 | 477 | 12.0 | 37.6 | 192 | 0.00 |
| old 3 | 0 | 164 | 457 | 808 | 22.1 | 42.6 | 607 | 0.47 |
| new 1 | 0 | 156 | 313 | 437 | 11.4 | 37.7 | 220 | 0.00 |
| new 2, **void** | 0 | 183 | 416 | 715 | 22.5 | 49.1 | 586 | 1.65 |
| new 3 | 0 | 145 | 285 | 423 | 10.2 | 32.9 | 183 | 0.00 |

## People beside a crawl

People made 875 reads during the crawl, and 337, 289 and 337 in the three spans of 15 s around it. None failed in those spans.

| run | people's misses | p50 | p99 | p99 before | in the 15 s after | in the next 15 s | the crawl gets a second | their p99 | p99 of its misses |
|---|---|---|---|---|---|---|---|---|---|
| old 1 | 619 | miss | miss | 243 | 213 | 209 | 66 | 7,027 | 9.9 |
| old 2 | 554 | miss | miss | 218 | 217 | 218 | 75 | 4,649 | 8.5 |
| old 3 | 748 | miss | miss | 223 | 272 | 214 | 33 | 9,426 | 14.9 |
| new 1 | 0 | 146 | 537 | 238 | 281 | 211 | 81 | 2,320 | 8.0 |
| new 3 | 0 | 141 | 613 | 216 | 307 | 214 | 103 | 1,916 | 8.7 |

Both builds were offered 200 records a second. That is about three times what the crawl got of the old one, but only 1.9 and 2.5 times what it got of the new.

## Cached files, and first views

No read failed. A first view came after 45 s of idleness, without routers. Each run has 12 views of each kind.

| run | cached files of 16 KiB a second, on two cores | their p99 | 40 thumbnails: p50 | slowest | one record: p50 | slowest |
|---|---|---|---|---|---|---|
| old 1 | 32,339 | 4.2 | 139 | 259 | 199 | 261 |
| old 2 (first views **void**: 7.6% late) | 32,100 | 4.2 | 246 | 336 | 264 | 559 |
| old 3 | 16,986 | 7.3 | | | | |
| new 1 | 39,149 | 4.0 | 250 | 642 | 226 | 302 |
| new 3 | 52,201 | 3.0 | 188 | 334 | 210 | 487 |

**Both sound runs of the new build have slower first views than the one sound run of the old.** That is too few to tell, and it was not traced.

## The aims

| aim | result |
|---|---|
| No person's read fails beside a crawl of records from 64 addresses | **Met** in both runs, though the crawl was under three times the new build's capacity. |
| Their p99 is at most twice the calm one | **Missed:** 2.3 and 2.8 times. [Earlier runs](people-first.md#on-32-cores) had their slowest reads at the crawl's start. These were not traced. |
| p99 is back within 15 s of the crawl's end | **Met,** as it is by 0.5.0. Within those 15 s it was higher than 0.5.0's. |
| The gateway takes at most half the processor time a GiB | **Missed:** 10.2 and 11.4 s, against 12.0 and 13.4 in the undisturbed runs. No profile was taken. |
| The main job's p99 is no worse | **Met,** as far as two runs show: 285 and 313, against 291 and 344. |
| 66,000 cached files a second on two cores | **Missed:** 39,000 and 52,000. |
| After ten idle minutes, 40 thumbnails behind routers take under 1 s, and a record 1.15 times the warm p99 | **Not measured.** The pause was too short for either build to close a connection. |

Also not measured here: a crawl at one address, of small files, on allowances or while nodes die; people alone past the capacity; mirrors and ZIPs; the capacity of four cores; idle connections; and gateways that divide the sections.
