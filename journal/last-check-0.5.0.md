# The last check of 0.5.0

No run read a wrong byte, lost a saved chunk or forked a history. The check found a crash, which is fixed, and showed that a crowd on slow links breaks promise 5, which is open.
It covered 30 of the outside check's 92 scenarios, as there was no time for the others.

The code was closed at d3daf5bb. [The fix of that crash](bugs/late-confirmation-aborts-a-node.md) followed in 2ca1607d. **The fixes after db94ed24 are not covered by this check,** but only by [their own](#after-the-check).

## The scripts of 0.4.0's bugs

[Of 186 cases](scripts-on-0.5.0.md), 180 passed on 2ca1607d. Four show open bugs: two of S3's refusals, short stops and W10. Two did not set their case up, and passed when they did.
On d3daf5bb 181 passed, with the same four failures and one of those two. Some passes show only a warning, as their rows say.

## The outside scenarios, at new seeds

**The runs on d3daf5bb were starved.** We had meant a CI run beside them to yield, but the kernel shares time by sessions, and ignored its `nice`. The last ones have no figure for their cores, as their runner was stopped.
Those on 2ca1607d had cores to spare.

| run | seed | commit | nodes | seconds | faults | writes | reads | load | cores | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| drops | 70001 | d3daf5bb | 150 | 688 | 225 | 8143 | 8282 | 307 | 96%, 100% | passed |
| drops | 70002 | d3daf5bb | 150 | 690 | 225 | 8146 | 8309 | 307 | 96%, 100% | passed |
| joiners | 70001 | d3daf5bb | 80 | 348 | 93 | 1216 | 1216 | 500 | 99%, 100% | **broke B7, D1, D6** |
| default-storm | 70001 | d3daf5bb | 131 | 643 | 474 | 1659 | 11586 | 512 | 96%, 100% | **broke D3, D40** |
| s3 | 70001 | d3daf5bb | 40 | 437 | 111 | 654 | 4638 | 449 | 98%, 100% | **broke D1, D6, D142** |
| upkeep | 70001 | d3daf5bb |  |  |  |  |  |  | 96%, 100% | no verdict: the run broke off |
| upgrade-ingest | 70001 | d3daf5bb | 32 | 229 | 86 | 690 | 4910 | 450 | 91%, 100% | passed |
| via | 70001 | d3daf5bb | 53 | 257 | 121 | 521 | 2896 | 292 | 94%, 100% | **broke D40** |
| images | 70001 | d3daf5bb | 30 | 230 | 123 | 786 | 5349 | 309 | 98%, 100% | passed |
| smoke | 70001 | d3daf5bb | 35 | 108 | 70 | 417 | 2386 | 288 | 99%, 100% | passed |
| movers | 70001 | d3daf5bb | 60 | 270 | 273 | 1459 | 7420 | 289 | 99%, 100% | **broke D40** |
| notices | 70001 | d3daf5bb | 144 | 473 | 486 | 1333 | 7017 | 311 |  | **broke D40** |
| storm | 70001 | d3daf5bb | 138 | 393 | 413 | 1848 | 11764 | 301 |  | passed |
| small-disks | 70001 | d3daf5bb | 64 | 235 | 195 | 1159 | 6699 | 250 |  | passed |
| full | 70001 | d3daf5bb | 36 | 271 | 59 | 622 | 2191 | 239 |  | passed |
| no-room | 70001 | d3daf5bb | 18 | 296 | 23 | 320 | 1319 | 239 |  | passed |
| withdrawn | 70001 | d3daf5bb | 19 | 367 | 24 | 404 | 1649 | 240 |  | passed |
| refound | 70001 | d3daf5bb | 45 | 158 | 57 | 851 | 3924 | 236 | 99%, 100% | passed |
| purged | 70001 | d3daf5bb | 16 | 217 | 17 | 74 | 315 | 193 |  | passed |
| last-copy | 70001 | d3daf5bb | 96 | 268 | 159 | 324 | 6465 | 132 |  | passed |
| quorum | 70001 | d3daf5bb | 53 | 364 | 128 | 1687 | 11587 | 133 |  | **broke D40** |
| default-storm | 70001 | 2ca1607d | 125 | 413 | 454 | 1703 | 12192 | 73 | 48%, 85% | **broke D40, E19** |
| upkeep | 70001 | 2ca1607d | 67 | 599 | 307 | 1682 | 16861 | 57 | 56%, 94% | **broke E19** |
| s3 | 70002 | 2ca1607d | 30 | 200 | 89 | 463 | 2938 | 78 | 48%, 87% | passed |
| liars | 70002 | 2ca1607d | 50 | 287 | 152 | 1376 | 8996 | 77 | 47%, 87% | **broke D40** |
| blackout-55 | 70002 | 2ca1607d | 80 | 179 | 123 | 790 | 5199 | 78 | 48%, 87% | passed |
| stolen | 70002 | 2ca1607d | 29 | 125 | 50 | 342 | 1219 | 55 | 46%, 87% | passed |
| denied | 70002 | 2ca1607d | 20 | 99 | 50 | 272 | 1022 | 78 | 47%, 60% | passed |
| spared | 70002 | 2ca1607d | 20 | 375 | 83 | 840 | 3685 | 73 | 26%, 76% | passed |
| rescue | 70002 | 2ca1607d | 42 | 63 | 208 | 273 | 443 | 73 | 38%, 52% | passed |
| joiners | 70002 | 2ca1607d | 80 | 243 | 93 | 1216 | 1216 | 72 | 41%, 81% | **broke B7, D1, D6** |
| desk | 70002 | 2ca1607d | 20 | 35 | 36 | 83 | 197 | 71 | 41%, 51% | passed |
| searched | 70002 | 2ca1607d | 20 | 160 | 56 | 323 | 1423 | 87 | 30%, 64% | passed |
| browsing | 70002 | 2ca1607d | 16 | 183 | 49 | 52 | 4421 | 87 | 28%, 75% | passed |
| old-steward | 70002 | 2ca1607d | 20 | 90 | 37 | 273 | 902 | 89 | 27%, 34% | passed |

- **D3 in `default-storm`** was the crash. The run at the same seed on the fix had none.
- **B7 and D1 in `joiners`** are [below](#a-crowd-on-slow-links).
- **D40** is the open bug of [late answers](bugs/judge-excused-late-answers.md). It is not only of starved machines: with half-idle cores, 14 of 1,589 uploads in `default-storm` were late, and in `liars` 2 of 1,285 uploads and 2 of 8,786 reads.
- **E19** was one `put` in each of two runs. Each had waited, and then rightly refused a rival's change. The judge took its earlier "try again later" for its last word. We think that a fault of the judge, and have not changed it.
- **D142 in `s3`** was one multipart upload that got `ServiceUnavailable` after 60 s, with the status 500. By inference that is how boto3 reports an error in the body of a 200. **D1** there was five nodes that were no adults after 199 s, which we did not trace.
- **`upkeep`** first broke off, as its purge after `--lift` now needs `withdraw --again`. The scenario has got that step.
- **`drops`** passed at both seeds. [P29](bugs/drops.md) stays open, as a bad draw of the dead still misses.

### A crowd on slow links

This has [since been traced](bugs/crowds.md), and the suspicion below was wrong.

`joiners` ran at seed 70002 on four commits, once each. A seed does not fix the keys, so this does not prove a trend. We suspected the changes to slow uplinks after 73618f67, but [the runs differed in their draws](bugs/crowds.md).

| commit | repair of 1,200 chunks | newcomers left of 50, after 187 s |
|---|---|---|
| 71c9db53 (0.4.0) | 9 short after 187 s | 39 |
| 73618f67 | 78 s | 33 |
| 8368bf67 | 181 s | 30 |
| 2ca1607d | 189 short after 187 s | 39 |

## The mixed storm

An earlier tester's storm on the default settings mixes every kind of request. The project's judge passed both runs on 2ca1607d. That tester's stricter checker did not.

| seed | nodes | faults | reads | writes | the stricter checker |
|---|---|---|---|---|---|
| 70101 | 53 | 127 | 4,349 | 569 | **D158:** one of 83 `get`s failed at once |
| 70102 | 24 | 64 | 4,109 | 523 | **D40:** one of 400 writes got its 503 after 65 s |

That `get` said that no node had a chunk which five had acknowledged 22 s before. Some nodes were cut off from each other, and none of the five had been killed. Every later read of it succeeded. It has since been [traced and fixed](bugs/get-gives-up-in-an-outage.md).

The storm on the default settings that `.ci/run` now has passed there, and in two of three trials on three crowded cores. In the third, 67 of 128 nodes were not yet admitted after 177 s, which is H12.

## The upgrade

An independent tester had 0.4.0 fill 16 nodes with names, unnamed records, S3 objects, six unfinished multipart uploads, withdrawals, a purge with a spare, and a desk. It then followed the changelog's steps to d3daf5bb, under load.
Nothing was lost or lifted, all uploads were completed, and no read failed but at the gateway that was being replaced. The steps for a home region, an old adopter, a wrong ticket and 0.3.0 were not exercised.
Objects that 0.4.0 had written were dated up to 8 ms later afterwards.

| order | reads | writes | probes of what is withdrawn | seconds |
|---|---|---|---|---|
| gateways first | 13,291 | 340 | 6,123 | 276 |
| nodes first | 13,440 | 361 | 6,371 | 265 |

## What the fixes cost

Reads cost no more. A large `put` and `audit` may be slower by a tenth or so, but their ranges overlap. The release builds took turns on an idle machine of 32 cores (AMD EPYC), three times each. No read failed.
The reads are `lab reads --mixed --nodes 100 --records 200 calm,seconds=20 faults,seconds=50`, with 245 and 621 reads a run. The commands ran against `dev --nodes 16`, over loopback.

| median (range) | 71c9db53 | d3daf5bb |
|---|---|---|
| calm: p50, ms | 142 (135 to 148) | 144 (134 to 147) |
| calm: p99, ms | 295 (252 to 356) | 239 (238 to 256) |
| under faults: p50, ms | 144 (139 to 153) | 150 (141 to 150) |
| under faults: p99, ms | 316 (276 to 323) | 288 (280 to 291) |
| `put` of 2,000 files of 64 KiB, s | 4.9 (2.5 to 5.6) | 4.9 (4.6 to 4.9) |
| the same `put` again, s | 0.74 (0.57 to 0.78) | 0.65 (0.58 to 0.65) |
| `put` of 512 MiB, s | 3.7 (3.3 to 4.2) | 4.3 (3.8 to 5.3) |
| `put FILE --into NAME`, s | 5.3 (5.2 to 5.3) | 5.3 (5.2 to 5.3) |
| `get` of the folder, s | 0.89 (0.56 to 1.00) | 0.58 (0.56 to 1.07) |
| `audit LINK`, s | 2.3 (1.8 to 2.4) | 2.5 (2.4 to 2.6) |

## After the check

Three more independent tests ran on db94ed24, and found 18 bugs. None lost data in the network.

- **The core.** Six storms, three on the defaults, had 985 faults, about 35,000 reads and 5,000 writes. The tester's own checker found no lost chunk, wrong byte, fork or crash, and caught 12 of 12 falsified records.
  It judged 114 of the 313 promises, many only in part. Most others need liars, wrong clocks, full disks or re-foundings.
- **The clients.** About 1,700 random commands and S3 calls matched a model, and 1,600 racing edits lost nothing.
- **The operator's tools.** The upgrades from 0.3.0 and 0.4.0 held, without steps 2, 6, 11, 12 and the service. The fix of the crash held through about 69,000 dials under faults. That is weak evidence, as the same faults aborted 0.4.0 only once.

Tests of the fixes found that seven of them had new faults. Two fixes were undone, as [one leaked](bugs/deny-line-with-a-remark.md) and [one lost data](bugs/adopt-lists-an-unfinished-upload.md). A third was undone as it did not work.

These leads were not followed:

- A new gateway may call itself ready for over 10 s after it is cut off, and one that is killed may forget a withdrawal of its last 10 s.
- Fourteen nodes that all swapped their addresses at once were still apart after seven minutes.
- `?iiif` gives 503 while a text beside the images is unavailable. Search misses `Smith₂`, and words that U+200E or U+2011 split.
- A virtual-host `GET /?prefix=x` may be answered as a list of buckets.
- `rclone sync` of a denied file empties its target, as it does for a missing key.
- In the ninth upgrade step, the old and the new key's grants can have the same label.
