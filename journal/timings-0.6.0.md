# The timings for the release of 0.6.0

The main job is as fast as with 0.5.0: neither slower, as earlier runs had hinted, nor faster. The gateway's processor time for it has not fallen, so that aim is **missed.**
Beside a crawl no person's read failed, where 0.5.0 failed three in four. Their p99 **missed** its aim, once with 4 to 5 s.

All are release builds, which took turns on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. The new build's lab drove them, and each run had a new network and new data.
No byte was wrong, and every run is here, in its order. Times are in ms. [The lab's page](../testing/lab/README.md#the-table-of-reads) explains the columns. *Waited* is the seconds that all cores together waited for the host.
The release's code still changed meanwhile, so each section names its commit.

## Beside 0.5.0, at 600 homes

*Old* is `b6394a00`, and *new* is `0f567b39`. Traffic was even, and the nodes kept off the gateway's cores. No read failed, and no row was void.

    ulimit -n $(ulimit -Hn)
    lab --binary BUILD reads --mixed --nodes 600 --records 250 --small 50 --rest 10 \
        faults,rate=48,seconds=73,warm=8,cores=8 calm,rate=48,seconds=40,warm=8,cores=8 small,cores=2,seconds=5

| | old 1 | new 1 | old 2 | new 2 | old 3 | new 3 |
|---|---|---|---|---|---|---|
| **faults,** 3,430 reads: p50 | 140 | 136 | 141 | 146 | 143 | 141 |
| p95 | 199 | 203 | 211 | 205 | 224 | 200 |
| p99 | 236 | 250 | 256 | 253 | 277 | 237 |
| the slowest | 331 | 372 | 365 | 370 | 457 | 420 |
| reads over 250 ms | 20 | 34 | 43 | 39 | 102 | 25 |
| `gw` | 12.5 | 12.5 | 13.3 | 14.0 | 13.7 | 12.5 |
| `nodes` | 19.5 | 28.8 | 17.8 | 34.0 | 20.6 | 29.1 |
| hedges | 87 | 111 | 125 | 110 | 119 | 96 |
| `five_holders_s` | 0.9 | 1.1 | 1.1 | 1.1 | 1.2 | 1.0 |
| **calm,** 1,892 reads: p50 | 139 | 136 | 140 | 145 | 143 | 141 |
| p95 | 204 | 200 | 206 | 208 | 218 | 197 |
| p99 | 239 | 247 | 259 | 245 | 268 | 244 |
| the slowest | 400 | 339 | 353 | 297 | 438 | 398 |
| reads over 250 ms | 11 | 17 | 23 | 15 | 47 | 16 |
| `gw` | 12.4 | 12.1 | 12.5 | 13.3 | 13.2 | 12.6 |
| `nodes` | 5.8 | 18.1 | -0.1 | 22.5 | 1.8 | 20.3 |
| **cached files** a second | 23,826 | 44,135 | 25,123 | 42,307 | 27,035 | 43,344 |
| their p99 | 6.1 | 3.8 | 5.5 | 4.1 | 5.4 | 3.6 |
| an idle node after the saves: % of a core | 0.65 | 0.33 | 0.69 | 0.32 | 0.69 | 0.33 |
| processor s of the whole run | 3,069 | 2,290 | 2,849 | 2,459 | 3,018 | 2,356 |
| waited | 14 | 4 | 20 | 20 | 10 | 13 |

- **The higher calm p99 of [the runs beside writes](writes-beside-0.5.0.md) did not come back.** Each of the new build's p99s lies within the old one's range, in both rows. These runs had twice the reads, but 600 homes and not 200. Under faults, the p99.9 of all 10,290 reads is 325 against 331.
- **`nodes` flatters 0.5.0.** The lab subtracts what it took for idling, and took twice as much for the old build, whose calm figure even fell below zero. With idling added back, by arithmetic, the nodes under faults took 62, 63 and 66 s a GiB before, and 50, 55 and 51 now.
- No profile of the gateway was taken.

## Beside Kubo and the first complete version, at 100 homes

*New* is `d3c37281`, and *first* is `b347ac04`, which keeps seven copies. Kubo 0.40.1 is conda-forge's build, and Cluster 1.1.6 came from `go install`. They had [the same settings as before](release-timings.md#making-it-fair-to-kubo).

    taskset -c CORES testing/lab/beside.py STORE --nodes 100 --records 500

Each store had 16 cores. To save time, Kubo and the first version ran at once. Then the new build ran on Kubo's cores, with the row `titles` on the others. Each row has 500 reads, at 12 a second. `late` is of the whole run, with its start.

                warm-up     calm                     churn
    run store    p50  p99   failed  p50  p99   max   failed  p50  p99   max    gw   MB  late       waited
    1   Kubo    1981 4126        0 2030 4332  4778        2 1982 4527  miss    92 3619  0.04            2
    1   first    559 3336        0  533 2062  2894        0  514 2255  3857    32 2849  0.00
    1   new      142  395        0  141  213   232        0  146  298   334    15 2946  1.78 VOID       2
    2   Kubo    2028 5506        2 2013 4552  miss        1 2021 4358  miss   100 3606  0.05           15
    2   first    537 2577        0  507 2472  3666        0  509 2794  4208    34 2874  0.00
    2   new      156  373        0  151  289   355        0  159  381   535    15 2945  0.66            2
    3   Kubo    2125 4758        3 2090 4893  miss        6 2080 miss  miss   103 3609  0.34          415
    3   first    561 2424        0  542 2239  3405        0  567 2591  3401    32 2879  2.06 VOID
    3   new      145  451        0  134  330   472        0  146  420   495    20 2944  0.10          231

- **So two pairs with Kubo are valid, and one with the first version,** where three were wanted. The void runs agree with the others. The host disturbed the third round.
- The script does not say when packets were late. In `lab reads`, five of the new build's six networks in these two sections had 1,400 to 387,000 late packets in their first 10 s behind the links, and none in the next 10. That may be what voided the first run. It was not traced.
- Kubo's failures were not traced. None was in a warm-up, so emptying its cache may have a part in them.

## Titles, at 200 homes

This is `d3c37281` on 16 cores, with five views in each run. 0.5.0 has no such pages. Each cell has the median and the slowest.

    lab reads --mixed --nodes 200 --records 20 --small 400 --rest 10 titles

| | 1 | 2 | 3 | the slowest once cached |
|---|---|---|---|---|
| 200 titles | 323; 327 | 327; 403 | 312; 335 | 7 |
| a volume of 2,000 sheets | 441; 508 | 393; 408 | 421; 426 | 3 |
| a first sheet | 708; 747 | 682; 702 | 687; 757 | 2 |

## People beside a crawl, at 200 homes

*Old* is `b6394a00`, and *new* is `03d95e65`. The gate changed once more afterwards (`c3ac3466`), and that was not timed. These rows had 20 cores, while the runs of the next section had the other 12.
The cores waited 1,093, 645 and 577 s for the host in the three pairs, so **these are figures of a disturbed machine.** † marks a void row.

    P=people,rate=22,skew=0.9,cores=2,warm=5,seconds=20,crawl=300
    taskset -c 0-19 lab --binary BUILD reads --mixed --nodes 200 --records 900 --small 900 --rest 5 \
        $P,addresses=64 $P $P,addresses=64,die=20

People made 453 reads during each crawl, and 337, 310 and 313 in the three spans of 15 s around it. None failed in those spans.

| | old 1 | new 1 | old 2 | new 2 | old 3 | new 3 |
|---|---|---|---|---|---|---|
| **64 addresses:** people's misses | 334 | 0 | 362 | 0 | 352 | 0 |
| p50 | miss | 161 | miss | 151 | miss | 142 |
| p99 | miss | 675 | miss | 785 | miss | **4,281** |
| p99 before | 211 | 260 | 240 | 257 | 238 | 285 |
| in the 15 s after | 196 | 226 | 197 | 252 | 224 | 3,199 |
| in the next 15 s | 288 | 215 | 190 | 206 | 210 | 276 |
| the crawl gets a second | 76 | 81 | 66 | 75 | 64 | 55 |
| **one address:** people's misses | 11 | 0† | 0 | 0 | 58† | 0 |
| p50 | 246 | 181 | 251 | 153 | 274 | 143 |
| p99 | miss | 784 | 902 | 445 | miss | **4,613** |
| p99 before | 213 | 278 | 202 | 217 | 211 | 273 |
| in the 15 s after | 262 | 260 | 328 | 261 | 750 | 2,677 |
| in the next 15 s | 299 | 207 | 188 | 218 | 205 | 273 |
| the crawl gets a second | 38 | 28 | 34 | 75 | 19 | 61 |
| **64, and a fifth of the nodes die:** people's misses | 344 | 0† | 360 | 0 | 362 | 0 |
| p50 | miss | 175 | miss | 165 | miss | 137 |
| p99 | miss | 913 | miss | 1,603 | miss | **5,457** |
| p99 before | 219 | 223 | 207 | 221 | 217 | 274 |
| in the 15 s after | 334 | 341 | 334 | 2,123 | 393 | 1,851 |
| in the next 15 s | 388 | 383 | 332 | 337 | 328 | 409 |
| the crawl gets a second | 70 | 49 | 53 | 75 | 58 | 46 |

- No person's read failed with the new build. **The aim of at most twice the calm p99 is missed in all nine rows.**
- **The third new network took 4 to 5 s in all three rows,** each with a gateway of its own, and no row was void. That points at the network's draw, perhaps at [a few full uplinks](bugs/a-crawl-fills-a-few-uplinks.md). It was not traced.
- **Before the crawl, the new build's p99 was higher in all nine pairs,** by 4 to 65 ms, and its slowest read took 439 to 635 ms, against 239 to 358 in seven of the old rows. That p99 is the fourth slowest read, at a gateway on two cores that had been warmed for only 5 s. It was not traced.

## What failed to give figures

The same builds ran these beside the crawls, each line on six cores.

    lab events join adult; lab events join=10 adult=10     # both at once
    lab reads --mixed --nodes 100 --records 24 --rest 5 first,gateways=32,pause=520     # both builds at once

- **The figures of `lab events` were lost, by our mistake.** All twelve runs reached their last event, and ended within their limits with no error. But the script that printed them left out the key `figures`, and the machine was gone when we saw that.
- **First views have no figure of 0.5.0,** as we gave them too little time and too few cores. Our limit of 675 s cut off two of its runs and one of the new build's. In its third, a gateway answered 503 during the warm-up.

| the new build, 16 views each: the median and the slowest | run 1 | run 3 |
|---|---|---|
| 40 thumbnails | 252; 287 | 221; 405 |
| one record | 225; 484 | 351; 525 |

Earlier, [0.5.0 took 145 for the thumbnails, and the unmended build 283](small-gains.md#first-views-after-ten-idle-minutes). So these runs do not show that [the mend](dark-homes-and-first-measures.md) has closed the gap.

## Not run

Crawls of small files or on allowances, people alone past the capacity, mirrors and ZIPs, the capacity of four cores, routers, and further runs of the writes.

## The final code

`aef2f20b` has the release's last change, [replies before timers](bugs/a-gateway-stops-for-minutes.md). It took turns with 0.5.0, and no read failed.

    lab --binary BUILD reads --mixed --nodes 200 --records 500 --small 4 --rest 5 faults,rate=48,seconds=45,warm=6

| 2,134 reads in each run | `aef2f20b` | 0.5.0 |
|---|---|---|
| p50 | 160, 146, 157 | 156, 148, 148 |
| p99 | 317, 342, 358 | 334, 345, 410 |
| the slowest | 454, 536, 594 | 482, 500, 749 |
| the gateway's processor s a GiB | 13.8, 12.6, 13.2 | 14.2, 12.1, 13.0 |
| s that the cores waited for the host | 194, 3, 7 | 55, 3, 12 |

No row was void, and the ranges overlap. The new build's first run met the time limit just after it had printed its row.
