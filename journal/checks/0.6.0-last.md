# The last outside check of 0.6.0's promises

No run read a wrong byte, lost a saved chunk, forked a history, answered from stale authority, lifted a takedown or crashed. On 0d4b0a77 26 of 31 runs passed, and before it 75 of 85. Three more runs of `outage` are described below.
The others broke promises of time and availability, among them promise 5. One cause was new, and is partly mended: [a crawl could fail people's reads](#a-crawl-fails-peoples-reads).

It ran in two rounds: on 92519ecb, and then on 0d4b0a77, which has the late mends of gateways and clients. **It covers no later commit,** such as the changes to `put`'s check of prepared volumes. Its author wrote none of the product, though the mend for crawls began as this check's trial.
The programs were release builds, on ten cores. Other work shared those, above all in the first half hour.

"load" is the highest of the machine's 32 cores. "cores" is how busy the ten were, on average and in the worst ten seconds.
"wait" is the seconds for which a run's threads waited for a core, for each second that they ran, by the kernel's `schedstat`.

## On 0d4b0a77

| run | seed | nodes | seconds | faults | writes | reads | load | cores | wait | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| default-split | 90003 | 171 | 181 | 334 | 533 | 2362 | 74 | 69%, 96% | 8 | passed |
| crawled-spares | 90001 | 18 | 398 | 36 | 1022 | 48029 | 108 | 71%, 97% | 2 | **broke D1, D6** |
| crawled | 90001 | 18 | 280 | 36 | 916 | 24222 | 73 | 67%, 98% | 2 | **broke D5** |
| reserve | 90003 | 8 | 407 | 65 | 113 | 5658 | 117 | 71%, 98% | 2 | passed |
| purge-undone | 90003 | 20 | 141 | 39 | 301 | 1165 | 74 | 70%, 98% | 2 | passed |
| snapshot-seven | 90003 | 30 | 113 | 45 | 103 | 105 | 67 | 61%, 82% | 3 | passed |
| default-storm | 90001 | 134 | 471 | 425 | 1795 | 12309 | 116 | 75%, 99% | 9 | passed |
| power | 90003 | 24 | 136 | 119 | 1565 | 4357 | 112 | 83%, 96% | 5 | passed |
| liars | 90001 | 53 | 288 | 187 | 1253 | 8217 | 108 | 76%, 98% | 5 | passed |
| s3 | 90003 | 49 | 268 | 100 | 836 | 4718 | 113 | 77%, 99% | 5 | passed |
| old-elders | 90003 | 36 | 204 | 139 | 133 | 323 | 100 | 75%, 97% | 4 | passed |
| crowded | 90003 | 12 | 184 | 19 | 865 | 1022 | 93 | 75%, 96% | 2 | passed |
| sealed | 90003 | 44 | 304 | 88 | 875 | 4366 | 140 | 89%, 99% | 6 | passed |
| outage | 90001 | 9 | 406 | 11 | 84 | 80 | 131 | 83%, 99% | 2 | **broke B7, D2, D149** |
| worst-drops | 90001 | 150 | 751 | 177 | 8100 | 8345 | 150 | 85%, 99% | 8 | **broke B7** |
| small-liars | 90003 | 29 | 215 | 95 | 898 | 3313 | 137 | 91%, 99% | 6 | passed |
| splits | 90001 | 158 | 366 | 461 | 1709 | 10242 | 150 | 83%, 99% | 8 | passed |
| denials | 90003 | 16 | 74 | 19 | 164 | 654 | 133 | 96%, 99% | 3 | passed |
| small-power | 90003 | 16 | 167 | 130 | 845 | 2639 | 151 | 79%, 98% | 4 | passed |
| joiners | 90001 | 80 | 262 | 93 | 1216 | 1216 | 165 | 80%, 98% | 6 | **broke D1, D6** |
| s3-flood | 90003 | 16 | 159 | 24 | 1215 | 2256 | 103 | 76%, 96% | 5 | passed |
| images | 90003 | 30 | 241 | 147 | 845 | 5276 | 165 | 85%, 98% | 8 | passed |
| snapshot-founder | 90003 | 25 | 68 | 25 | 117 | 118 | 132 | 89%, 95% | 9 | passed |
| corrected | 90003 | 24 | 182 | 60 | 313 | 980 | 150 | 92%, 98% | 6 | passed |
| drops | 90001 | 150 | 455 | 225 | 8144 | 8279 | 149 | 83%, 99% | 14 | passed |
| quorum | 90003 | 53 | 446 | 128 | 1881 | 13041 | 165 | 82%, 99% | 7 | passed |
| small-storm | 90003 | 40 | 183 | 76 | 531 | 2507 | 152 | 94%, 99% | 9 | passed |
| clocks | 90003 | 69 | 183 | 321 | 941 | 5390 | 96 | 61%, 95% | 3 | passed |
| via | 90003 | 41 | 177 | 86 | 333 | 2046 | 84 | 61%, 95% | 3 | passed |
| lone-writer | 90003 | 12 | 169 | 90 | 77 | 76 | 81 | 62%, 95% | 3 | passed |
| refound | 90003 | 45 | 168 | 57 | 857 | 4230 | 97 | 62%, 96% | 6 | passed |

Every scenario that had failed ran at its own seed, except `reserve`, whose failure was the scenario's. `liars`, `default-storm`, `splits` and `drops` now passed. For the last three that supports starvation as the cause, and does not prove it.

| run | what broke | cause |
|---|---|---|
| `crawled` | D5: 23 of the crawl's own reads got 503 after 20 s, in the calm. No person's failed. | What is left of [the new bug](../bugs/a-crawl-fills-a-few-uplinks.md). |
| `crawled-spares` | D1: one node stayed a newcomer until the crawl ended. | The same. |
| `joiners` | D1: 34 of 50 were newcomers after 186 s. B7 held, in 71 s. | [Open](../bugs/joiners.md). |
| `worst-drops` | **B7:** 181 of 8,100 chunks were short after 182 s, and 2 after 260 s. | [Open](../bugs/large-drops.md). |
| `outage` | **B7:** 7 of 78 chunks had five copies, but not on their holders. D2 and D149 as [below](#what-else-broke-on-92519ecb). | It fits [an open bug](../bugs/full-section-deadlock.md). |

**`outage` fails with 0.5.0 too.** At the seeds 90004 to 90006, 0d4b0a77 broke the same promises in the first and the last, and b6394a00 in all three. b6394a00 passed at 90001 and 90007.
Its disks have 2 MB, and uploads to them are slow even without a fault: 80 took 42 to 83 s with 0.5.0, and 46 to 98 s now. In two of five runs of this release, one or two of them failed, and in none of 0.5.0's five.
We suspect a grant's quota, which is tiny on such disks, and did not trace it.

## A crawl fails people's reads

This was the only broken promise that was not listed. In the new scenario `crawled`, 18 nodes send 400 KB/s each. Four addresses keep 160 connections busy, nodes die, and each person asks for one record from a new address.

| | commit | people who got 503 | the crawl's 429 | its 503 after 20 s |
|---|---|---|---|---|
| default spares | 92519ecb | 18 of 341 | 25 | 729 |
| | a trial that counts the crawl's late bytes | 0 of 508 | 13,821 | 160 |
| | 0d4b0a77 | 0 of 553 | 31,763 | 21 |
| no spares | 92519ecb | 41 of 322 | 116 | 1,092 |
| | the trial | 4 of 418 | 8,889 | 213 |
| | 0d4b0a77 | 0 of 371 | 15,144 | 122 |

Each line is one run. In the first without spares, 321 of the 336 errors that name a chunk were for the half of the section that had five or six adults. [The bug's page](../bugs/a-crawl-fills-a-few-uplinks.md) has the cause and the mend.
Both of the trial's runs still broke D5, by those 503s, and the one with spares also D1. On 0d4b0a77 half of the people waited under about a second, and the slowest 13 s, against 0.3 s without the crawl. So the aim of at most twice as long is missed there.

## What else broke on 92519ecb

| run | what | cause |
|---|---|---|
| `crawled`, `crawled-spares` | D1: nodes that had been off stayed newcomers until the crawl ended. B7, without spares: 93 chunks lacked a holder after 200 s. | By reading, a newcomer's share gets 1% of an uplink that readers fill, and repair a quarter. The measured repair fits that quarter. |
| `reserve` 90001 | The judge missed a `get` that had to wait. | The scenario was wrong: a restarted node had a share left. It now uses that up first. |
| `liars` | D40: one read of 8,773 succeeded after 28 s. | Its three chunks came to a gateway that was cut off twice. That fits the [listed limit](../bugs/judge-excused-late-answers.md) for downloads that keep moving. |
| `joiners` | D1: 29 of 50 were newcomers after 187 s. B7 held. | [Open](../bugs/joiners.md). |
| `worst-drops` | B7, twice: 161 and 127 of 8,100 chunks were short after three minutes, on uplinks of 10 KB/s. | [Open](../bugs/large-drops.md), and starved. |
| `outage` | B7: 7 of 80 chunks had five copies, but not on their holders. Three uploads were refused for full disks, as the scenario intends, but in a calm of over two minutes. | There was room for about 5.9 copies, which fits [an open bug](../bugs/full-section-deadlock.md). |
| `default-storm` | B7, D1, D2, D149: no entry for over 200 s, and 22 writes in eight minutes. The short chunks were those of three wiped nodes that waited to be admitted. | Starved, which fits [an open bug](../bugs/stalls-and-stranded-nodes.md). |
| `drops` | D55: the last audit was killed after 170 s. | Starved. Not traced. |
| `splits` | B10: 2,030 messages for 200 reads, where 2,000 are allowed. | Starved: the reads took 56 s. Not traced. |

**The starving was our mistake:** seven large runs went at once. The failures stand.

| run | seed | nodes | seconds | faults | writes | reads | load | cores | wait | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clocks | 90001 | 68 | 197 | 331 | 930 | 5503 | 201 | 100%, 100% | 4 | passed |
| refound | 90001 | 45 | 162 | 57 | 871 | 4121 | 202 | 100%, 100% | 5 | passed |
| reserve | 90001 | 8 | 349 | 64 | 113 | 5726 | 200 | 100%, 100% | 2 | **broke D172** |
| crawled | 90001 | 18 | 406 | 36 | 1017 | 12454 | 197 | 100%, 100% | 2 | **broke B7, D1, D6, D170, D5** |
| denials | 90001 | 16 | 66 | 21 | 132 | 587 | 169 | 100%, 100% | 3 | passed |
| smoke | 90001 | 46 | 103 | 66 | 397 | 2414 | 163 | 100%, 100% | 4 | passed |
| sealed | 90001 | 44 | 308 | 82 | 866 | 4438 | 159 | 100%, 100% | 6 | passed |
| blackout-55 | 90001 | 80 | 211 | 123 | 769 | 5029 | 136 | 100%, 100% | 8 | passed |
| limits | 90001 | 10 | 135 | 15 | 650 | 4797 | 142 | 100%, 100% | 3 | passed |
| relayed | 90001 | 16 | 180 | 18 | 509 | 1705 | 152 | 99%, 100% | 4 | passed |
| crawled-spares | 90001 | 18 | 416 | 36 | 1032 | 13208 | 160 | 78%, 100% | 2 | **broke D1, D6, D170, D5** |
| reserve | 90002 | 8 | 409 | 65 | 113 | 5597 | 160 | 77%, 100% | 2 | passed |
| snapshot-seven | 90001 | 30 | 120 | 45 | 103 | 105 | 149 | 97%, 100% | 4 | passed |
| old-disk | 90001 | 30 | 204 | 46 | 354 | 1435 | 142 | 81%, 98% | 4 | passed |
| slow-audit | 90001 | 20 | 313 | 37 | 186 | 186 | 112 | 65%, 92% | 3 | passed |
| lagging | 90001 | 14 | 126 | 15 | 72 | 318 | 131 | 48%, 67% | 0 | passed |
| blackout-80 | 90001 | 80 | 237 | 143 | 844 | 6565 | 97 | 62%, 100% | 5 | passed |
| greedy | 90001 | 12 | 115 | 16 | 146 | 206 | 93 | 48%, 73% | 0 | passed |
| besieged | 90001 | 8 | 123 | 12 | 56 | 56 | 94 | 55%, 98% | 1 | passed |
| ghosts | 90001 | 40 | 303 | 72 | 116 | 116 | 121 | 66%, 100% | 2 | passed |
| old-seven | 90001 | 30 | 121 | 45 | 103 | 105 | 93 | 78%, 100% | 3 | passed |
| snapshot-founder | 90001 | 25 | 68 | 25 | 117 | 118 | 97 | 79%, 100% | 6 | passed |
| undone | 90001 | 20 | 115 | 51 | 119 | 122 | 114 | 69%, 100% | 2 | passed |
| came-back | 90001 | 20 | 132 | 40 | 119 | 122 | 150 | 71%, 100% | 2 | passed |
| cited | 90001 | 20 | 124 | 30 | 11 | 70 | 149 | 70%, 100% | 2 | passed |
| provinces | 90001 | 142 | 322 | 176 | 952 | 3325 | 406 | 95%, 99% | 35 | passed |
| old-steward | 90001 | 20 | 136 | 35 | 335 | 1173 | 318 | 94%, 99% | 7 | passed |
| stolen | 90001 | 29 | 150 | 50 | 337 | 1239 | 343 | 96%, 99% | 9 | passed |
| upkeep | 90001 | 70 | 598 | 293 | 1630 | 14816 | 379 | 84%, 100% | 12 | passed |
| blind | 90001 | 12 | 174 | 29 | 116 | 68 | 382 | 96%, 99% | 8 | passed |
| two-owners | 90001 | 20 | 121 | 29 | 3 | 0 | 396 | 96%, 99% | 3 | passed |
| far-fork | 90001 | 10 | 125 | 29 | 194 | 0 | 326 | 84%, 98% | 2 | passed |
| false-founder | 90001 | 10 | 61 | 32 | 1 | 0 | 307 | 77%, 92% | 1 | passed |
| false-alarms | 90001 | 18 | 196 | 39 | 124 | 122 | 291 | 87%, 100% | 2 | passed |
| old-founder | 90001 | 25 | 65 | 25 | 117 | 118 | 221 | 93%, 99% | 5 | passed |
| old-contact | 90001 | 25 | 66 | 25 | 117 | 118 | 221 | 99%, 100% | 5 | passed |
| denied | 90001 | 20 | 119 | 50 | 323 | 1187 | 200 | 72%, 100% | 2 | passed |
| searched | 90001 | 20 | 188 | 55 | 362 | 1679 | 172 | 45%, 100% | 1 | passed |
| browsing | 90001 | 16 | 185 | 47 | 59 | 4315 | 157 | 40%, 79% | 1 | passed |
| withdrawn | 90001 | 19 | 348 | 24 | 391 | 1703 | 111 | 28%, 79% | 1 | passed |
| purged | 90001 | 16 | 233 | 17 | 74 | 481 | 89 | 21%, 40% | 1 | passed |
| revoked | 90001 | 30 | 138 | 36 | 270 | 1374 | 87 | 22%, 38% | 1 | passed |
| spared | 90001 | 20 | 384 | 89 | 829 | 3730 | 85 | 29%, 58% | 1 | passed |
| refusals | 90001 | 41 | 353 | 66 | 812 | 3230 | 81 | 37%, 70% | 1 | passed |
| scattered | 90001 | 130 | 307 | 130 | 712 | 2814 | 73 | 40%, 63% | 2 | passed |
| checkpoints | 90001 | 24 | 266 | 66 | 878 | 4046 | 71 | 42%, 68% | 2 | passed |
| liars | 90001 | 53 | 318 | 186 | 1244 | 8940 | 115 | 65%, 95% | 5 | **broke D40** |
| audit-liars | 90001 | 16 | 84 | 20 | 116 | 116 | 67 | 51%, 73% | 2 | passed |
| unseated | 90001 | 26 | 114 | 36 | 561 | 1428 | 64 | 52%, 72% | 2 | passed |
| desk | 90001 | 20 | 38 | 36 | 89 | 194 | 46 | 50%, 53% | 2 | passed |
| rescue | 90001 | 42 | 86 | 210 | 271 | 503 | 49 | 52%, 59% | 2 | passed |
| edits | 90001 | 20 | 147 | 46 | 364 | 1272 | 100 | 69%, 97% | 5 | passed |
| mirrored | 90001 | 20 | 80 | 28 | 232 | 673 | 64 | 58%, 80% | 2 | passed |
| private | 90001 | 16 | 59 | 19 | 191 | 483 | 69 | 65%, 83% | 2 | passed |
| second-put | 90001 | 20 | 57 | 67 | 175 | 326 | 69 | 67%, 84% | 2 | passed |
| meddled | 90001 | 20 | 111 | 31 | 293 | 985 | 118 | 80%, 97% | 3 | passed |
| slow-leavers | 90001 | 46 | 363 | 121 | 916 | 916 | 105 | 74%, 96% | 3 | passed |
| joiners | 90001 | 80 | 256 | 93 | 1216 | 1216 | 100 | 80%, 97% | 4 | **broke D1, D6** |
| hoods | 90001 | 100 | 494 | 185 | 2975 | 12159 | 155 | 78%, 100% | 11 | passed |
| last-copy | 90001 | 96 | 274 | 159 | 324 | 6507 | 130 | 78%, 97% | 5 | passed |
| outage | 90001 | 9 | 350 | 11 | 84 | 82 | 152 | 70%, 98% | 2 | **broke B7, D2, D149** |
| small-liars | 90001 | 34 | 198 | 96 | 914 | 3146 | 131 | 77%, 96% | 5 | passed |
| outcast | 90001 | 36 | 62 | 105 | 86 | 106 | 113 | 78%, 89% | 4 | passed |
| starved | 90001 | 12 | 135 | 74 | 76 | 76 | 105 | 68%, 90% | 2 | passed |
| one-zone | 90001 | 44 | 83 | 45 | 301 | 651 | 113 | 53%, 85% | 3 | passed |
| alone | 90001 | 16 | 144 | 21 | 366 | 956 | 149 | 58%, 91% | 2 | passed |
| held-up | 90001 | 20 | 67 | 103 | 132 | 369 | 113 | 42%, 59% | 2 | passed |
| forgotten | 90001 | 20 | 287 | 167 | 123 | 126 | 290 | 83%, 100% | 5 | passed |
| mishaps | 90001 | 32 | 219 | 100 | 356 | 808 | 294 | 85%, 100% | 3 | passed |
| detours | 90001 | 44 | 170 | 55 | 518 | 1671 | 293 | 84%, 99% | 8 | passed |
| drops | 90001 | 150 | 741 | 225 | 8163 | 8393 | 609 | 98%, 100% | 30 | **broke D55** |
| worst-drops | 90001 | 150 | 1183 | 177 | 8100 | 8356 | 598 | 91%, 100% | 26 | **broke B7** |
| flood | 90001 | 16 | 69 | 16 | 217 | 1028 | 290 | 99%, 100% | 6 | passed |
| name-lag | 90001 | 20 | 108 | 19 | 27 | 78 | 292 | 98%, 99% | 5 | passed |
| rewritten | 90001 | 10 | 61 | 9 | 26 | 26 | 263 | 98%, 99% | 5 | passed |
| movers | 90001 | 60 | 320 | 250 | 1495 | 7709 | 572 | 99%, 100% | 14 | passed |
| notices | 90001 | 114 | 1100 | 334 | 1436 | 6323 | 574 | 89%, 100% | 23 | passed |
| splits | 90001 | 107 | 585 | 256 | 1877 | 8925 | 592 | 100%, 100% | 56 | **broke B10** |
| storm | 90001 | 116 | 728 | 301 | 2096 | 9778 | 608 | 100%, 100% | 48 | passed |
| default-storm | 90001 | 131 | 753 | 389 | 1743 | 10800 | 606 | 100%, 100% | 47 | **broke B7, D1, D6, D2, D149** |
| wild | 90001 | 100 | 417 | 297 | 1688 | 7546 | 609 | 100%, 100% | 35 | passed |
| leavers | 90001 | 70 | 268 | 162 | 2483 | 5904 | 500 | 96%, 100% | 19 | passed |
| drained | 90001 | 30 | 293 | 50 | 316 | 316 | 339 | 64%, 100% | 4 | passed |
| small-disks | 90001 | 63 | 256 | 193 | 1369 | 6862 | 91 | 51%, 100% | 4 | passed |
| waves | 90001 | 31 | 180 | 76 | 316 | 854 | 92 | 63%, 100% | 2 | passed |

## New scenarios and rules

| scenario | promises | falsified records caught |
|---|---|---|
| `crawled`, `crawled-spares` | D170: people are served, and so is what the cache has. Refusals come at once, with `Retry-After`, and end with the crawl. | 6 of 6 |
| `reserve` | D171, D172, D28: on 1 GB, people borrow while nodes freeze, crash and go. A gateway with a revoked grant or none leaves them the reserve. `get` waits for the hour. | 6 of 6 |
| `sealed` | D165, D166: copies of the steward's folder sign offline, are killed, or hear one node, and their notices come late. | 3 of 3 |
| `denials` | D37, D130, D164: copies, a changed folder, a correction, a download under way, and four kinds of damage to the list. | 4 of 4 |
| `small-liars` | The older rules, with liars beside crowds of small writes. | |

In `reserve` the crawlers took all that they could in a month's last four hours, and the nodes ended at 60 to 67% of their allowances. Votes and repair were small there, so the open bugs of nodes that rest were out of its reach.
No older scenario needed mending. The list has gained D176 to D187.

## A second reading

**D55.** The first check's rule is stricter than the one before, and sound. But one true line in an audit's report excused all its other lines, and a change in any section excused a chunk in any other.
Each named chunk must now be borne out. `doctor.py` has a falsification for that, and all 196 of `smoke` are caught. An audit that calls a section unconfirmed, or reports a gap, is still believed unless nothing at all has changed.

**D37, D97 and D130** are weaker than in 0.5.0, and within what the plan for this release allowed: a list that a command writes, and that denies records and not paths.

- D37 and D97 follow from that directly, and the changelog's steps say so.
- D130 is at its edge. A mistyped line closed all records, and a mistyped command now fails. But if a *new* denial reaches a running gateway in a damaged file, or by `echo`, that record stays served. Only the log and a metric say so. Earlier denials held through each damage that we tried.
- D45 yields more than the plan's words, which speak of freshly corrected files. Without a quorum, a later range of *any* file at an unnumbered URL gets 503. That guards against joined versions, and the changelog says so.

## Not tried

- Gateways that divide the sections, which were not built.
- `slow-wild`, `full`, `no-room` and `audit`, of which the first check ran the last three. The upgrade's scenarios were left to another check.
- On 0d4b0a77, whatever its table lacks: among them slow auditors, blackouts, relays and limits on speed.
- No scenario has D162, D163, D167, D168, D174 to D179, D181 to D187 or M3 to M9, and `reserve` has only a part of D180. So `prepare`, volumes and most of a mirror were not checked under faults.
- A crawl that exhausts a gateway's processor or comes from many heavy addresses, and the root key's seals.
- The new rules have caught only falsified records, but for D170's. No bug was planted for them.
- Real disks, links and routers. Power cuts were ext4's shutdowns, on loop devices in memory.
