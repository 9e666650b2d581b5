# The first outside check of 0.6.0's promises

No run read a wrong byte, lost a saved chunk, forked a history, answered from stale authority, lifted a takedown or crashed. Three starved runs broke promises of availability and time.
The check ran on d138b631, and on 45f33977, which has the new write paths. **It covers no later commit.** The product was not changed.

## The runs

The programs were release builds without LTO, on four and then ten cores that builds and tests shared. "load" is that of the machine's 32 cores.
"wait" is the seconds for which the nodes' threads waited for a core, for each second that they ran, by the kernel's `schedstat`. It was sampled only from the 30th minute on.

| run | seed | commit | nodes | seconds | faults | writes | reads | load | wait | verdict |
|---|---|---|---|---|---|---|---|---|---|---|
| smoke | 80001 | d138b631 | 39 | 106 | 66 | 410 | 2425 | 118 |  | passed |
| liars | 80001 | d138b631 | 54 | 317 | 206 | 1317 | 8356 | 118 |  | passed |
| purge-undone | 80001 | d138b631 | 20 | 176 | 43 | 347 | 1544 | 116 |  | passed |
| old-elders | 80001 | d138b631 | 36 | 261 | 139 | 133 | 182 | 113 |  | passed |
| upgrade-staff | 80001 | d138b631 | 38 | 272 | 94 | 506 | 3201 | 125 |  | passed |
| power | 80001 | d138b631 | 24 | 177 | 119 | 1333 | 4095 | 132 |  | passed |
| snapshot-seven | 80001 | d138b631 | 30 | 147 | 45 | 103 | 105 | 134 |  | passed |
| crowded | 80001 | d138b631 | 12 | 205 | 21 | 833 | 978 | 109 |  | passed |
| small-power | 80001 | d138b631 | 16 | 246 | 130 | 961 | 3432 | 102 |  | passed |
| s3-flood | 80001 | d138b631 | 16 | 161 | 24 | 920 | 1948 | 93 |  | passed |
| small-storm | 80001 | d138b631 | 31 | 199 | 81 | 516 | 2349 | 83 |  | passed |
| corrected | 80001 | d138b631 | 24 | 127 | 61 | 208 | 717 | 76 |  | passed |
| quorum | 80001 | d138b631 | 53 | 447 | 128 | 1733 | 11801 | 262 |  | passed |
| small-power | 80002 | 45f33977 | 16 | 214 | 130 | 908 | 2878 | 248 |  | passed |
| upgrade-staff | 80002 | 45f33977 | 39 | 770 | 96 | 566 | 3425 | 348 | 69 | **broke D118** |
| s3-flood | 80002 | 45f33977 | 16 | 331 | 24 | 521 | 1882 | 309 |  | passed |
| s3 | 80002 | 45f33977 | 30 | 824 | 72 | 737 | 4083 | 372 | 64 | **broke D1, D6, D142, D40, D5, D2, D149** |
| default-split | 80002 | 45f33977 | 168 | 870 | 354 | 1297 | 6870 | 390 | 53 | **broke D2, D4, D10, D1, D6, B14, D5, D40, D149** |
| lone-writer | 80002 | 45f33977 | 12 | 190 | 90 | 77 | 76 | 354 | 6 | passed |
| small-storm | 80002 | 45f33977 | 24 | 407 | 56 | 404 | 2176 | 413 | 62 | passed |
| quorum | 80003 | 45f33977 | 53 | 493 | 128 | 1842 | 13007 | 413 | 11 | passed |
| no-room | 80003 | 45f33977 | 18 | 307 | 23 | 320 | 1286 | 382 | 5 | passed |
| liars | 80003 | 45f33977 | 50 | 307 | 158 | 1311 | 8291 | 379 | 10 | passed |
| early-split | 80003 | 45f33977 | 105 | 236 | 311 | 579 | 2937 | 364 | 13 | passed |
| upgrade-staff | 80002 | 45f33977 | 36 | 267 | 94 | 598 | 3761 | 234 | 11 | passed |
| s3 | 80002 | 45f33977 | 30 | 223 | 79 | 451 | 2702 | 235 | 6 | passed |
| power | 80003 | 45f33977 | 24 | 152 | 119 | 1443 | 4023 | 260 | 10 | passed |
| corrected | 80003 | 45f33977 | 24 | 204 | 56 | 367 | 1152 | 236 | 6 | passed |
| default-split | 80003 | 45f33977 | 165 | 314 | 336 | 708 | 3519 | 252 | 19 | passed |
| images | 80003 | 45f33977 | 30 | 245 | 110 | 774 | 5115 | 211 | 7 | passed |
| full | 80003 | 45f33977 | 36 | 327 | 59 | 737 | 2133 | 153 | 7 | passed |
| audit | 80003 | 45f33977 | 24 | 655 | 60 | 6452 | 8065 | 153 | 6 | passed |
| via | 80003 | 45f33977 | 38 | 197 | 90 | 345 | 2146 | 175 | 5 | passed |
| purge-undone | 80003 | 45f33977 | 20 | 156 | 41 | 318 | 1334 | 182 | 4 | passed |
| small-storm | 80003 | 45f33977 | 31 | 217 | 74 | 558 | 2866 | 123 | 3 | passed |
| unseated | 80003 | 45f33977 | 26 | 146 | 37 | 524 | 1371 | 123 | 5 | passed |
| old-elders | 80003 | 45f33977 | 36 | 201 | 139 | 133 | 311 | 105 | 4 | passed |
| crowded | 80003 | 45f33977 | 12 | 191 | 19 | 877 | 1023 | 112 | 3 | passed |

`early-split` was `default-split` with `--split-at 44`. That seats 28 elders and not 43, so it was not kept. `corrected` got a gentler first phase after its first run, in which only 21 writes had got through.

## What broke

The first runs on 45f33977 shared one session, and so one share of the kernel's time, beside several builds. In four of them the nodes waited over 50 s for each second that they ran, and three of those broke promises.
Each of the three was run once more in a session of its own, and passed, two of them at the same seed. That supports starvation as the cause, and does not prove it. The failures stand.

- **D118 in `upgrade-staff`.** One of 2,224 reads got 503: no quorum confirmed the name in time. It was a read by name at an upgraded gateway.
- **D1 in `s3` and `default-split`.** 15 and 48 nodes were no adults after 200 s of calm, while writes went on. That fits the open bug of [newcomers whom writes outrun](../bugs/newcomers-hold-each-other-up.md). We did not trace it further.
- **B14, D2, D4, D5, D10 and D149 there** were 503s in the calm. B14's were five S3 calls that found no quorum in time. The last census had every chunk, and the last audit passed.
- **D40** was one read of 25 s, and three uploads that got their 503 after 65 or 66 s.
- **D142** was two multipart uploads that got `ServiceUnavailable` with the status 500, as [for 0.5.0](../last-check-0.5.0.md). By inference that is how boto3 reports an error in the body of a 200.

## The upgrade

`upgrade-staff` has b6394a00 fill 30 nodes with names, four unfinished multipart uploads, two withdrawals, a purge, a revocation, a deny list and a desk. It then follows the changelog's steps under churn.
In all three runs nothing was lost or lifted, all four uploads were completed, and the old desk's invites worked. Beside the read above, calls failed in two ways:

- At the gateway that was being replaced, and in the starved run also for want of a quorum.
- **S3 writes at a gateway of 0.5.0 can starve beside another gateway.** In each of the two runs that had cores, ten got 503 after 50 s. Once that began between two old gateways, and once as the other was upgraded. So upgrade the gateways of one bucket together.

## The judge

**D55.** Any new entry during an audit, or one stray chunk, excused every failure of that audit. An audit takes seconds, so `doctor.py` caught its falsification only by luck.
With the last audit's exit code falsified in 20 records, the old judge caught 10, and the new one 20. An audit's report must now name something that the record bears out. The old rule stays beside it. The new one accepted the five true failures in `audit`.
`doctor.py` has four more falsifications of D55, and the old judge misses them all. It also has 14 for the new scenarios, which are all caught.

**`small-power` can fail.** With `testing/plants/unsynced-chunk.patch` on 45f33977, 578 of its 7,683 checks of B1 and D20 failed, and the run broke off at a lost version.

**The list** has D159 to D175. Eight of its lines had been reworded during 0.6.0, against its own rule. It now shows their earlier words.

## Installing

`cargo install --locked --git file://… --branch all sectionstore` built 5fa92195 outside the checkout, in 10 minutes on 8 busy cores. With that program, `dev`, its search, and all 13 commands that it prints worked, and it left no process.
It still calls itself 0.5.0. We did not run the README's `cargo test`, or install the built package.

## Not tried

- No scenario has D162 to D168, D171, D172, D174, D175 or M3 to M9. So the reserve and seals were not checked under faults. `crowded` shows only that an overload is refused, and not who is.
- Most of the older scenarios, among them wrong clocks, slow links, relays, re-foundings, blackouts, limits on traffic and the upgrade with real scans.
- Liars beside crowds of small writes, and power cuts on a real disk: these were ext4's shutdowns, on loop devices in memory.
