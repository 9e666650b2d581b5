# The outside check: earlier runs

These are the verdicts of [the outside check](../testing/promises) before [that of the release 0.4.0](release-check.md).
The newest check comes first. The ids of bugs, such as L10, are those in the heads of the files in [bugs](bugs).

## The check of 0.4.0, on a66afece

**All 81 runs of 61 scenarios passed,** with 6,020 faults, 32,088 writes and 145,121 reads. Each seed was new, and no run was repeated. So did all 17 runs of the
reproductions for the bugs that this release closes. The program was a debug build with optimisation. The runs had 32 cores for five minutes and then 16, which were 57 to 87% busy, beside other tests.

**The main job** is `upgrade`. bbedf5e5 saved 52 real TIFF, JPEG and PDF files from Debian's packages, 54 MB in all. No read failed or gave a wrong byte.
Times are for a whole real file on loopback, through an uncached gateway.

| seed | reads | of them real files, by the old gateway and the new | old: p50, p99 | new: p50, p99 |
|---|---|---|---|---|
| 7341 | 6,228 | 2,475 and 2,514 | 13 ms, 167 ms | 12 ms, 141 ms |
| 7374 | 6,563 | 2,457 and 2,577 | 14 ms, 259 ms | 13 ms, 265 ms |

**Not run:** `besieged`, `crowded`, `detours`, `drops`, `full`, `greedy`, `hoods`, `joiners`, `limits`, `no-room`, `slow-leavers`, `slow-wild`, `small-disks`, `starved`, `waves`, `wild`, `worst-drops`.
Of those, `drops`, `worst-drops`, `limits` and `joiners` have failed before, and their failures stand. So these runs say nothing of B7 on slow links.

- **`far-fork` 3601 broke D117 on an earlier commit, 26a1e78d, by a fault of the judge.** The scenario puts every disk back and wipes the publishers' maps, so nobody can know the first history's numbers.
  The judge now takes each history by itself in that one case. 7372 was judged so. Fourteen other scenarios passed on that commit at 3601, as did `smoke` on a3ebea2d.
- In a trial of `upgrade` on a3ebea2d, at a load of 380, no read failed, but only one newcomer was promoted in 110 s of churn. The adults fell from 30 to 16, and all 33 nodes were adults 72 s after the churn. That was not traced.
- In `notices` 7368, one `node leave` exited with 1, as its section did not answer during the faults. The node left by itself 6 s later. The older recorder took it for running, so that calm lasted its whole 200 s.

† marks a run by the older copy of this check, from which this folder grew, with its recorder and judge unedited. "load" is the whole machine's highest.

| run | seed | nodes | seconds | faults | writes | reads | load | verdict |
|---|---|---|---|---|---|---|---|---|
| audit † | 7349 | 24 | 201 | 60 | 1184 | 1441 | 92 | passed |
| drained † | 7414 | 30 | 294 | 54 | 316 | 316 | 82 | passed |
| ghosts † | 7356 | 40 | 285 | 66 | 116 | 116 | 111 | passed |
| last-copy † | 7412 | 96 | 283 | 159 | 324 | 6909 | 94 | passed |
| leavers † | 7411 | 70 | 125 | 162 | 2156 | 3325 | 90 | passed |
| movers † | 7367 | 60 | 288 | 267 | 1584 | 8476 | 99 | passed |
| name-lag † | 7363 | 20 | 106 | 19 | 27 | 78 | 112 | passed |
| notices † | 7368 | 142 | 838 | 495 | 1779 | 12651 | 122 | passed |
| old-contact † | 7361 | 25 | 62 | 25 | 117 | 118 | 104 | passed |
| old-disk † | 7352 | 30 | 212 | 46 | 302 | 1208 | 124 | passed |
| old-elders † | 7353 | 36 | 199 | 139 | 133 | 256 | 124 | passed |
| old-founder † | 7362 | 25 | 64 | 25 | 117 | 118 | 107 | passed |
| old-seven † | 7360 | 30 | 121 | 45 | 103 | 105 | 107 | passed |
| power † | 7347 | 24 | 115 | 119 | 1167 | 3747 | 99 | passed |
| purged † | 7355 | 16 | 235 | 17 | 74 | 338 | 122 | passed |
| quorum † | 7343 | 53 | 385 | 128 | 1690 | 11409 | 104 | passed |
| refound † | 7348 | 45 | 148 | 57 | 912 | 4208 | 94 | passed |
| revoked † | 7364 | 30 | 187 | 36 | 320 | 1807 | 126 | passed |
| smoke † | 7429 | 48 | 78 | 65 | 323 | 1696 | 63 | passed |
| snapshot-founder † | 7346 | 25 | 66 | 25 | 117 | 118 | 83 | passed |
| snapshot-founder † | 7391 | 25 | 63 | 25 | 117 | 118 | 62 | passed |
| snapshot-founder † | 7392 | 25 | 61 | 25 | 117 | 118 | 62 | passed |
| snapshot-founder † | 7393 | 25 | 66 | 25 | 117 | 118 | 56 | passed |
| snapshot-founder † | 7394 | 25 | 70 | 25 | 117 | 118 | 60 | passed |
| snapshot-founder † | 7395 | 25 | 63 | 25 | 117 | 118 | 61 | passed |
| snapshot-founder † | 7396 | 25 | 65 | 25 | 117 | 118 | 48 | passed |
| snapshot-founder † | 7397 | 25 | 66 | 25 | 117 | 118 | 52 | passed |
| snapshot-founder † | 7398 | 25 | 60 | 25 | 117 | 118 | 53 | passed |
| snapshot-founder † | 7399 | 25 | 69 | 25 | 117 | 118 | 59 | passed |
| snapshot-seven † | 7345 | 30 | 114 | 45 | 103 | 105 | 96 | passed |
| snapshot-seven † | 7381 | 30 | 118 | 45 | 103 | 105 | 57 | passed |
| snapshot-seven † | 7382 | 30 | 110 | 45 | 103 | 105 | 60 | passed |
| snapshot-seven † | 7383 | 30 | 105 | 45 | 103 | 105 | 60 | passed |
| snapshot-seven † | 7384 | 30 | 112 | 45 | 103 | 105 | 61 | passed |
| snapshot-seven † | 7385 | 30 | 107 | 45 | 103 | 105 | 54 | passed |
| snapshot-seven † | 7386 | 30 | 119 | 45 | 103 | 105 | 52 | passed |
| snapshot-seven † | 7387 | 30 | 115 | 45 | 103 | 105 | 59 | passed |
| snapshot-seven † | 7388 | 30 | 118 | 45 | 103 | 105 | 67 | passed |
| snapshot-seven † | 7389 | 30 | 118 | 45 | 103 | 105 | 77 | passed |
| splits † | 7358 | 176 | 379 | 525 | 2008 | 11859 | 98 | passed |
| storm † | 7342 | 136 | 412 | 354 | 1814 | 12058 | 124 | passed |
| withdrawn † | 7354 | 19 | 368 | 24 | 416 | 1571 | 125 | passed |
| alone | 7373 | 16 | 143 | 21 | 378 | 984 | 120 | passed |
| audit-liars | 7371 | 16 | 89 | 20 | 116 | 116 | 126 | passed |
| blind | 7404 | 12 | 154 | 29 | 116 | 68 | 97 | passed |
| came-back | 7370 | 20 | 138 | 40 | 119 | 122 | 117 | passed |
| checkpoints | 7416 | 24 | 244 | 70 | 860 | 3582 | 84 | passed |
| cited | 7359 | 20 | 127 | 30 | 11 | 70 | 101 | passed |
| clocks | 7405 | 51 | 199 | 264 | 1023 | 5643 | 96 | passed |
| denied | 7408 | 20 | 107 | 46 | 288 | 998 | 97 | passed |
| edits | 7409 | 20 | 137 | 47 | 353 | 1293 | 104 | passed |
| false-alarms | 7350 | 18 | 193 | 39 | 124 | 122 | 91 | passed |
| false-founder | 7376 | 10 | 59 | 32 | 1 | 0 | 75 | passed |
| far-fork | 7372 | 10 | 123 | 29 | 191 | 0 | 125 | passed |
| flood | 7430 | 16 | 68 | 16 | 226 | 1032 | 66 | passed |
| forgotten | 7351 | 20 | 278 | 167 | 123 | 126 | 122 | passed |
| held-up | 7421 | 20 | 69 | 103 | 132 | 376 | 74 | passed |
| lagging | 7422 | 14 | 133 | 15 | 72 | 298 | 66 | passed |
| liars | 7344 | 54 | 280 | 158 | 1291 | 8742 | 96 | passed |
| meddled | 7419 | 20 | 111 | 33 | 299 | 987 | 91 | passed |
| mirrored | 7410 | 20 | 112 | 31 | 271 | 949 | 99 | passed |
| mishaps | 7415 | 32 | 166 | 100 | 320 | 694 | 90 | passed |
| old-steward | 7407 | 20 | 122 | 33 | 360 | 1177 | 92 | passed |
| one-zone | 7420 | 44 | 87 | 45 | 293 | 672 | 74 | passed |
| outage | 7426 | 9 | 127 | 11 | 105 | 103 | 57 | passed |
| outcast | 7423 | 36 | 68 | 125 | 86 | 106 | 68 | passed |
| private | 7424 | 16 | 62 | 19 | 196 | 518 | 68 | passed |
| provinces | 7402 | 142 | 199 | 156 | 737 | 2421 | 90 | passed |
| purged | 7441 | 16 | 230 | 17 | 74 | 423 | 108 | passed |
| refusals | 7365 | 41 | 293 | 64 | 651 | 2713 | 127 | passed |
| relayed | 7417 | 16 | 163 | 18 | 517 | 1783 | 81 | passed |
| scattered | 7403 | 130 | 338 | 130 | 716 | 2968 | 90 | passed |
| second-put | 7418 | 20 | 80 | 66 | 209 | 515 | 94 | passed |
| slow-audit | 7366 | 20 | 320 | 37 | 193 | 193 | 125 | passed |
| spared | 7357 | 20 | 378 | 79 | 857 | 3773 | 122 | passed |
| stolen | 7406 | 29 | 121 | 48 | 335 | 1164 | 94 | passed |
| two-owners | 7375 | 20 | 115 | 29 | 3 | 0 | 86 | passed |
| undone | 7369 | 20 | 119 | 51 | 119 | 122 | 127 | passed |
| unseated | 7377 | 26 | 119 | 36 | 534 | 1437 | 57 | passed |
| upgrade | 7341 | 41 | 205 | 88 | 283 | 6228 | 91 | passed |
| upgrade | 7374 | 38 | 219 | 91 | 324 | 6563 | 97 | passed |

## Version numbers across a re-founding

The program was a debug build of the changes in 6286da4c, at loads of 95 to 260.

| run | seed | verdict |
|---|---|---|
| refound | 3401, 3402 | passed, with dense numbers. 3401 ran with an earlier copy of the scenario and the judge. |
| cited | 1 | passed |
| cited, with 0.3.0 | 1 | **D117 broken**, in 48 of 109 checks |

Three earlier runs of `cited` failed by faults of the new scenario. In one, the steward reached no node, so it now uses the founder's ticket. In two, at seeds 1 and 2, D117 held and D53 did not: the re-founding was written down
after its command had ended, so four seconds with two histories were judged as one. It is now written down first.

## Snapshots, once forgetful elders rejoin

**No history forked.** On the final code (7a53c7e2, before a rebase), `snapshot-founder` passed at ten seeds and `snapshot-seven` at nine of ten. At 3447 all five holders of a chunk were put back just after its write.
The audit rightly failed for that chunk, which the judge did not know of. 02d4692f had only the first half of the fix.

"forced" is `snapshot-seven` with a seventh elder cut off from the first partition to the last, and "late" cuts it off only after the version. Seven elders abstained in 3433, 3434, 3436 and 3438, and in no other run.
3433 stalled, which led to the second half ([journal](roll-call.md#the-stall-of-the-forgetful)).

| run | seed | commit | nodes | seconds | faults | writes | reads | load | cores | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| snapshot-seven | 3421 | 02d4692f | 30 | 118 | 45 | 103 | 105 | 151 | 57%, 85% | passed |
| snapshot-seven | 3422 | 02d4692f | 30 | 109 | 45 | 103 | 105 | 147 | 55%, 85% | passed |
| snapshot-seven | 3423 | 02d4692f | 30 | 117 | 45 | 103 | 105 | 151 | 57%, 85% | passed |
| snapshot-seven | 3424 | 02d4692f | 30 | 119 | 45 | 103 | 105 | 156 | 57%, 85% | passed |
| snapshot-seven | 3425 | 02d4692f | 30 | 170 | 45 | 103 | 105 | 393 | 93%, 99% | passed |
| snapshot-seven | 3426 | 02d4692f | 30 | 183 | 45 | 103 | 105 | 464 | 94%, 99% | passed |
| snapshot-seven | 3427 | 02d4692f | 30 | 177 | 45 | 103 | 105 | 458 | 94%, 99% | passed |
| snapshot-seven | 3428 | 02d4692f | 30 | 176 | 45 | 103 | 105 | 458 | 94%, 99% | passed |
| snapshot-seven | 3429 | 02d4692f | 30 | 171 | 45 | 103 | 105 | 541 | 98%, 99% | passed |
| snapshot-seven | 3430 | 02d4692f | 30 | 165 | 45 | 103 | 105 | 541 | 98%, 99% | passed |
| late | 3431 | 02d4692f | 30 | 137 | 46 | 104 | 107 | 318 | 98%, 100% | passed |
| late | 3432 | 02d4692f | 30 | 139 | 46 | 104 | 107 | 300 | 97%, 100% | passed |
| forced | 3433 | 02d4692f | 30 | 141 | 46 | 103 | 103 | 233 | 83%, 97% | **broke D55** |
| forced | 3434 | 02d4692f | 30 | 130 | 46 | 103 | 103 | 233 | 82%, 97% | passed |
| snapshot-seven | 3441 | 7a53c7e2 | 30 | 141 | 45 | 103 | 105 | 96 | 68%, 96% | passed |
| snapshot-seven | 3442 | 7a53c7e2 | 30 | 121 | 45 | 103 | 105 | 105 | 71%, 96% | passed |
| snapshot-seven | 3443 | 7a53c7e2 | 30 | 118 | 45 | 103 | 105 | 105 | 71%, 96% | passed |
| snapshot-seven | 3444 | 7a53c7e2 | 30 | 121 | 45 | 103 | 105 | 113 | 71%, 96% | passed |
| snapshot-seven | 3445 | 7a53c7e2 | 30 | 113 | 45 | 103 | 105 | 75 | 40%, 55% | passed |
| snapshot-seven | 3446 | 7a53c7e2 | 30 | 116 | 45 | 103 | 105 | 70 | 40%, 55% | passed |
| snapshot-seven | 3447 | 7a53c7e2 | 30 | 112 | 45 | 103 | 105 | 70 | 40%, 55% | **broke D55** |
| snapshot-seven | 3448 | 7a53c7e2 | 30 | 121 | 45 | 103 | 105 | 59 | 40%, 66% | passed |
| snapshot-seven | 3449 | 7a53c7e2 | 30 | 104 | 45 | 103 | 105 | 28 | 47%, 96% | passed |
| snapshot-seven | 3450 | 7a53c7e2 | 30 | 91 | 45 | 103 | 105 | 28 | 48%, 93% | passed |
| forced | 3435 | 7a53c7e2 | 30 | 112 | 46 | 103 | 103 | 53 | 63%, 83% | passed |
| forced | 3436 | 7a53c7e2 | 30 | 111 | 46 | 103 | 103 | 53 | 63%, 83% | passed |
| forced | 3437 | 7a53c7e2 | 30 | 124 | 46 | 103 | 103 | 52 | 60%, 83% | passed |
| forced | 3438 | 7a53c7e2 | 30 | 129 | 46 | 103 | 103 | 52 | 58%, 83% | passed |
| snapshot-founder | 3442 | 7a53c7e2 | 25 | 64 | 25 | 117 | 118 | 28 | 47%, 80% | passed |
| snapshot-founder | 3441 | 7a53c7e2 | 25 | 64 | 25 | 117 | 118 | 28 | 47%, 80% | passed |
| snapshot-founder | 3444 | 7a53c7e2 | 25 | 62 | 25 | 117 | 118 | 28 | 46%, 79% | passed |
| snapshot-founder | 3443 | 7a53c7e2 | 25 | 63 | 25 | 117 | 118 | 28 | 47%, 79% | passed |
| snapshot-founder | 3445 | 7a53c7e2 | 25 | 65 | 25 | 117 | 118 | 30 | 50%, 89% | passed |
| snapshot-founder | 3446 | 7a53c7e2 | 25 | 65 | 25 | 117 | 118 | 30 | 50%, 85% | passed |
| snapshot-founder | 3447 | 7a53c7e2 | 25 | 62 | 25 | 117 | 118 | 30 | 49%, 81% | passed |
| snapshot-founder | 3448 | 7a53c7e2 | 25 | 64 | 25 | 117 | 118 | 30 | 50%, 79% | passed |
| snapshot-founder | 3449 | 7a53c7e2 | 25 | 66 | 25 | 117 | 118 | 25 | 41%, 63% | passed |
| snapshot-founder | 3450 | 7a53c7e2 | 25 | 66 | 25 | 117 | 118 | 25 | 41%, 54% | passed |

## Snapshots, with the wait after a start

**No history forked in 20 runs.** `snapshot-founder` passed at ten seeds, and `snapshot-seven` at eight of ten. At 3404 and 3405 the section ended without a quorum, so the last audit failed (D55).
At a load of 350, its elders had voted and decided nothing when the seven were put back. Those then abstained, as they had forgotten votes: that stall has since been mended.
In `joiners` no chunk was short, but none of the 50 newcomers was an adult in time, as on 0.3.0. The programs were debug builds with optimisation.

| run | seed | commit | nodes | seconds | faults | writes | reads | load | cores | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| snapshot-founder | 3402 | 55f8a00d | 25 | 66 | 25 | 117 | 118 | 71 | 70%, 92% | passed |
| snapshot-founder | 3401 | 55f8a00d | 25 | 65 | 25 | 117 | 118 | 71 | 70%, 92% | passed |
| snapshot-founder | 3403 | 55f8a00d | 25 | 66 | 25 | 117 | 118 | 71 | 70%, 92% | passed |
| snapshot-founder | 3404 | 55f8a00d | 25 | 69 | 25 | 117 | 118 | 72 | 68%, 92% | passed |
| snapshot-founder | 3405 | 55f8a00d | 25 | 65 | 25 | 117 | 118 | 83 | 64%, 92% | passed |
| snapshot-founder | 3406 | 55f8a00d | 25 | 62 | 25 | 117 | 118 | 83 | 64%, 92% | passed |
| snapshot-founder | 3407 | 55f8a00d | 25 | 65 | 25 | 117 | 118 | 83 | 64%, 92% | passed |
| snapshot-founder | 3408 | 55f8a00d | 25 | 59 | 25 | 117 | 118 | 83 | 65%, 85% | passed |
| snapshot-founder | 3409 | 55f8a00d | 25 | 65 | 25 | 117 | 118 | 73 | 59%, 81% | passed |
| snapshot-founder | 3410 | 55f8a00d | 25 | 70 | 25 | 117 | 118 | 73 | 61%, 81% | passed |
| snapshot-seven | 3401 | 43442236 | 30 | 195 | 45 | 103 | 105 | 365 | 95%, 99% | passed |
| snapshot-seven | 3403 | 43442236 | 30 | 191 | 45 | 103 | 103 | 365 | 95%, 99% | passed |
| snapshot-seven | 3402 | 43442236 | 30 | 176 | 45 | 103 | 103 | 365 | 95%, 99% | passed |
| snapshot-seven | 3404 | 43442236 | 30 | 206 | 45 | 103 | 103 | 353 | 95%, 99% | **broke D55** |
| snapshot-seven | 3405 | 43442236 | 30 | 209 | 45 | 103 | 103 | 353 | 95%, 99% | **broke D55** |
| snapshot-seven | 3406 | 43442236 | 30 | 181 | 45 | 103 | 105 | 365 | 93%, 99% | passed |
| snapshot-seven | 3407 | 43442236 | 30 | 158 | 45 | 103 | 105 | 361 | 96%, 99% | passed |
| snapshot-seven | 3408 | 43442236 | 30 | 172 | 45 | 103 | 105 | 351 | 95%, 99% | passed |
| snapshot-seven | 3409 | 43442236 | 30 | 168 | 45 | 103 | 105 | 361 | 95%, 99% | passed |
| snapshot-seven | 3410 | 43442236 | 30 | 171 | 45 | 103 | 105 | 351 | 95%, 99% | passed |
| quorum | 3411 | 43442236 | 53 | 441 | 128 | 1712 | 11589 | 409 | 80%, 99% | passed |
| joiners | 3411 | 43442236 | 80 | 333 | 93 | 1216 | 1216 | 175 | 78%, 99% | **broke D1, D6** |
| old-elders | 3411 | 43442236 | 36 | 235 | 139 | 133 | 247 | 80 | 70%, 98% | passed |
| power | 3411 | 43442236 | 24 | 127 | 119 | 1407 | 4116 | 83 | 78%, 96% | passed |

## The thirteenth check, of c6f02ea

That is the commit "audit: keep one of two identical test helpers for a re-founding", which has the round's last fixes.

**Broken: B7, in `worst-drops` (a) and `drops` (b), and D28, in `limits` (c).** Those are the open bugs P29, P9 and P33, but (a) was slower than P29 had been described. **`slow-wild` was stopped without a verdict, with 13 leavers still waiting (d).**
No read gave a wrong byte, no saved chunk was lost, and no honest process crashed. The only forks were the three that are made on purpose.

**61 of the 73 scenarios ran,** each once, and 57 passed. There was no time for these: `movers` `detours` `crowded` `greedy` `starved` `mishaps` `no-room` `edits` `small-disks` `splits` `wild` `hoods`.
Nor for second seeds: `liars` 1, `slow-wild` 303, `notices` 1101 and `drained` 1101. `doctor.py` was not run, and the judge has not changed since the twelfth check.
Two small changes to `audit` came after this check. With each, `slow-audit` 1301 and `audit` 1 ran again and passed, on 24ea2aa and 1ab0e90, at loads of 10 to 59 ([journal](bugs/audit-pages-too-long.md#the-sixth-attack)).

"Held here, broken by" names an [open bug](../docs/known-issues.md) that breaks the promise in a way which these runs did not meet. Those bugs were matched to the promises by their descriptions, and this check did not run their tests.

| | verdict | evidence |
|---|---|---|
| B7 | **BROKEN** (P9, P29) | `worst-drops` (a) and `drops` (b). Its rule held in 53 other runs. P3, P10, P30 and S15 break it too. |
| D28 | **BROKEN** (P33) | `limits` (c). |
| D22 | no leaver left too few copies; **in doubt** that each gets to go | `slow-wild` (d). Its rules held in the other runs. L9, H6, H25 and P38 can keep a leaver from going. |
| B1 | held here, **broken by L16** | 58 runs |
| B4, B13, D7, D75, D93 | held here, **broken by L10** | B4: 60 runs; B13: `old-disk`; D7: the rule for B4 and B13, in `old-disk`, `old-seven` and `old-elders`; D75: the rule for B4, in the same three; D93: `false-alarms` |
| B6 | held here, **broken by L10, W1** | 60 runs |
| B12, D47, D50 | held here, **broken by W10** | B12: the rule for B3 and D47; D47: 5 runs; D50: 5 runs |
| B14 | held here, **broken by L10, L12, L17, L18, S16, S20** | 57 runs |
| D1 | held here, **broken by H12, H23, P38** | 55 runs |
| D6 | held here, **broken by H27** | 55 runs |
| D8, D100 | held here, **broken by W1** | D8: 60 runs; D100: `false-founder`, `two-owners` |
| D9 | held here, **broken by P17, P34** | 25 runs |
| D14 | held here, **broken by S16, S20** | `stolen` |
| D16 | held here, **broken by W1, W27** | `refound` |
| D23, D108 | held here, **broken by L17** | D23: the rule for B7, in `last-copy`; D108: `outcast` |
| D25 | held here, **broken by P3, P32** | `full` |
| D26 | held here, **broken by P3, P10, S15** | the rule for B2 and B7, in `full` |
| D41, D63, D81 | held here, **broken by L12** | D41: 20 runs; D63: `undone`; D81: `came-back` |
| D51, D84 | held here, **broken by W12** | D51: 5 runs; D84: the rule for D51, in `revoked` |
| D52 | held here, **broken by L18, S20** | `provinces`, `stolen` |
| D54 | held here, **broken by W5** | 49 runs |
| D59 | held here, **broken by H26, S20** | `checkpoints`, `provinces` |
| D64 | held here, **broken by P16, S14** | `unseated` |
| D79 | held here, **broken by P37** | `audit-liars` |
| D109 | held here, **broken by S15** | `outage` |
| B2, B3, B5, D2, D3, D4, D5, D10, D12, D13, D30, D34, D40, D43, D44, D45, D46, D53, D55, D80 | held | Each by its rule in the judge, in four runs or more. |
| D15, D20, D21, D29, D31, D32, D35, D36, D37, D38, D39, D42, D48, D56, D57, D58, D60, D61, D68, D69, D70, D73, D76, D77, D82, D83, D85, D87, D88, D90, D92, D95, D96, D98, D101, D103, D105, D112, D114, D115, D116 | held | The same, in one to three runs. Several are tried only in part, as the eleventh check describes. |
| B8, B9, B11, D33, D49, D74, D78, D86, D91, D94, D97, D106 | held, by another promise's rule | B8 by B4; B9 by B2, in `drops`; B11 by B7 and D8; D33 by B3; D49 by B7, in `notices`; D74 by B2, in `last-copy`; D78 by D32, in `second-put`; D86 by B5; D91 by D54, in `forgotten`; D94 by D54, in `forgotten`; D97 by D37, in `refusals`; D106 by D54, in `forgotten`. B8, B9 and B11 are scaled down to under 200 nodes. |
| D11, D17, D67, D72, D111 | not checked now, **broken by open bugs** | D11 by H26; D17 by P31; D67 by P26; D72 by P36; D111 by P26. |
| B10, D18, D19, D24, D27, D62, D65, D66, D89, D102, D107 | not checked now | No run reached a rule that names them. The tenth and eleventh checks have their last verdicts. |
| D71, D99, D104, D110, D113 | not checked from outside | The tenth check names their tests. H6 breaks D104. |

These are release builds. Up to `drops`, four ran at a time on eight cores, while the full CI ran on the machine's other 24. From `withdrawn` on, 13 ran at a time on 28 cores, and so did the rest of those that were under way.
61 runs, 199 minutes in all: 5,194 faults, 44,837 writes and 127,792 reads.

| run | seed | commit | nodes | seconds | faults | writes | reads | load | cores | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| worst-drops | 1 | c6f02ea | 150 | 664 | 177 | 8100 | 8342 | 112 | 57%, 99% | **broke B7** |
| slow-audit | 1301 | c6f02ea | 20 | 328 | 37 | 188 | 188 | 130 | 61%, 99% | passed |
| checkpoints | 1501 | c6f02ea | 24 | 261 | 70 | 869 | 3955 | 50 | 69%, 99% | passed |
| audit-liars | 1501 | c6f02ea | 16 | 77 | 20 | 116 | 116 | 99 | 91%, 98% | passed |
| outcast | 1501 | c6f02ea | 36 | 73 | 80 | 86 | 106 | 130 | 88%, 99% | passed |
| old-contact | 1 | c6f02ea | 25 | 67 | 25 | 117 | 118 | 82 | 35%, 53% | passed |
| revoked | 1 | c6f02ea | 30 | 135 | 36 | 282 | 1339 | 40 | 35%, 48% | passed |
| undone | 1501 | c6f02ea | 20 | 116 | 51 | 119 | 122 | 42 | 33%, 39% | passed |
| came-back | 702 | c6f02ea | 20 | 131 | 40 | 119 | 122 | 35 | 37%, 55% | passed |

- (a) `worst-drops`: after seven neighbours had gone, 533 chunks had the same four sources, of which one was an elder. Their uplinks carry about 440 chunks in three minutes. **Only 48 were mended in 181 s, and 94 in 261 s,** which is a seventh of what the links carry.
  That is [P29](bugs/repair-stalls-on-slow-uplinks.md), but slower than its "three times", and more chunks were late than in the tenth check: 485, against 314 and 401. The keys differ from run to run, so one run neither shows nor excludes that a later fix has made it worse.
  The traffic was not traced. After seven elders had gone too, 374 were still short. All had five copies soon after the limits were lifted.
- (b) `drops`: the drop of 5% left no chunk short. After 30 more had gone within a minute, 454 chunks had the same four sources, none an elder. 223 chunks were short after 181 s, and 108 after 261 s.
  The links carry about 440 in three minutes, so that is [P9](bugs/large-drops.md), and as only half of that was mended, P29 too. It failed in the same way on 16b4a0b, and had passed in its last four runs.
- (c) `limits`: a node with a limit of 100 KB/s received 2.73 MB in 20 s. That is 137%, where the judge allows 131%. Up to 41 chunks were acknowledged in a second, as in the twelfth check. That is the open part of [P33](bugs/abandoned-uploads-pass-the-limit.md).
- (d) `slow-wild` waits for as long as leavers keep going, and the check's time ran out. Of 83 leavers on uplinks of 30 to 200 KB/s, 13 had not gone 1,059 s after the last fault. No chunk was short at the end, but the limits were never lifted, and nothing was read back.
  All nodes that stay were adults after 46 s, so this is not what [P38](bugs/newcomers-hold-each-other-up.md) describes, and no expected failure shows just this. The cause was not traced. The slow links and the small disks are the likely ones.
  The cut record, with the entries from the nodes' logs added by hand, breaks only the rule that a leaver gets to go. Without those entries the judge goes by stale holders, and wrongly names B1 too.
- `slow-audit` passed. Of its 18 audits on bad links, two passed and eight failed. The other eight were killed after 200 s, so what they would have said is not known.

## The twelfth check, of 0cb6b74

That is the commit "promises: record the eleventh check". It is ff4875c with the fixes to `audit` (P37), countersigned checkpoints (S20), leaving and handing over (L24, P35, P28), vouchers (L17),
restored elders and re-foundings (L10, W1), liveness (H27), H23 and P36.
P36's fix has [since been undone](bugs/lone-elder-repeats-itself.md#two-fixes-that-failed), and attacks led to further changes for P37, W30, S16, L12, L17, W1 and H27, which these runs did not have.

**Broken: D28, by the limit on downloads (a).** That is the open part of P33. Nothing else broke: no read gave a wrong byte, no saved chunk was lost, and no process crashed. The only forks were the three that are made on purpose.
`slow-audit` 1301, which failed on ff4875c, passes (b). So does `clocks` 303, but a seed does not fix the keys, so one pass does not show that its failure is gone.

**Only 21 of the 73 scenarios ran,** each once, as the check stopped at the broken promise. `worst-drops` 1 did not, so its failure (P29) stands.
Nor did these, which the fixes touch: `withdrawn` `purged` `false-alarms` `forgotten` `outcast` `undone` `came-back` `audit-liars` `stolen` `besieged` `old-contact` `old-founder` `slow-leavers` `last-copy`.
The [open bugs](../docs/known-issues.md) break further promises, in ways that these runs did not meet.

These are release builds, four runs at a time on eight cores, which were often all busy. Builds and tests ran on the machine's other 24.
21 runs, 67 minutes in all: 2,119 faults, 15,451 writes and 61,410 reads.

| run | seed | commit | nodes | seconds | faults | writes | reads | load | cores | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| slow-audit | 1301 | 0cb6b74 | 20 | 332 | 37 | 208 | 208 | 100 | 62%, 100% | passed |
| clocks | 303 | 0cb6b74 | 62 | 194 | 282 | 989 | 5370 | 105 | 79%, 100% | passed |
| checkpoints | 1401 | 0cb6b74 | 24 | 274 | 62 | 857 | 3866 | 69 | 66%, 100% | passed |
| provinces | 1401 | 0cb6b74 | 142 | 180 | 158 | 752 | 2456 | 105 | 82%, 100% | passed |
| revoked | 1 | 0cb6b74 | 30 | 145 | 36 | 278 | 1356 | 78 | 41%, 58% | passed |
| old-seven | 1 | 0cb6b74 | 30 | 130 | 45 | 103 | 105 | 69 | 38%, 59% | passed |
| refound | 1401 | 0cb6b74 | 45 | 150 | 57 | 867 | 4177 | 66 | 66%, 99% | passed |
| leavers | 1401 | 0cb6b74 | 70 | 97 | 160 | 2123 | 3133 | 68 | 77%, 100% | passed |
| full | 1 | 0cb6b74 | 36 | 210 | 59 | 857 | 2225 | 42 | 65%, 99% | passed |
| drained | 1 | 0cb6b74 | 36 | 306 | 78 | 316 | 316 | 61 | 67%, 100% | passed |
| storm | 801 | 0cb6b74 | 127 | 394 | 342 | 1709 | 10514 | 90 | 75%, 100% | passed |
| waves | 1 | 0cb6b74 | 31 | 174 | 76 | 316 | 783 | 52 | 59%, 90% | passed |
| liars | 1001 | 0cb6b74 | 53 | 290 | 209 | 1202 | 8025 | 88 | 83%, 100% | passed |
| limits | 1001 | 0cb6b74 | 10 | 142 | 15 | 641 | 4639 | 106 | 88%, 100% | **broke D28** |
| audit | 1 | 0cb6b74 | 24 | 227 | 60 | 1216 | 1483 | 69 | 84%, 100% | passed |
| small-disks | 1401 | 0cb6b74 | 64 | 229 | 166 | 1074 | 6289 | 90 | 68%, 99% | passed |
| power | 1401 | 0cb6b74 | 24 | 137 | 119 | 1370 | 4353 | 65 | 63%, 90% | passed |
| smoke | 1401 | 0cb6b74 | 37 | 92 | 68 | 379 | 2112 | 61 | 62%, 77% | passed |
| false-founder | 1401 | 0cb6b74 | 10 | 58 | 32 | 1 | 0 | 57 | 63%, 87% | passed |
| far-fork | 1401 | 0cb6b74 | 10 | 122 | 29 | 190 | 0 | 32 | 13%, 24% | passed |
| two-owners | 1401 | 0cb6b74 | 20 | 114 | 29 | 3 | 0 | 32 | 13%, 24% | passed |

- (a) `limits`: a node with a limit of 100 KB/s received 2.79 MB in 20 s. That is 139%, where the judge allows 131%, and as much as before [P33](bugs/abandoned-uploads-pass-the-limit.md)'s fix. The pacer has not changed since ff4875c.
  In those 20 s, 148 chunks were acknowledged, up to 41 in a second, and that node had one of them by then. Each upload to it that is given up brings a window of 12.5 KB, which makes up to 92% of the limit,
  and the pacer makes up for at most 32 windows of a burst. That is the likely cause, by the record and by reading. The packets were not traced.
- (b) Of 18 audits on bad links, three passed, each with all 168 entries replayed. Seven failed, and after those and the other eight the next audit replayed all 168.
  Those eight were killed after 200 s, so what they would have said is not known. On ff4875c one was.
- The judge was [made stricter](changed-tests.md#the-scenarios-of-the-eleventh-check) for the last three rows. `false-founder` passes by both versions, and the other two ran with the new one.
  `doctor.py` caught 160 of 161. The miss was a new falsification, which put its rival entry after the restore and not before. It was corrected, run alone, and caught.

## The eleventh check, of ff4875c

**Broken: D54, by `audit` on a bad link (a).** That bug was known, and no scenario had reached it. Nothing else broke in the runs of the table below: no read gave a wrong byte, no saved chunk was lost, and no process crashed.
The only forks were those that three new scenarios make on purpose.

**Second-hand:** the day before, all 58 scenarios had run on this commit. That table and its records were lost with the machine, and only this summary is left. Of 60 runs, 58 passed, at peak loads of 20 to 103.
**`worst-drops` 1 failed (P29), and so did `clocks` 303:** a section lost its quorum for good, after three of its seven elders were wiped at 34, 74 and 86 s. Neither was run again, so both failures stand. `liars` 1 and `notices` 702 had been missed, and are below.

Of the 58 older scenarios, 41 ran now. These did not: `splits` `wild` `slow-wild` `quorum` `clocks` `drops` `worst-drops` `hoods` `full` `small-disks` `limits` `flood` `relayed` `mirrored` `private` `greedy` `crowded`.
The open bugs that the tenth check lists beside each promise are still open on this commit, though these runs did not meet them.

Fifteen scenarios are new. They try these promises from outside for the first time, each in one or two runs:

| | verdict | what was tried, and what was not |
|---|---|---|
| D54 on a bad link | **BROKEN** | `slow-audit` (a). |
| D76 | held | `held-up`: eight writes waited for frozen elders, while two or all of their copies were deleted or rotted. Each had four sound copies when it was acknowledged. |
| D79 | held in part | `audit-liars`: a pretender and a corrupter did not pass, a trickler cost 15 s, and no honest node was blamed. Not tried: made-up chunks (e), steering a proof, and stopping repair. |
| D85 | held in part | `alone`: three nodes served a reader while cut off, and after a restart gave no record and no map, and stored no write. Not tried: that they still serve repairs. |
| D92 | held in part | `far-fork`: readers about 60 entries behind a rival history, and 60 ahead, raised the alarm. Not tried: a captured section. |
| D93 | held | `false-alarms`: with four copies among seven elders a version took 11 s, and with two copies and a dead elder 105 s. |
| D95, D114 | held | `blind`: `put`, `cp`, `restore`, `mv`, `rm`, `audit` and a gateway's uploads all failed while the list could not come (f). The commands succeeded on a good link, but for the withdrawn record. |
| D100 | held | `two-owners`: all elders of the merged section had the alarm within a second, and three writes failed. `false-founder`: a reader with the notice of `clear-alarm` ignored the founder's rival, and one without it raised the alarm, which is S16. |
| D103 | held, for 75 s | `besieged`: 16 addresses made no node move even 1% of its allowance. That says little of a month. |
| D105 | held | `lagging`: with 2 s on every packet between nodes, a version took up to 14 s. |
| D107 | held in part | `starved`: all 31 chunks of a holder that fetched none had five copies after 131 s. Not tried: the radius. |
| D108 | held | `outcast`: ten last copies left a revoked node within 9 s. Three of them had only new holders. |
| D109 | held in part | `outage`: `put` waited a minute, and ended well 3 s after the nodes' return. Not tried: a holder's refusal, which takes a publisher that writes to single holders. |
| D112 | held | `one-zone`: a zone with 16 of 44 adults had five seats, and the section decided without it and one more elder. |
| D71, D99 | not checked from outside | No command gives out receipts, or signs a kept grant again. |
| D104, D110 | not checked from outside | They take holders that lie in ways that `liar` does not have. |
| D113 | not checked from outside | It is about 25,000 nodes. |

These are release builds, three runs at a time on eight cores that were set aside for them. Builds and tests ran on the machine's other 24. `doctor.py` caught 158 of 158.
The new rules have been seen to catch falsified records, but only that of `slow-audit` a faulty program.
61 runs, 170 minutes in all: 4,371 faults, 24,809 writes and 93,612 reads.

| run | seed | commit | nodes | seconds | faults | writes | reads | load | cores | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| notices | 702 | ff4875c | 129 | 459 | 386 | 1199 | 6212 | 83 | 60%, 97% | passed |
| liars | 1 | ff4875c | 52 | 288 | 167 | 1273 | 8387 | 86 | 67%, 97% | passed |
| old-seven | 1301 | ff4875c | 30 | 93 | 45 | 103 | 105 | 74 | 61%, 86% | passed |
| old-disk | 1301 | ff4875c | 30 | 218 | 46 | 314 | 1246 | 86 | 68%, 90% | passed |
| slow-audit | 1301 | ff4875c | 20 | 313 | 34 | 190 | 190 | 62 | 37%, 86% | **broke D54** (a) |
| blind | 1301 | ff4875c |  |  |  |  |  |  | 53%, 89% | no verdict: the run broke off (b) |
| held-up | 1301 | ff4875c | 20 | 67 | 103 | 132 | 377 | 47 | 28%, 38% | passed |
| lagging | 1301 | ff4875c | 14 | 133 | 15 | 72 | 334 | 47 | 21%, 25% | passed |
| far-fork | 1301 | ff4875c | 10 | 123 | 29 | 192 | 0 | 48 | 21%, 28% | passed |
| two-owners | 1301 | ff4875c |  |  |  |  |  |  | 14%, 30% | no verdict: the run broke off (c) |
| false-founder | 1301 | ff4875c | 10 | 59 | 32 | 1 | 0 | 48 | 10%, 14% | passed (d) |
| alone | 1301 | ff4875c | 16 | 144 | 21 | 363 | 963 | 48 | 13%, 20% | passed |
| audit-liars | 1301 | ff4875c | 16 | 75 | 21 | 116 | 116 | 46 | 13%, 15% | passed (e) |
| outcast | 1301 | ff4875c | 36 | 59 | 110 | 86 | 106 | 41 | 17%, 25% | passed |
| outage | 1301 | ff4875c | 9 | 123 | 11 | 105 | 103 | 40 | 14%, 21% | passed |
| starved | 1301 | ff4875c | 12 | 169 | 43 | 76 | 76 | 51 | 32%, 70% | passed |
| besieged | 1301 | ff4875c | 8 | 122 | 12 | 56 | 56 | 44 | 24%, 54% | passed |
| one-zone | 1301 | ff4875c | 44 | 90 | 45 | 286 | 693 | 51 | 60%, 78% | passed |
| false-alarms | 1301 | ff4875c | 18 | 203 | 39 | 124 | 122 | 66 | 64%, 93% | passed |
| smoke | 1301 | ff4875c | 46 | 100 | 62 | 424 | 2275 | 78 | 75%, 91% | passed |
| blind | 1301 | ff4875c | 12 | 154 | 29 | 116 | 68 | 78 | 61%, 94% | passed (f) |
| two-owners | 1301 | ff4875c | 20 | 118 | 29 | 3 | 0 | 73 | 40%, 67% | passed |
| false-founder | 1301 | ff4875c | 10 | 61 | 32 | 1 | 0 | 59 | 34%, 46% | passed |
| slow-audit | 1301 | ff4875c | 20 | 313 | 37 | 190 | 190 | 72 | 41%, 67% | **broke D54** (a) |
| old-elders | 1301 | ff4875c | 36 | 198 | 139 | 133 | 289 | 66 | 47%, 67% | passed |
| old-contact | 1301 | ff4875c | 25 | 60 | 25 | 117 | 118 | 67 | 50%, 59% | passed |
| refound | 1301 | ff4875c | 45 | 151 | 57 | 869 | 4136 | 68 | 46%, 63% | passed |
| undone | 1301 | ff4875c | 20 | 114 | 51 | 119 | 122 | 74 | 43%, 77% | passed |
| came-back | 1301 | ff4875c | 20 | 132 | 40 | 119 | 122 | 83 | 55%, 93% | passed |
| leavers | 1301 | ff4875c | 70 | 122 | 162 | 2214 | 3857 | 77 | 68%, 97% | passed |
| waves | 1301 | ff4875c | 31 | 175 | 76 | 316 | 782 | 83 | 50%, 96% | passed |
| drained | 1301 | ff4875c | 32 | 306 | 66 | 316 | 316 | 80 | 42%, 88% | passed |
| revoked | 1301 | ff4875c | 30 | 155 | 36 | 275 | 1370 | 76 | 31%, 47% | passed |
| stolen | 1301 | ff4875c | 29 | 114 | 48 | 297 | 1000 | 67 | 33%, 42% | passed |
| checkpoints | 1301 | ff4875c | 24 | 255 | 67 | 872 | 3840 | 61 | 47%, 88% | passed |
| audit | 1301 | ff4875c | 24 | 173 | 60 | 800 | 933 | 59 | 49%, 89% | passed |
| audit-liars | 1301 | ff4875c | 16 | 69 | 20 | 116 | 116 | 66 | 43%, 66% | passed |
| forgotten | 1301 | ff4875c | 20 | 277 | 167 | 123 | 126 | 90 | 53%, 79% | passed |
| provinces | 1301 | ff4875c | 142 | 178 | 156 | 749 | 2384 | 78 | 61%, 76% | passed |
| old-steward | 1301 | ff4875c | 20 | 114 | 35 | 298 | 1054 | 78 | 58%, 79% | passed |
| refusals | 1301 | ff4875c | 41 | 288 | 64 | 644 | 2656 | 78 | 58%, 78% | passed |
| old-founder | 1301 | ff4875c | 25 | 61 | 25 | 117 | 118 | 84 | 39%, 50% | passed |
| scattered | 1301 | ff4875c | 130 | 186 | 130 | 568 | 1601 | 71 | 62%, 80% | passed |
| slow-leavers | 1301 | ff4875c | 46 | 292 | 121 | 916 | 916 | 66 | 55%, 77% | passed |
| ghosts | 1301 | ff4875c | 40 | 302 | 72 | 116 | 116 | 59 | 30%, 61% | passed |
| movers | 1301 | ff4875c | 60 | 359 | 246 | 1651 | 10656 | 60 | 30%, 60% | passed |
| mishaps | 1301 | ff4875c | 32 | 200 | 105 | 367 | 861 | 63 | 23%, 34% | passed |
| second-put | 1301 | ff4875c | 20 | 71 | 67 | 190 | 501 | 64 | 34%, 48% | passed |
| spared | 1301 | ff4875c | 20 | 219 | 53 | 542 | 2090 | 64 | 31%, 47% | passed |
| unseated | 1301 | ff4875c | 26 | 114 | 36 | 562 | 1577 | 65 | 23%, 40% | passed |
| last-copy | 1301 | ff4875c | 96 | 263 | 159 | 324 | 6318 | 65 | 46%, 88% | passed |
| power | 1301 | ff4875c | 24 | 133 | 119 | 1466 | 4209 | 68 | 63%, 89% | passed |
| storm | 1301 | ff4875c | 136 | 421 | 359 | 1979 | 12033 | 79 | 61%, 95% | passed |
| purged | 1301 | ff4875c | 16 | 190 | 17 | 74 | 355 | 74 | 61%, 99% | passed |
| withdrawn | 1301 | ff4875c | 19 | 330 | 24 | 364 | 1544 | 83 | 57%, 99% | passed |
| no-room | 1301 | ff4875c | 18 | 157 | 23 | 356 | 1230 | 53 | 52%, 75% | passed |
| detours | 1301 | ff4875c | 44 | 148 | 55 | 491 | 1500 | 38 | 37%, 62% | passed |
| meddled | 1301 | ff4875c | 20 | 90 | 31 | 261 | 834 | 37 | 33%, 43% | passed |
| edits | 1301 | ff4875c | 20 | 140 | 47 | 367 | 1257 | 36 | 37%, 59% | passed |
| name-lag | 1301 | ff4875c | 20 | 104 | 19 | 27 | 78 | 37 | 29%, 61% | passed |
| denied | 1301 | ff4875c | 20 | 104 | 46 | 272 | 978 | 39 | 11%, 17% | passed |

- (a) The nodes had all 165 or 166 entries. An audit whose link went silent midway, or fell to 1,000 or 4,000 B/s, said that they had dropped the older ones, and exited with 0. The next audit, on a good link, replayed none.
  In the first run that befell 1 of 15 audits. The scenario was then made harder, so that a shorter history counts as old, and it befell 9 of 18. Audits that were slow from their start failed, or were killed after 200 s.
- (b) The harness's fault: it deleted a folder that was not there.
- (c) The harness's fault: no ticket led the staff to the five members, so the re-founding was refused. One of them is now the stable contact.
- (d) This run says little. The reader without the notice looked second, and raised no alarm either, probably as the first had passed the notice on. It now looks first, and raises it.
- (e) This run also planted 30 made-up chunks on a member, but they were gone from its `chunks/` by the end of the audit. So that showed nothing, and was taken out.
- (f) A list of 256 KB did not arrive on a link of 10 KB/s either: commands gave up within 46 s, most with over 400 KB received, and a gateway still refused after a minute. On a good link each command received 550 to 790 KB. No line of the list promises more, and it was not traced.

## The tenth check, of 2b60f8b and 683cf66

**Broken: B7 (P29), and D1 and D6 (P38).** No read gave a wrong byte, no saved chunk was lost, no history forked, and no honest process crashed.

The last code is 2b60f8b, which differs from 683cf66 by one condition in the proofs before a deletion (P32). **Only 24 of the 58 scenarios ran on these two:** 16 on 2b60f8b, and 8 on 683cf66.
The other 34 have not run on them, though many of those have failed in earlier checks. With the ninth check's twelve, all 58 have been run on 2eb75a7, which is before the last fixes. There `drained` broke off (g).

A verdict is of 2b60f8b, unless it is marked: † is of 683cf66, and ‡ of 2eb75a7 or 3be72ec.
"Held" means that no run on that commit or a later one broke it. "Held here, broken by" names an [open bug](../docs/known-issues.md) that breaks it in a way which these runs did not meet, and which has a test that is expected to fail.
Those bugs were matched to the promises by their descriptions. So were the tests that are named for what is not checked from outside, which this check did not run.

| | verdict | evidence, or what else checks it |
|---|---|---|
| B7 | **BROKEN** (P29), on 683cf66 | `worst-drops` (a). It held in every other run. P3, P9, P10, P28, P30, P35 and S15 break it too. |
| D1, D6 | **BROKEN** (P38), on 683cf66 | `slow-wild` (b). The judge has one rule for both. It was newcomers that waited, and no dead adult stayed. H12 and H23 break D1 too. |
| D17† | held here, **broken by P31** | `detours` failed on 2eb75a7, and passes since the fix (e). Large chunks are still open. |
| D28† | held here, **broken by P33** | `limits` (f). |
| D9 | held here, **broken by P17 and P34** | The ninth check's removal of a healthy elder did not recur in two runs of its seed. Nothing has been fixed. |
| D22, D77 | held here, **broken by L24** | No leaver left too few copies. L9, H6, H25 and P38 can keep one from going. |
| B12, D47†, D50 | held here, **broken by W10** | `purged`, `notices` and, on 2eb75a7, `withdrawn`. `purged` has passed by luck before. |
| B4, B6, B13‡, D7, D75 | held here, **broken by L10** | `old-seven` and, on 2eb75a7, `old-disk` and `old-founder`. None rolls a whole file system back. W1 breaks B6 too. Two verdicts below name B4, but neither run had a fork (c, d). |
| B1 | held here, **broken by L16** | Each acknowledgment is checked against the disks. |
| B14 | held here, **broken by L10, L12, L17, L18 and L24** | Each saved chunk was on a disk at the end, and each acknowledged version in its log. |
| D8 | held here, **broken by W1** |  |
| D11† | held here, **broken by H26** |  |
| D14‡, D52, D59 | held here, **broken by S20** | `provinces` and, on 2eb75a7, `stolen` and `checkpoints`. L18 breaks D52 too, and H26 D59. |
| D16 | held here, **broken by W27** | `refound`, `undone`, `came-back` and `provinces`. |
| D23‡ | held here, **broken by L17 and P35** | `mishaps` and `last-copy`, by the rule for B7. |
| D25, D26 | held here, **broken by P3** | `no-room`, `small-disks` and `full`. P32 breaks D25 too, and P10 and S15 D26. |
| D41, D63, D81 | held here, **broken by L12** |  |
| D51, D84 | held here, **broken by W12** | `revoked` and `notices`. |
| D54 | held here, **broken by W5** | `audit` and, on 3be72ec, `forgotten`. |
| D64‡ | held here, **broken by P16 and S14** | `unseated`. |
| D67‡, D111‡ | held here, **broken by P26** | `crowded`. Nothing here tries 512 sources. |
| D72‡ | held here, **broken by P36** | `crowded`. |
| D55 | held, after a fix | It broke on 2eb75a7 (c), which is P37. Read (d) too. |
| D73† | held | `old-steward`. W11 is fixed. |
| B2, B3, B5, B10‡ | held | No read gave a wrong byte, and no entry came without a quorum. |
| B8, B9, B11 | held, scaled down | By the rules for B2, B4 and B7, with under 200 nodes and about a dozen sections. [The simulator](simulator.md) has larger networks. |
| D2 to D5, D10, D12, D13, D15, D18, D20, D21, D24, D30, D34, D40, D43 to D46, D53, D70†, D80 | held | Each has a rule in the judge. Several are tried only in part, as the scenarios and the earlier checks describe. |
| D19, D27, D29, D31, D32, D35 to D39, D42, D48, D56, D58, D60 to D62, D65, D66, D68, D69, D82, D102, D116 | held‡ | The same. |
| D83, D87, D88, D90, D96, D98, D101, D115 | held in the ninth check | No run of this check reached their rules. |
| D33, D49†, D74‡, D78‡, D86, D89†, D91‡, D94‡, D106‡ | held, by another promise's rule | D33 by B3; D49 in `notices`; D74 in `last-copy`; D78 in `second-put`; D86 by B5; D89 in `detours`; D91, D94 and D106 in `forgotten`. |
| D97 | held in the ninth check, by another promise's rule | `refusals`. |
| D57‡ | held for keys and secrets | Upgrades are not checked from outside, but by [`testing/upgrade/run`](../docs/upgrades.md#the-tests). |
| D71 | not checked from outside | `a_proof_of_saving_holds_only_as_it_is`, and the checker's **Receipts**. |
| D76 | not checked from outside | `s43`, `a_quick_write_is_not_acknowledged`. |
| D79 | not checked from outside | `audit::tests::liars`, `one_neighbour_that_invents_chunks_does_not_stop_repair`. |
| D85 | not checked from outside, but for one case in `old-disk` | `a_node_with_an_old_disk_gives_a_stranger_no_map_and_no_record`. |
| D92 | not checked from outside | `a_fork_raises_the_alarm_however_far_apart_its_branches_are`, `a_captured_section_cannot_absorb`. |
| D93 | not checked from outside | `false_alarms_cost_no_quorum_for_good`. |
| D95, D114 | not checked from outside | `put_does_not_go_by_old_takedowns`, and [W20](bugs/old-lists-of-takedowns.md)'s other tests. |
| D99 | not checked from outside | `a_replaced_key_cannot_give_a_kept_grant_another_name`. |
| D100 | not checked from outside | `a_merged_section_stops_after_a_side_is_wrongly_re_founded`, `the_founders_key_alone_stops_no_writes_once_the_root_has_retired_it`. W1 and S16 are open beside it. |
| D103 | not checked from outside | `strangers_alone_never_make_a_node_step_aside`. |
| D104 | not checked from outside | [H6](bugs/liars-keep-a-leaver.md)'s tests. |
| D105 | not checked from outside | `late_messages_do_not_cost_each_entry_a_minute_of_failed_rounds`. H12 is open for starved machines. |
| D107 | not checked from outside | `a_holder_that_claims_nothing_is_stood_in_for`, `four_neighbours_that_invent_chunks_do_not_shrink_a_newcomer_with_room`. |
| D108 | not checked from outside | `a_revoked_node_hands_over_a_last_copy_under_a_revoked_grant_that_its_holders_miss`. |
| D109 | not checked from outside | `a_publisher_that_writes_to_single_holders_cannot_take_the_room_for_repair`, `a_write_is_refused_for_full_disks_only_if_they_stay_full`. |
| D110 | not checked from outside | `no_excuse_lets_two_holders_that_pass_inquiries_block_a_patient_write`. S14 is open for other writes. |
| D112 | not checked from outside | `a_section_survives_the_loss_of_its_largest_zone_and_one_more_elder`. P13 is open. |
| D113 | not checked from outside | The simulation in [P9](bugs/large-drops.md). |

These are release builds, with two runs at a time on six cores, and at the end one more on four others. `doctor.py` caught 135 of 135.
24 runs, 87 minutes in all: 2,830 faults, 25,384 writes and 77,199 reads.

| run | seed | commit | nodes | seconds | faults | writes | reads | load | cores | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| slow-wild | 1002 | 683cf66 | 109 | 598 | 328 | 1757 | 3353 | 59 | 70%, 100% | **broke D1, D6** (b) |
| limits | 1001 | 683cf66 | 10 | 127 | 15 | 644 | 4858 | 59 | 36%, 66% | passed (f) |
| detours | 901 | 683cf66 | 48 | 181 | 59 | 528 | 1702 | 63 | 83%, 99% | passed |
| smoke | 1001 | 683cf66 | 30 | 110 | 64 | 453 | 2745 | 53 | 76%, 86% | passed (h) |
| notices | 1101 | 683cf66 | 135 | 475 | 454 | 1307 | 6836 | 116 | 66%, 100% | passed |
| worst-drops | 1 | 683cf66 | 150 | 644 | 177 | 8100 | 8318 | 107 | 49%, 99% | **broke B7** (a) |
| old-steward | 1 | 683cf66 | 20 | 103 | 31 | 311 | 1009 | 33 | 30%, 49% | passed |
| audit | 1 | 683cf66 | 24 | 141 | 60 | 552 | 644 | 30 | 48%, 94% | passed |
| full | 1 | 2b60f8b | 36 | 165 | 59 | 738 | 2171 | 28 | 19%, 43% | passed |
| storm | 801 | 2b60f8b | 131 | 396 | 418 | 1786 | 11928 | 61 | 48%, 86% | passed |
| drained | 1101 | 2b60f8b | 30 | 295 | 52 | 316 | 316 | 44 | 42%, 62% | passed |
| no-room | 1104 | 2b60f8b | 18 | 144 | 23 | 320 | 1176 | 33 | 9%, 14% | passed |
| refound | 1104 | 2b60f8b | 45 | 140 | 57 | 903 | 4152 | 44 | 27%, 44% | passed |
| waves | 1 | 2b60f8b | 31 | 170 | 76 | 316 | 812 | 64 | 19%, 56% | passed |
| liars | 1001 | 2b60f8b | 51 | 283 | 183 | 1280 | 8999 | 59 | 43%, 84% | passed |
| purged | 1 | 2b60f8b | 16 | 187 | 17 | 74 | 440 | 49 | 30%, 52% | passed |
| came-back | 702 | 2b60f8b | 20 | 129 | 40 | 119 | 122 | 44 | 6%, 12% | passed |
| provinces | 1104 | 2b60f8b | 142 | 154 | 156 | 731 | 2225 | 47 | 59%, 100% | passed |
| leavers | 1104 | 2b60f8b | 70 | 95 | 162 | 2115 | 3069 | 47 | 66%, 96% | passed |
| old-seven | 1 | 2b60f8b | 30 | 114 | 45 | 103 | 105 | 45 | 12%, 20% | passed |
| small-disks | 1104 | 2b60f8b | 60 | 224 | 148 | 1238 | 6945 | 44 | 41%, 65% | passed |
| revoked | 1 | 2b60f8b | 30 | 137 | 36 | 282 | 1379 | 37 | 13%, 18% | passed |
| power | 1104 | 2b60f8b | 24 | 104 | 119 | 1292 | 3773 | 37 | 40%, 54% | passed |
| undone | 1104 | 2b60f8b | 20 | 111 | 51 | 119 | 122 | 41 | 5%, 11% | passed |

Before those came 2eb75a7, and 3be72ec, which has the first form of the last fixes. 53 runs, 177 minutes in all: 5,849 faults, 50,948 writes and 164,272 reads.

| run | seed | commit | nodes | seconds | faults | writes | reads | load | cores | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| limits | 1001 | 2eb75a7 | 10 | 126 | 15 | 625 | 4714 | 29 | 41%, 83% | passed (f) |
| slow-wild | 1002 | 2eb75a7 | 118 | 630 | 398 | 1808 | 3513 | 109 | 66%, 93% | **broke B4, D55** (c) |
| detours | 901 | 2eb75a7 | 44 | 200 | 55 | 600 | 2030 | 56 | 72%, 90% | **broke D17** (e) |
| liars | 1001 | 2eb75a7 | 53 | 295 | 201 | 1361 | 8758 | 218 | 72%, 96% | passed |
| worst-drops | 1 | 2eb75a7 | 150 | 621 | 177 | 8100 | 8336 | 216 | 45%, 97% | **broke B7** (a) |
| purged | 1101 | 2eb75a7 | 16 | 180 | 17 | 74 | 429 | 106 | 55%, 97% | passed |
| old-steward | 1101 | 2eb75a7 | 20 | 111 | 31 | 317 | 1045 | 53 | 26%, 35% | passed |
| stolen | 1101 | 2eb75a7 | 29 | 96 | 48 | 287 | 898 | 223 | 33%, 49% | passed |
| checkpoints | 1101 | 2eb75a7 | 24 | 216 | 59 | 766 | 3265 | 175 | 53%, 96% | passed |
| revoked | 1101 | 2eb75a7 | 30 | 120 | 36 | 265 | 1232 | 108 | 18%, 33% | passed |
| withdrawn | 1101 | 2eb75a7 | 19 | 329 | 24 | 374 | 1569 | 96 | 18%, 38% | passed |
| old-disk | 1101 | 2eb75a7 | 30 | 209 | 46 | 324 | 1247 | 86 | 19%, 30% | passed |
| old-founder | 1101 | 2eb75a7 | 25 | 60 | 25 | 117 | 118 | 63 | 20%, 39% | passed |
| name-lag | 1101 | 2eb75a7 | 20 | 101 | 19 | 27 | 78 | 62 | 23%, 37% | passed |
| power | 1101 | 2eb75a7 | 24 | 118 | 119 | 1196 | 3958 | 70 | 27%, 34% | passed |
| mishaps | 1101 | 2eb75a7 | 32 | 192 | 107 | 327 | 804 | 69 | 24%, 44% | passed |
| full | 1101 | 2eb75a7 | 36 | 177 | 59 | 804 | 2267 | 81 | 27%, 56% | passed |
| storm | 1101 | 2eb75a7 | 142 | 377 | 368 | 1771 | 11214 | 99 | 57%, 77% | passed |
| quorum | 1101 | 2eb75a7 | 53 | 392 | 128 | 1772 | 12505 | 104 | 55%, 89% | passed |
| drained | 1101 | 2eb75a7 |  |  |  |  |  |  | 32%, 35% | no verdict: the run broke off (g) |
| ghosts | 1101 | 2eb75a7 | 40 | 299 | 72 | 116 | 116 | 113 | 18%, 63% | passed |
| audit | 1101 | 2eb75a7 | 24 | 123 | 60 | 372 | 412 | 118 | 21%, 51% | passed |
| forgotten | 1101 | 2eb75a7 | 20 | 268 | 167 | 123 | 126 | 162 | 13%, 21% | passed |
| spared | 1101 | 2eb75a7 | 20 | 235 | 55 | 560 | 2312 | 171 | 19%, 30% | passed |
| second-put | 1101 | 2eb75a7 | 20 | 78 | 67 | 198 | 528 | 171 | 22%, 28% | passed |
| meddled | 1101 | 2eb75a7 | 20 | 98 | 31 | 297 | 918 | 124 | 22%, 32% | passed |
| edits | 1101 | 2eb75a7 | 20 | 142 | 43 | 373 | 1387 | 104 | 21%, 28% | passed |
| denied | 1101 | 2eb75a7 | 20 | 110 | 45 | 293 | 1115 | 73 | 19%, 33% | passed |
| no-room | 1101 | 2eb75a7 | 18 | 141 | 23 | 320 | 1148 | 48 | 17%, 31% | passed |
| waves | 1101 | 2eb75a7 | 31 | 172 | 76 | 316 | 818 | 47 | 29%, 70% | passed |
| leavers | 1101 | 2eb75a7 | 70 | 90 | 162 | 2173 | 3330 | 60 | 51%, 70% | passed |
| last-copy | 1101 | 2eb75a7 | 96 | 261 | 159 | 324 | 6417 | 99 | 26%, 61% | passed |
| unseated | 1101 | 2eb75a7 | 26 | 112 | 37 | 547 | 1422 | 68 | 24%, 36% | passed |
| greedy | 1101 | 2eb75a7 | 12 | 129 | 16 | 146 | 206 | 99 | 22%, 34% | passed |
| crowded | 1101 | 2eb75a7 | 12 | 176 | 21 | 872 | 1030 | 68 | 21%, 35% | passed |
| relayed | 1101 | 2eb75a7 | 16 | 157 | 18 | 545 | 1804 | 60 | 20%, 35% | passed |
| flood | 1101 | 2eb75a7 | 16 | 62 | 16 | 213 | 1106 | 62 | 52%, 64% | passed |
| private | 1101 | 2eb75a7 | 16 | 37 | 21 | 146 | 300 | 61 | 54%, 62% | passed |
| mirrored | 1101 | 2eb75a7 | 20 | 88 | 25 | 230 | 725 | 66 | 35%, 62% | passed |
| clocks | 1101 | 2eb75a7 | 55 | 199 | 264 | 1042 | 5856 | 87 | 45%, 83% | passed |
| small-disks | 1101 | 2eb75a7 | 59 | 238 | 150 | 1325 | 6665 | 164 | 68%, 98% | passed |
| drops | 1101 | 2eb75a7 | 150 | 270 | 225 | 8141 | 8253 | 217 | 70%, 97% | passed |
| movers | 1101 | 2eb75a7 | 60 | 276 | 279 | 1420 | 8129 | 164 | 53%, 96% | passed |
| slow-leavers | 1101 | 2eb75a7 | 46 | 233 | 121 | 916 | 916 | 132 | 42%, 73% | passed |
| wild | 1101 | 2eb75a7 | 170 | 367 | 692 | 1932 | 11100 | 92 | 52%, 88% | passed |
| notices | 1101 | 2eb75a7 | 162 | 459 | 502 | 1296 | 6492 | 96 | 62%, 95% | **broke B4, D55** (d) |
| hoods | 1101 | 2eb75a7 | 100 | 355 | 185 | 2950 | 11583 | 122 | 53%, 94% | passed |
| detours | 901 | 3be72ec | 44 | 137 | 55 | 485 | 1419 | 63 | 26%, 55% | passed |
| old-steward | 1 | 3be72ec | 20 | 115 | 31 | 311 | 1096 | 63 | 25%, 55% | passed |
| limits | 1001 | 3be72ec | 10 | 121 | 15 | 636 | 4798 | 55 | 26%, 82% | passed (f) |
| audit | 1 | 3be72ec | 24 | 126 | 60 | 430 | 476 | 57 | 23%, 65% | passed |
| forgotten | 1102 | 3be72ec | 20 | 267 | 167 | 123 | 126 | 49 | 13%, 36% | passed |
| refound | 1102 | 3be72ec | 45 | 134 | 57 | 862 | 4163 | 50 | 20%, 35% | passed |

- (a) [P29](bugs/repair-stalls-on-slow-uplinks.md). On 683cf66, 314 chunks lacked a holder 182 s after seven neighbours had gone, and 191 after 261 s. On 2eb75a7 it was 401 and 297, and 248 after the elders had gone too.
  All could be read at the end. Both are worse than the ninth check's 141 and 87. The keys differ from run to run, and why it was worse was not traced.
- (b) **New: [P38](bugs/newcomers-hold-each-other-up.md).** On uplinks of 30 to 200 KB/s, 68 leavers waited, and none went for 410 s. 24 nodes that stay were no adults 320 s after the last fault, and five of them had been demoted.
  All leavers had gone about a minute after the limits were lifted. Nothing was lost. The same seed has now failed three times, each time in another way.
- (c) **New, and fixed: [P37](bugs/audit-pages-too-long.md).** An audit said that no member gives an entry, while six elders on slow uplinks had it. That breaks D55. The judge's rule names B4 too, but there was no fork, and the next audit passed.
  On 683cf66 no audit of the same seed found such a fault.
- (d) The same message, but here it was true: all nine nodes that had the entry were cut off from 150 s to 208 s, and the audit ended at 205 s. D54 demands a failure then, so this is not counted as a bug.
  The judge's rule makes no exception for a cut, and has not been changed. So it can fail such a run again.
- (e) [P31](bugs/no-elder-in-reach.md), as in the ninth check. It passes on 3be72ec and 683cf66.
- (f) The download was 120% of its limit on 2eb75a7, 110% on 3be72ec and 118% on 683cf66, where the judge allows 131%. As it passed without the fix too, these runs do not show that [P33](bugs/abandoned-uploads-pass-the-limit.md)'s fix works.
- (g) The harness's fault, before any fault: the keys made more than two sections. The set-up is [mended](changed-tests.md), and the same seed passes on 2b60f8b.
- (h) With the recorder [mended](changed-tests.md) for the ninth check's race. Of six nodes that were asked to leave straight after their start, five met that race before, and none after.

## The ninth check, of afa53a5 and 2eb75a7

These are release builds. **All 58 scenarios ran on afa53a5.** 2eb75a7 has one more change, to how a map accepts a re-founding, and 12 scenarios ran on it.
85 runs, 313 minutes in all: 11,276 faults, 76,815 writes and 274,780 reads. They had eight or sixteen cores, for four to nine runs on each eight.

**Broken: B7 (P29), D17 (P31), D28 and D9.** No read gave a wrong byte, no saved chunk was lost, no history forked, and no honest process crashed.

"Held" means that no run on these two commits broke it. "Held here, broken by" names an [open bug](../docs/known-issues.md) that breaks it in a way which these runs did not meet, and which has a test that is expected to fail.
Those bugs were matched to the promises by their descriptions. So were the tests that are named for what is not checked from outside, which this check did not run.

| | verdict | evidence, or what else checks it |
|---|---|---|
| B7 | **BROKEN** (P29) | `worst-drops` (a). It held in every other run. P3, P9, P10, P28, P30 and S15 break it too. |
| D17 | **BROKEN** (P31) for a version | `detours` (b). It held for chunks, round a hung holder, five holders and seven elders. |
| D28 | **BROKEN** for the limit on downloads | `limits` (c). Uploads, the allowance and the pause held. |
| D9 | **BROKEN** (probably P17) | `slow-wild` (d). |
| B12, D47, D50 | held here, **broken by W10** | `purged` broke D50 on 8f69dae, and passed its four later runs that could be set up. It has passed by luck before. W11 can undo a withdrawal. |
| B4, B6, B13, D7, D75 | held here, **broken by L10** | `old-disk`, `old-seven`, `old-elders`, `old-founder` and `old-contact`. None rolls a whole file system back. W1 breaks B6 too. |
| B1 | held here, **broken by L16** | Each acknowledgment is checked against the disks. |
| B14 | held here, **broken by L10, L12, L17 and L18** | Each saved chunk was on a disk at the end, and each acknowledged version in its log. |
| D1 | held here, **broken by H12** |  |
| D8 | held here, **broken by W1** |  |
| D14, D52, D59 | held here, **broken by S20** | `stolen`, `checkpoints` and `provinces`. L18 breaks D52 too. |
| D16 | held here, **broken by W27** | `refound`, `undone`, `came-back` and `provinces`. |
| D23 | held here, **broken by L17** | `mishaps` and `last-copy`, by the rule for B7. |
| D25, D26 | held here, **broken by P3** | `no-room`, `small-disks`, `full` and `hoods`. P10 and S15 break D26 too. |
| D41, D63, D81 | held here, **broken by L12** |  |
| D51, D84 | held here, **broken by W12** | `revoked` and `scattered`. |
| D54 | held here, **broken by W5** | `audit` and `forgotten`. |
| D64 | held here, **broken by P16** | `unseated`. |
| D67, D111 | held here, **broken by P26** | `crowded`. Nothing here tries 512 sources. |
| D73 | held here, **broken by W11** | `old-steward`. |
| B2, B3, B5, B10 | held | No read gave a wrong byte, and no entry came without a quorum. |
| B8, B9, B11 | held, scaled down | By the rules for B2, B4 and B7, with under 200 nodes and about 14 sections. [The simulator](simulator.md) has larger networks. |
| D22, D40 | held, but for two faults of the harness | (e) and (f). No leaver left too few copies, but H6 and H25 can keep one from going. |
| D2 to D6, D10 to D13, D15, D18 to D21, D24, D27, D29 to D32, D34 to D39, D42 to D46, D48, D53, D55, D56, D58, D60 to D62, D65, D66, D68 to D70, D72, D77, D80, D82, D83, D87, D88, D90, D96, D98, D101, D102, D115, D116 | held | Each has a rule in the judge. Several are tried only in part, as the scenarios and the earlier checks describe. |
| D33, D49, D74, D78, D86, D89, D91, D94, D97, D106 | held, by another promise's rule | D33 by B3; D49 in `notices`; D74 in `last-copy`; D78 in `second-put`; D86 by B5; D89 in `detours`; D91, D94 and D106 in `forgotten`; D97 in `refusals`. |
| D57 | held for keys and secrets | Upgrades are not checked from outside, but by [`testing/upgrade/run`](../docs/upgrades.md#the-tests). |
| D71 | not checked from outside | `a_proof_of_saving_holds_only_as_it_is`, and the checker's **Receipts**. |
| D76 | not checked from outside | `s43`, `a_quick_write_is_not_acknowledged`. |
| D79 | not checked from outside | `audit::tests::liars`, `one_neighbour_that_invents_chunks_does_not_stop_repair`. |
| D85 | not checked from outside, but for one case in `old-disk` | `a_node_with_an_old_disk_gives_a_stranger_no_map_and_no_record`. |
| D92 | not checked from outside | `a_fork_raises_the_alarm_however_far_apart_its_branches_are`, `a_captured_section_cannot_absorb`. |
| D93 | not checked from outside | `false_alarms_cost_no_quorum_for_good`. |
| D95, D114 | not checked from outside | `put_does_not_go_by_old_takedowns`, and [W20](bugs/old-lists-of-takedowns.md)'s other tests. |
| D99 | not checked from outside | `a_replaced_key_cannot_give_a_kept_grant_another_name`. |
| D100 | not checked from outside | `a_merged_section_stops_after_a_side_is_wrongly_re_founded`, `the_founders_key_alone_stops_no_writes_once_the_root_has_retired_it`. W1 and S16 are open beside it. |
| D103 | not checked from outside | `strangers_alone_never_make_a_node_step_aside`. |
| D104 | not checked from outside | [H6](bugs/liars-keep-a-leaver.md)'s tests. |
| D105 | not checked from outside | `late_messages_do_not_cost_each_entry_a_minute_of_failed_rounds`. H12 is open for starved machines. |
| D107 | not checked from outside | `a_holder_that_claims_nothing_is_stood_in_for`, `four_neighbours_that_invent_chunks_do_not_shrink_a_newcomer_with_room`. |
| D108 | not checked from outside | `a_revoked_node_hands_over_a_last_copy_under_a_revoked_grant_that_its_holders_miss`. |
| D109 | not checked from outside | `a_publisher_that_writes_to_single_holders_cannot_take_the_room_for_repair`, `a_write_is_refused_for_full_disks_only_if_they_stay_full`. |
| D110 | not checked from outside | `no_excuse_lets_two_holders_that_pass_inquiries_block_a_patient_write`. |
| D112 | not checked from outside | `a_section_survives_the_loss_of_its_largest_zone_and_one_more_elder`. P13 is open. |
| D113 | not checked from outside | The simulation in [P9](bugs/large-drops.md). |

| run | seed | commit | nodes | seconds | faults | writes | reads | load | cores | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| purged | 1 | afa53a5 | 16 | 172 | 17 | 74 | 337 | 480 | 63%, 95% | passed |
| worst-drops | 1 | afa53a5 | 150 | 633 | 177 | 8100 | 8345 | 466 | 71%, 99% | **broke B7** (a) |
| detours | 901 | afa53a5 | 44 | 198 | 55 | 631 | 2159 | 442 | 63%, 95% | **broke D17** (b) |
| full | 1 | afa53a5 | 36 | 177 | 59 | 747 | 2311 | 471 | 64%, 95% | passed |
| old-steward | 1 | afa53a5 | 20 | 117 | 33 | 330 | 1183 | 486 | 70%, 95% | passed |
| scattered | 901 | afa53a5 |  |  |  |  |  |  | 45%, 55% | no verdict: the run broke off (g) |
| withdrawn | 1 | afa53a5 | 19 | 330 | 24 | 398 | 1566 | 366 | 66%, 98% | passed |
| old-seven | 1 | afa53a5 | 30 | 114 | 45 | 103 | 105 | 357 | 45%, 60% | passed |
| slow-wild | 303 | afa53a5 | 135 | 473 | 476 | 1633 | 2860 | 352 | 73%, 99% | passed |
| drained | 1 | afa53a5 | 30 | 296 | 48 | 316 | 316 | 353 | 68%, 96% | passed |
| storm | 801 | afa53a5 | 122 | 423 | 431 | 1890 | 12013 | 245 | 83%, 99% | passed |
| no-room | 1001 | afa53a5 | 18 | 154 | 23 | 320 | 1212 | 203 | 86%, 99% | passed |
| waves | 1 | afa53a5 | 31 | 174 | 76 | 316 | 791 | 236 | 87%, 99% | passed |
| scattered | 901 | afa53a5 | 130 | 162 | 130 | 553 | 1527 | 243 | 88%, 99% | passed |
| refusals | 1001 | afa53a5 | 41 | 290 | 64 | 686 | 2765 | 217 | 60%, 98% | passed |
| drops | 303 | afa53a5 | 150 | 233 | 225 | 8139 | 8255 | 216 | 62%, 98% | passed |
| spared | 1 | afa53a5 | 20 | 236 | 51 | 556 | 2255 | 244 | 63%, 98% | passed |
| old-disk | 1 | afa53a5 | 30 | 212 | 46 | 325 | 1247 | 222 | 60%, 96% | passed |
| ghosts | 1 | afa53a5 | 40 | 301 | 72 | 116 | 116 | 153 | 43%, 92% | passed |
| movers | 1 | afa53a5 | 60 | 273 | 267 | 1410 | 8195 | 36 | 40%, 93% | passed |
| greedy | 702 | afa53a5 | 12 | 146 | 16 | 146 | 206 | 34 | 30%, 48% | passed |
| crowded | 1 | afa53a5 | 12 | 177 | 21 | 878 | 1046 | 34 | 32%, 44% | passed |
| quorum | 901 | afa53a5 | 53 | 377 | 128 | 1638 | 11743 | 135 | 56%, 96% | passed |
| clocks | 303 | afa53a5 | 71 | 204 | 301 | 989 | 5818 | 69 | 55%, 85% | passed |
| relayed | 702 | afa53a5 | 16 | 157 | 18 | 535 | 1774 | 53 | 55%, 83% | passed |
| old-contact | 1 | afa53a5 | 25 | 71 | 25 | 117 | 118 | 13 | 53%, 97% | passed |
| notices | 1001 | afa53a5 | 134 | 448 | 459 | 1272 | 6178 | 138 | 74%, 98% | passed |
| revoked | 1 | afa53a5 | 30 | 125 | 36 | 266 | 1260 | 139 | 76%, 96% | passed |
| storm | 1002 | afa53a5 | 133 | 412 | 342 | 1862 | 11521 | 148 | 85%, 100% | passed |
| wild | 1002 | afa53a5 | 193 | 368 | 735 | 1892 | 10297 | 127 | 84%, 100% | passed |
| purged | 1002 | afa53a5 | 16 | 197 | 17 | 74 | 334 | 149 | 86%, 100% | passed |
| small-disks | 1002 | afa53a5 | 66 | 223 | 173 | 1286 | 6669 | 142 | 86%, 100% | passed |
| audit | 1 | afa53a5 | 24 | 159 | 60 | 570 | 653 | 139 | 82%, 97% | passed |
| small-disks | 1001 | afa53a5 | 59 | 243 | 168 | 1378 | 6784 | 131 | 80%, 98% | passed |
| slow-leavers | 1001 | afa53a5 | 46 | 256 | 121 | 916 | 916 | 137 | 77%, 95% | passed |
| wild | 1001 | afa53a5 | 176 | 369 | 649 | 1931 | 11096 | 139 | 71%, 95% | passed |
| liars | 1001 | afa53a5 | 51 | 283 | 146 | 1282 | 8420 | 141 | 72%, 95% | **broke D40** (e) |
| slow-wild | 1002 | afa53a5 | 121 | 885 | 461 | 2035 | 4417 | 205 | 90%, 100% | **broke D9** (d) |
| scattered | 1002 | afa53a5 | 130 | 165 | 130 | 552 | 1476 | 143 | 84%, 99% | passed |
| forgotten | 1001 | afa53a5 | 20 | 276 | 167 | 123 | 126 | 124 | 60%, 96% | passed |
| mishaps | 1001 | afa53a5 | 32 | 225 | 106 | 339 | 807 | 124 | 57%, 94% | passed |
| movers | 1002 | afa53a5 | 60 | 384 | 231 | 1524 | 8003 | 168 | 89%, 100% | passed |
| full | 1002 | afa53a5 | 36 | 219 | 59 | 804 | 2681 | 120 | 80%, 99% | passed |
| leavers | 1002 | afa53a5 | 70 | 82 | 162 | 2144 | 3255 | 120 | 78%, 98% | passed |
| hoods | 1001 | afa53a5 | 100 | 389 | 185 | 2993 | 12185 | 414 | 69%, 99% | passed |
| checkpoints | 1001 | afa53a5 | 24 | 243 | 67 | 878 | 3845 | 263 | 59%, 88% | passed |
| notices | 1002 | afa53a5 | 131 | 666 | 353 | 1477 | 7661 | 453 | 86%, 100% | passed |
| old-elders | 1001 | afa53a5 | 36 | 196 | 139 | 133 | 301 | 263 | 60%, 87% | passed |
| splits | 1001 | afa53a5 | 181 | 340 | 559 | 1750 | 10441 | 364 | 71%, 100% | passed |
| name-lag | 1 | afa53a5 | 20 | 104 | 19 | 27 | 78 | 245 | 68%, 79% | passed |
| splits | 1003 | 2eb75a7 | 132 | 443 | 369 | 1913 | 9992 | 451 | 99%, 100% | passed |
| refound | 1003 | 2eb75a7 | 45 | 238 | 57 | 872 | 4154 | 416 | 100%, 100% | passed |
| undone | 1003 | 2eb75a7 | 20 | 136 | 51 | 119 | 122 | 327 | 100%, 100% | passed |
| came-back | 702 | 2eb75a7 | 20 | 147 | 40 | 119 | 122 | 365 | 100%, 100% | passed |
| purged | 1003 | afa53a5 |  |  |  |  |  |  | 100%, 100% | no verdict: the run broke off (h) |
| liars | 1001 | 2eb75a7 | 53 | 287 | 191 | 1265 | 8544 | 447 | 100%, 100% | passed, with the mended recorder (e) |
| second-put | 1 | afa53a5 | 20 | 92 | 67 | 222 | 628 | 423 | 86%, 99% | passed |
| meddled | 1 | afa53a5 | 20 | 141 | 35 | 347 | 1271 | 459 | 82%, 99% | passed |
| last-copy | 1001 | afa53a5 | 96 | 252 | 159 | 324 | 5702 | 459 | 76%, 100% | passed |
| provinces | 1003 | 2eb75a7 | 142 | 299 | 164 | 784 | 2704 | 441 | 99%, 100% | passed |
| smoke | 1003 | 2eb75a7 | 30 | 184 | 60 | 430 | 2327 | 448 | 100%, 100% | passed |
| denied | 1 | afa53a5 | 20 | 97 | 46 | 266 | 897 | 459 | 63%, 98% | passed |
| waves | 1002 | afa53a5 | 31 | 215 | 76 | 316 | 789 | 447 | 99%, 100% | passed |
| mirrored | 1 | afa53a5 | 20 | 99 | 25 | 264 | 831 | 453 | 60%, 79% | passed |
| no-room | 1002 | afa53a5 | 18 | 182 | 23 | 356 | 1321 | 377 | 99%, 100% | passed |
| came-back | 702 | afa53a5 | 20 | 133 | 40 | 119 | 122 | 411 | 71%, 99% | passed |
| provinces | 1001 | afa53a5 | 142 | 173 | 158 | 770 | 2459 | 365 | 85%, 99% | passed |
| refound | 1001 | afa53a5 | 45 | 148 | 57 | 872 | 4173 | 347 | 86%, 100% | passed |
| leavers | 1001 | afa53a5 | 70 | 126 | 162 | 2177 | 3572 | 368 | 86%, 98% | passed |
| power | 1001 | afa53a5 | 24 | 139 | 119 | 1384 | 4089 | 284 | 74%, 98% | passed |
| limits | 1001 | afa53a5 | 10 | 133 | 15 | 648 | 4860 | 271 | 69%, 96% | **broke D28** (c) |
| clocks | 1002 | afa53a5 | 64 | 207 | 283 | 981 | 5605 | 248 | 42%, 100% | passed |
| stolen | 1001 | afa53a5 | 29 | 125 | 44 | 346 | 1185 | 228 | 50%, 91% | passed |
| edits | 1001 | afa53a5 | 20 | 121 | 46 | 312 | 1168 | 193 | 46%, 68% | passed |
| undone | 1001 | afa53a5 | 20 | 116 | 51 | 119 | 122 | 193 | 44%, 67% | passed |
| unseated | 1001 | afa53a5 | 26 | 113 | 36 | 559 | 1515 | 124 | 56%, 81% | passed |
| smoke | 1001 | afa53a5 | 37 | 101 | 67 | 416 | 2420 | 97 | 58%, 83% | **broke D22** (f) |
| flood | 1001 | afa53a5 | 16 | 62 | 16 | 233 | 1074 | 48 | 66%, 87% | passed |
| old-founder | 1001 | afa53a5 | 25 | 61 | 25 | 117 | 118 | 44 | 59%, 87% | passed |
| private | 1001 | afa53a5 | 16 | 58 | 19 | 195 | 494 | 44 | 57%, 82% | passed |
| refusals | 1003 | 2eb75a7 | 41 | 286 | 64 | 615 | 2640 | 25 | 22%, 48% | passed |
| old-seven | 1 | 2eb75a7 | 30 | 113 | 45 | 103 | 105 | 25 | 32%, 48% | passed |
| old-elders | 1003 | 2eb75a7 | 36 | 196 | 139 | 133 | 514 | 22 | 29%, 48% | passed |
| scattered | 1003 | 2eb75a7 | 130 | 151 | 130 | 548 | 1356 | 23 | 33%, 48% | passed |
| old-contact | 1 | 2eb75a7 | 25 | 64 | 25 | 117 | 118 | 14 | 29%, 48% | passed |

Before those, fixes were checked as they came, in 21 runs, 58 minutes in all: 1,702 faults, 23,962 writes and 45,516 reads.

| run | seed | commit | nodes | seconds | faults | writes | reads | load | cores | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| detours | 901 | 71e6eaa | 44 | 110 | 53 | 376 | 932 | 583 | 77%, 98% | passed |
| scattered | 901 | 71e6eaa | 130 | 171 | 130 | 545 | 1468 | 583 | 68%, 98% | passed |
| purged | 1 | 71e6eaa | 16 | 209 | 17 | 74 | 363 | 581 | 57%, 98% | passed |
| provinces | 902 | 71e6eaa |  |  |  |  |  |  | 96%, 0% | no verdict: the run broke off (i) |
| provinces | 902 | 71e6eaa | 142 | 152 | 154 | 748 | 2304 | 494 | 40%, 51% | passed |
| stolen | 902 | 71e6eaa | 29 | 98 | 48 | 302 | 966 | 497 | 40%, 51% | passed |
| old-steward | 902 | 71e6eaa | 20 | 92 | 35 | 273 | 859 | 497 | 39%, 51% | passed |
| revoked | 902 | 71e6eaa | 30 | 115 | 36 | 252 | 1114 | 251 | 29%, 48% | passed |
| checkpoints | 902 | 71e6eaa | 24 | 232 | 67 | 788 | 3571 | 236 | 20%, 45% | passed |
| worst-drops | 1 | 1297f3d | 150 | 533 | 177 | 8100 | 8303 | 506 | 53%, 98% | **broke B7** (a) |
| old-seven | 1 | 1297f3d | 30 | 95 | 45 | 103 | 105 | 286 | 73%, 91% | passed |
| old-contact | 1 | 1297f3d | 25 | 65 | 25 | 117 | 118 | 295 | 70%, 91% | passed |
| old-elders | 903 | 1297f3d | 36 | 195 | 139 | 133 | 301 | 446 | 71%, 98% | passed |
| drops | 303 | 1297f3d | 150 | 223 | 225 | 8140 | 8257 | 521 | 65%, 94% | passed |
| movers | 1 | 1297f3d | 60 | 266 | 272 | 1459 | 7897 | 463 | 59%, 94% | passed |
| full | 1 | 1297f3d | 36 | 169 | 59 | 736 | 2271 | 506 | 53%, 91% | passed |
| refound | 903 | 1297f3d | 45 | 132 | 57 | 867 | 3936 | 495 | 42%, 49% | passed |
| undone | 903 | 1297f3d | 20 | 126 | 51 | 119 | 122 | 495 | 34%, 49% | passed |
| came-back | 903 | 1297f3d | 20 | 127 | 40 | 119 | 122 | 495 | 33%, 47% | passed |
| purged | 1 | 1297f3d | 16 | 177 | 17 | 74 | 352 | 448 | 23%, 60% | passed |
| detours | 901 | 1297f3d | 44 | 200 | 55 | 637 | 2155 | 414 | 12%, 31% | **broke D17** (b) |

- (a) [P29](bugs/repair-stalls-on-slow-uplinks.md). On afa53a5, 141 of 232 chunks were still short 181 s after seven neighbours had gone, and 87 after 261 s. 53 were short 182 s after the elders had gone too. All could be read at the end.
  On 1297f3d it was 40 of 258, and none after 207 s. The keys differ, so one run of each does not show whether a change in between has made it worse.
- (b) P31's open part. After its fix had passed on 71e6eaa, the scenario was given a version to publish too. With all seven elders out of reach, that ends after a minute as "not known to be published". With three it works.
- (c) **New, and not traced.** A node with a limit of 100 KB/s received 2.80 MB in 20 s, from 6 s after the limit was set. That is 140%, where the judge allows 131%. On 8f69dae it was 121%, and in the fourth check 122%.
  It may be that the limit slows only the node's reading, while QUIC's windows let the senders run ahead. (It has since been traced, as [P33](bugs/abandoned-uploads-pass-the-limit.md).)
- (d) **Not traced.** A healthy elder with an uplink of 30 KB/s was removed 220 s after the last fault, while dozens were leaving. It had called itself cut off for 25 s, and was an adult again 50 s later.
  The cores were 90% busy on average, so this may be P17, or else its full uplink. Nothing was lost. But 84 of 85 leavers took over three minutes, so the run says little of B7. (It is now [P34](bugs/leavers-overload-a-starved-elder.md).)
- (e) **Very likely the harness's fault.** One upload had no answer in 100 s, and its chunk reached no disk. The recorder's connection could inherit the mark of a cut-off node's failed call to the same gateway, and was then dropped too.
  A side experiment shows that. One node had just made such a call, and was cut off at each time that the kernel would have tried again. The record has no ports, so this is not proved. The recorder is [mended](changed-tests.md).
- (f) The harness's fault, and mended only for the tenth check. It ran `node leave` 22 ms after it had started that node, and the command said that no node runs there. So the node was never asked to leave.
- (g) 130 addresses had made only nine sections, so it gave up before any fault. The set-up now adds nodes until there are ten, and the next row of `scattered` is with that.
- (h) The set-up's `put` of 3,000 chunks was ended after 100 s, on cores that were 100% busy throughout. It was not traced further.
- (i) The harness's fault: `steward init` refused the new scenario's parameters.

## The eighth check, of 8f69dae

This is a release build. Every scenario ran but `worst-drops`, which was known to fail (P29). The seven in `scenarios_of_mishaps.py` are new.
58 runs, 200 minutes in all: 6,686 faults, 47,904 writes and 179,879 reads. They had eight cores, for four or five runs at a time. `doctor.py` caught 135 of 135.

**Broken: D17 (P31), D47, D50 and D51 (W29), and D50 again (W10).** No read gave a wrong byte, no saved chunk was lost, no history forked, and no process crashed.

| run | seed | commit | nodes | seconds | faults | writes | reads | load | cores | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| drops | 303 | 8f69dae | 150 | 274 | 225 | 8141 | 8270 | 113 | 83%, 100% | passed |
| purged | 1 | 8f69dae | 16 | 196 | 17 | 74 | 329 | 113 | 84%, 100% | **broke D50** (a) |
| storm | 801 | 8f69dae | 124 | 430 | 350 | 1985 | 12458 | 71 | 75%, 100% | passed |
| greedy | 702 | 8f69dae | 12 | 213 | 16 | 146 | 206 | 74 | 82%, 100% | passed |
| forgotten | 901 | 8f69dae | 20 | 271 | 167 | 123 | 126 | 109 | 84%, 100% | passed |
| crowded | 1 | 8f69dae | 12 | 181 | 21 | 869 | 1024 | 62 | 68%, 99% | passed |
| flood | 901 | 8f69dae | 16 | 65 | 16 | 217 | 1011 | 64 | 85%, 95% | passed |
| detours | 901 | 8f69dae | 44 | 158 | 53 | 497 | 1563 | 55 | 62%, 83% | **broke D17** (b) |
| relayed | 702 | 8f69dae | 16 | 158 | 18 | 531 | 1857 | 51 | 61%, 90% | passed |
| old-seven | 1 | 8f69dae | 30 | 114 | 45 | 103 | 105 | 51 | 56%, 65% | passed |
| old-contact | 1 | 8f69dae | 25 | 60 | 25 | 117 | 118 | 32 | 68%, 88% | passed |
| old-elders | 901 | 8f69dae | 36 | 195 | 139 | 133 | 360 | 59 | 56%, 77% | passed |
| old-disk | 1 | 8f69dae | 30 | 201 | 46 | 297 | 1191 | 58 | 52%, 71% | passed |
| refusals | 901 | 8f69dae | 41 | 289 | 62 | 652 | 2734 | 56 | 56%, 77% | passed |
| full | 1 | 8f69dae | 36 | 189 | 59 | 803 | 2326 | 47 | 52%, 73% | passed |
| clocks | 303 | 8f69dae | 71 | 191 | 315 | 972 | 5803 | 59 | 52%, 67% | passed |
| slow-wild | 303 | 8f69dae | 104 | 670 | 410 | 1839 | 3707 | 263 | 61%, 95% | passed |
| smoke | 901 | 8f69dae | 46 | 92 | 72 | 392 | 2309 | 29 | 64%, 80% | passed |
| ghosts | 1 | 8f69dae | 40 | 303 | 72 | 116 | 116 | 29 | 63%, 91% | passed |
| movers | 1 | 8f69dae | 60 | 271 | 286 | 1533 | 8261 | 25 | 64%, 89% | passed |
| drained | 1 | 8f69dae | 30 | 289 | 58 | 316 | 316 | 119 | 63%, 93% | passed |
| mishaps | 901 | 8f69dae | 32 | 201 | 102 | 341 | 863 | 29 | 63%, 90% | passed |
| withdrawn | 1 | 8f69dae | 19 | 326 | 24 | 378 | 1466 | 231 | 58%, 78% | passed |
| no-room | 901 | 8f69dae | 18 | 148 | 23 | 320 | 1199 | 216 | 62%, 78% | passed |
| revoked | 1 | 8f69dae | 30 | 126 | 36 | 267 | 1189 | 198 | 63%, 78% | passed |
| name-lag | 1 | 8f69dae | 20 | 105 | 19 | 27 | 78 | 231 | 66%, 89% | passed |
| audit | 1 | 8f69dae | 24 | 137 | 60 | 482 | 537 | 215 | 58%, 90% | passed |
| scattered | 901 | 8f69dae | 130 | 157 | 130 | 561 | 1480 | 247 | 58%, 93% | **broke D47, D50, D51** (c) |
| waves | 1 | 8f69dae | 31 | 172 | 76 | 316 | 807 | 294 | 54%, 98% | passed |
| spared | 1 | 8f69dae | 20 | 225 | 49 | 537 | 2203 | 345 | 44%, 92% | passed |
| second-put | 1 | 8f69dae | 20 | 83 | 67 | 216 | 570 | 329 | 53%, 96% | passed |
| meddled | 1 | 8f69dae | 20 | 106 | 29 | 303 | 1000 | 329 | 38%, 57% | passed |
| denied | 1 | 8f69dae | 20 | 100 | 46 | 271 | 1007 | 324 | 35%, 42% | passed |
| mirrored | 1 | 8f69dae | 20 | 95 | 25 | 259 | 770 | 328 | 34%, 41% | passed |
| old-steward | 1 | 8f69dae | 20 | 104 | 31 | 285 | 979 | 341 | 38%, 52% | passed |
| came-back | 702 | 8f69dae | 20 | 130 | 40 | 119 | 122 | 342 | 48%, 69% | passed |
| wild | 901 | 8f69dae | 166 | 365 | 657 | 1921 | 10818 | 344 | 71%, 99% | passed |
| liars | 901 | 8f69dae | 51 | 289 | 174 | 1251 | 8606 | 333 | 71%, 97% | passed |
| quorum | 901 | 8f69dae | 53 | 410 | 128 | 1823 | 11950 | 343 | 79%, 99% | **broke D39** (d) |
| hoods | 901 | 8f69dae | 100 | 442 | 185 | 2918 | 11504 | 381 | 84%, 99% | passed |
| notices | 901 | 8f69dae | 122 | 409 | 444 | 1280 | 6451 | 536 | 89%, 100% | passed |
| splits | 901 | 8f69dae | 144 | 364 | 463 | 1709 | 9965 | 536 | 90%, 100% | passed |
| provinces | 901 | 8f69dae | 162 | 164 | 174 | 711 | 2206 | 402 | 96%, 99% | passed (e) |
| last-copy | 901 | 8f69dae | 96 | 243 | 159 | 324 | 5165 | 568 | 93%, 100% | passed |
| small-disks | 901 | 8f69dae | 58 | 256 | 179 | 1330 | 6531 | 494 | 86%, 99% | passed |
| quorum | 901 | 8f69dae | 53 | 404 | 128 | 1778 | 12750 | 557 | 83%, 99% | passed, with the mended set-up (d) |
| slow-leavers | 901 | 8f69dae | 46 | 273 | 121 | 916 | 916 | 446 | 79%, 99% | passed |
| checkpoints | 901 | 8f69dae | 24 | 279 | 65 | 933 | 4164 | 482 | 79%, 99% | passed |
| refound | 901 | 8f69dae | 45 | 173 | 57 | 862 | 4118 | 475 | 85%, 98% | passed |
| leavers | 901 | 8f69dae | 70 | 103 | 162 | 2146 | 3295 | 479 | 87%, 98% | passed |
| power | 901 | 8f69dae | 24 | 126 | 119 | 1250 | 4034 | 450 | 62%, 85% | passed |
| limits | 901 | 8f69dae | 10 | 126 | 15 | 654 | 4784 | 427 | 56%, 85% | passed |
| stolen | 901 | 8f69dae | 29 | 114 | 48 | 323 | 1100 | 434 | 41%, 67% | passed |
| old-founder | 901 | 8f69dae | 25 | 60 | 25 | 117 | 118 | 393 | 45%, 53% | passed |
| edits | 901 | 8f69dae | 20 | 119 | 45 | 316 | 1113 | 429 | 32%, 43% | passed |
| private | 901 | 8f69dae | 16 | 37 | 21 | 144 | 265 | 429 | 31%, 37% | passed |
| undone | 901 | 8f69dae | 20 | 114 | 51 | 119 | 122 | 419 | 29%, 36% | passed |
| unseated | 901 | 8f69dae | 26 | 105 | 37 | 541 | 1444 | 424 | 25%, 41% | passed |

- (a) [W10](bugs/nodes-serve-what-is-taken-down.md). The node that woke on 20 KB/s had the purge's notice within 21 ms, and still had its copy 20.5 s later. Nothing was served. So the third attack's changes have not cured this.
- (b) **New: P31.** A publisher that reached all five holders, but none of the seven elders, failed after a minute. It asked for a confirmation only through elders that had signed.
- (c) **W29,** which another developer had just found by reading. With no fault, six of 14 sections served withdrawn records 22 s later, and kept purged copies. Two still had them at the run's end. Three of 20 writes under a revoked grant were acknowledged.
- (d) The harness's fault. A handover unseated one of the seven victims 0.4 s before the kill, so the quorum stayed, and the gateway was right. The set-up now sees to it that seven who sit are dead ([the change](changed-tests.md)).
  In the second run no handover came between, so the mended case itself has not run.
- (e) It had only eight sections when the key was replaced, too few to meet W29. Its sections have since been made smaller.

## The seventh check, of a0e0073 and later commits

These are release builds, checked by another developer than the sixth. 04f38c8 is P3's fix before it was merged, and 99c7363 has it.
12 runs, 48 minutes in all: 1,066 faults, 16,187 writes and 39,515 reads. They had four or seven cores, for two or three runs at a time.

**Broken: B7 (P29), and by its wording D41 (W28).** No read gave a wrong byte, no saved chunk was lost, no history forked, and no process crashed.

| run | seed | commit | nodes | seconds | faults | writes | reads | load | cores | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| relayed | 702 | a0e0073 | 16 | 157 | 18 | 521 | 1800 | 132 | 22%, 27% | passed |
| ghosts | 1 | a0e0073 | 40 | 305 | 72 | 116 | 116 | 154 | 21%, 93% | passed |
| worst-drops | 1 | a0e0073 | 150 | 637 | 177 | 8100 | 8358 | 177 | 46%, 99% | **broke B7** (a) |
| came-back | 702 | a0e0073 | 20 | 148 | 40 | 119 | 122 | 125 | 29%, 38% | passed |
| storm | 801 | 04f38c8 | 120 | 405 | 369 | 1788 | 11853 | 105 | 60%, 92% | **broke D41** (b) |
| full | 1 | 04f38c8 | 36 | 189 | 59 | 802 | 2230 | 110 | 63%, 92% | passed |
| hoods | 801 | 04f38c8 | 100 | 345 | 185 | 2951 | 11700 | 109 | 59%, 92% | passed |
| undone | 801 | 04f38c8 | 20 | 112 | 51 | 119 | 122 | 92 | 56%, 66% | passed |
| greedy | 702 | 99c7363 | 12 | 139 | 16 | 146 | 206 | 67 | 18%, 24% | passed |
| crowded | 1 | 99c7363 | 12 | 174 | 21 | 860 | 1013 | 66 | 18%, 24% | passed |
| relayed | 801 | 99c7363 | 16 | 156 | 18 | 546 | 1873 | 71 | 16%, 30% | passed |
| came-back | 801 | 99c7363 | 20 | 128 | 40 | 119 | 122 | 75 | 13%, 26% | passed |

- (a) **New: [P29](bugs/repair-stalls-on-slow-uplinks.md).** The scenario now takes seven neighbours ([the change](changed-tests.md)). 182 s later 145 of 324 chunks were still short, and 183 s after the loss of seven elders 496 of 508.
  The links would have carried all of them. A side run with 75 nodes on 04f38c8, made to trace this, broke B7 too.
- (b) **New: [W28](bugs/undecided-version-called-not-published.md).** A `put` was told that its version "is not published, as it is not decided yet, though it may still be". It appeared 8 s later.

## The sixth check, of 2d5658e and later commits

These are release builds. 2d5658e is what had landed, and the other five follow it in the table's order. Each of the 51 scenarios ran, and all but `storm` on one of those five. **Only three ran on a0e0073,** the last.
65 runs, 209 minutes in all: 6,397 faults, 60,945 writes and 181,845 reads. They had four or seven cores, for two or three runs at a time. "Cores" says how busy those were: on average, and in the worst ten seconds.

**Still broken on a0e0073: D50, and so B12.** B7, D65 and D69 were broken, and their scenarios have passed since their fixes. No read gave a wrong byte, no saved chunk was lost, no history forked, and no process crashed.
"Held" means that no run here broke it. The [known issues](../docs/known-issues.md) have open bugs that no scenario tries.

| | verdict | evidence |
|---|---|---|
| D50, B12 | **BROKEN** (W10) | In all three runs of `purged`, a node that had slept kept its copy for over 20 s (a). No purged record was served. |
| B7 | **broken** on 99184d5 (P9) | `drops` (c). With six spares, on c0f3123, it needed 20 s. But see (h) and (i). |
| D65 | **broken** on 99184d5 and 479ba8d (P27) | `greedy` (e). It passed on a0e0073. |
| D69 | **broken** on 99184d5 (W26) | `mirrored` (b). It passed on a0e0073, with the guide's new command. |
| B1 to B6, B10, B13, B14, D1 to D6, D8 to D10, D12 to D16, D20 to D22, D25, D28 to D32, D34 to D48, D51 to D64, D66 to D68, D70, D72, D73, D77, D80 to D82 | held | As far as the judge's rules and the scenarios go. Several are tried only in part, as the earlier checks describe. |
| B8, B9, B11 | held, scaled down | By the rules for B2, B4 and B7, with at most 193 nodes. |
| D7, D11, D17 to D19, D23, D24, D26, D27, D33, D49, D71, D74 to D76, D78, D79, D83 to D114 | no rule of their own | Scenarios meet some of these, and would fail under another promise. Nothing here tries upgrades, D71, or most of D87 to D114. |

| run | seed | commit | nodes | seconds | faults | writes | reads | load | cores | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| smoke | 701 | 2d5658e | 30 | 99 | 48 | 368 | 2177 | 103 | 70%, 94% | passed |
| storm | 701 | 2d5658e | 125 | 418 | 348 | 1874 | 11546 | 122 | 68%, 100% | passed |
| old-seven | 701 | 2d5658e | 30 | 123 | 45 | 103 | 105 | 124 | 75%, 100% | passed |
| revoked | 701 | 2d5658e | 30 | 135 | 36 | 263 | 1254 | 103 | 64%, 84% | passed |
| withdrawn | 701 | 2d5658e | 19 | 324 | 24 | 364 | 1469 | 122 | 37%, 71% | passed |
| movers | 1 | 99184d5 | 60 | 278 | 262 | 1447 | 8034 | 111 | 33%, 59% | passed |
| old-seven | 1 | 99184d5 | 30 | 113 | 45 | 103 | 105 | 87 | 28%, 61% | passed |
| old-contact | 1 | 99184d5 | 25 | 65 | 25 | 117 | 118 | 90 | 26%, 39% | passed |
| purged | 1 | 99184d5 | 16 | 182 | 17 | 74 | 416 | 86 | 23%, 51% | **broke D50** (a) |
| old-steward | 1 | 99184d5 | 20 | 104 | 31 | 291 | 1013 | 82 | 24%, 38% | passed |
| old-disk | 1 | 99184d5 | 30 | 207 | 46 | 326 | 1217 | 110 | 28%, 49% | passed |
| mirrored | 1 | 99184d5 | 20 | 89 | 25 | 241 | 749 | 94 | 24%, 36% | **broke D69** (b) |
| denied | 1 | 99184d5 | 20 | 92 | 43 | 274 | 921 | 94 | 24%, 33% | passed |
| purged | 1 | 99184d5 | 16 | 194 | 17 | 74 | 486 | 110 | 11%, 31% | **broke D50** (a) |
| audit | 1 | 99184d5 | 24 | 117 | 54 | 344 | 370 | 108 | 27%, 49% | passed |
| revoked | 1 | 99184d5 | 30 | 113 | 36 | 261 | 1183 | 110 | 27%, 61% | passed |
| clocks | 303 | 99184d5 | 78 | 195 | 299 | 955 | 5483 | 173 | 73%, 99% | passed |
| slow-wild | 303 | 99184d5 | 132 | 635 | 435 | 1824 | 3547 | 161 | 72%, 99% | passed |
| drops | 303 | 99184d5 | 150 | 496 | 225 | 8189 | 8569 | 173 | 81%, 99% | **broke B7** (c) |
| withdrawn | 1 | 99184d5 | 19 | 306 | 24 | 391 | 1372 | 167 | 78%, 97% | passed |
| name-lag | 1 | 99184d5 | 20 | 103 | 19 | 27 | 78 | 148 | 59%, 98% | passed |
| meddled | 1 | 99184d5 | 20 | 76 | 29 | 238 | 698 | 139 | 42%, 51% | passed |
| second-put | 1 | 99184d5 | 20 | 78 | 59 | 231 | 591 | 109 | 38%, 46% | passed |
| spared | 1 | 99184d5 | 20 | 204 | 49 | 538 | 2110 | 103 | 26%, 48% | passed |
| waves | 1 | 99184d5 | 31 | 167 | 76 | 316 | 813 | 101 | 22%, 32% | passed |
| ghosts | 1 | 99184d5 | 40 | 281 | 66 | 116 | 116 | 101 | 21%, 33% | passed |
| drained | 1 | 99184d5 | 30 | 295 | 48 | 316 | 316 | 117 | 18%, 32% | passed |
| smoke | 702 | 99184d5 | 39 | 94 | 67 | 399 | 2431 | 107 | 20%, 30% | passed |
| edits | 702 | 99184d5 | 20 | 115 | 39 | 347 | 1134 | 101 | 16%, 24% | passed |
| undone | 702 | 99184d5 | 20 | 113 | 51 | 119 | 122 | 116 | 14%, 23% | passed |
| came-back | 702 | 99184d5 |  |  |  |  |  |  | 16%, 31% | no verdict: the run broke off (d) |
| unseated | 702 | 99184d5 | 26 | 122 | 36 | 600 | 1697 | 117 | 16%, 21% | passed |
| private | 702 | 99184d5 | 16 | 36 | 21 | 155 | 301 | 116 | 16%, 18% | passed |
| stolen | 702 | 99184d5 | 29 | 111 | 46 | 324 | 1104 | 131 | 19%, 30% | passed |
| old-founder | 702 | 99184d5 | 25 | 59 | 25 | 117 | 118 | 130 | 21%, 31% | passed |
| old-elders | 702 | 99184d5 | 36 | 192 | 139 | 133 | 284 | 261 | 46%, 86% | passed |
| power | 702 | 99184d5 | 24 | 125 | 119 | 1482 | 4279 | 250 | 43%, 55% | passed |
| refound | 702 | 99184d5 | 45 | 151 | 57 | 878 | 4183 | 261 | 47%, 66% | passed |
| leavers | 702 | 99184d5 | 70 | 123 | 162 | 2213 | 4029 | 261 | 67%, 98% | passed |
| liars | 702 | 99184d5 | 54 | 281 | 135 | 1435 | 8950 | 238 | 61%, 98% | passed |
| wild | 702 | 99184d5 | 193 | 347 | 587 | 1850 | 10513 | 228 | 54%, 89% | passed |
| greedy | 702 | 99184d5 | 12 | 419 | 16 | 146 | 198 | 212 | 39%, 77% | **broke D65** (e) |
| came-back | 702 | 3e8a984 | 20 | 128 | 40 | 119 | 122 | 164 | 25%, 51% | passed, with the mended set-up |
| checkpoints | 702 | 3e8a984 | 24 | 234 | 61 | 831 | 3710 | 171 | 34%, 75% | passed |
| limits | 702 | 3e8a984 | 10 | 118 | 15 | 635 | 4449 | 212 | 29%, 72% | passed |
| flood | 702 | 3e8a984 | 16 | 63 | 16 | 232 | 1093 | 195 | 59%, 72% | passed |
| relayed | 702 | 3e8a984 |  |  |  |  |  |  | 58%, 74% | no verdict: the run broke off (f) |
| last-copy | 702 | 3e8a984 | 96 | 242 | 159 | 324 | 5952 | 147 | 44%, 59% | passed |
| small-disks | 702 | 3e8a984 | 64 | 221 | 147 | 1215 | 6856 | 138 | 43%, 67% | passed |
| notices | 702 | 3e8a984 |  |  |  |  |  |  | 48%, 74% | no verdict: the run broke off (g) |
| quorum | 702 | 3e8a984 | 53 | 357 | 128 | 1711 | 11825 | 151 | 44%, 65% | passed |
| relayed | 702 | 479ba8d | 16 | 160 | 18 | 534 | 1773 | 154 | 44%, 72% | passed (f) |
| notices | 702 | 479ba8d | 147 | 278 | 478 | 1257 | 6324 | 153 | 49%, 80% | passed |
| splits | 702 | 479ba8d | 165 | 353 | 544 | 1876 | 11228 | 114 | 53%, 79% | passed |
| crowded | 1 | 479ba8d | 12 | 182 | 21 | 875 | 1011 | 112 | 49%, 77% | passed |
| greedy | 702 | 479ba8d | 12 | 594 | 16 | 146 | 198 | 235 | 53%, 100% | **broke D65** (e) |
| worst-drops | 1 | 479ba8d |  |  |  |  |  |  | 67%, 56% | no verdict: ended by hand while it set up, as six spares had just landed |
| hoods | 702 | 479ba8d | 100 | 369 | 185 | 2992 | 12166 | 134 | 44%, 73% | passed |
| slow-leavers | 702 | 479ba8d | 46 | 256 | 121 | 916 | 916 | 134 | 38%, 71% | passed |
| worst-drops | 1 | c0f3123 | 150 | 385 | 175 | 8100 | 8218 | 225 | 57%, 100% | passed (h) |
| drops | 303 | c0f3123 | 150 | 259 | 225 | 8140 | 8279 | 199 | 71%, 100% | passed |
| full | 1 | c0f3123 | 36 | 165 | 59 | 741 | 2180 | 192 | 55%, 85% | passed (i) |
| mirrored | 1 | a0e0073 | 20 | 90 | 25 | 218 | 720 | 119 | 30%, 69% | passed |
| greedy | 702 | a0e0073 | 12 | 145 | 16 | 146 | 206 | 126 | 21%, 62% | passed |
| purged | 1 | a0e0073 | 16 | 183 | 17 | 74 | 420 | 128 | 16%, 62% | **broke D50** (a) |

- (a) W10. A node woke on a link of 20 KB/s, had the purge's notice within 5 ms, and still had its copy 22 s later. Nothing was served.
  The second run, on other cores, was made only for its debug log, in which four calls for notices time out. A piece of a list is one call of at most 10 s, and what has arrived of it is then thrown away.
  In a side experiment that link was full for 15 s or more even with no reader and no list to fetch. The recorder's link drops packets and has no queue, which is harsher than a real one.
- (b) **New: W26.** The guide's `wget` decodes a file's name twice, so it saves `a%20b` as `a b`. Here that was a folder, and it failed. Otherwise it ends with 0, and can overwrite another file. It does so with any web server.
- (c) P9. 182 s after 30 of 142 nodes had gone, 171 chunks had four copies, and at 261 s 38 had. All had the same four sources, which sent them at 26 of their 40 KB/s. At the full rate that would have taken about 180 s.
- (d) The harness's fault. The founder was among the lost nodes, so no ticket or gateway named a survivor, and `steward refound` found nobody. The set-up now keeps the founder ([the change](changed-tests.md)).
  In the next run the founder happened to be no elder, so the mended case itself has not run.
- (e) **New: P27,** and a fault of the harness too. From 12 s after the allowances were set, another address's reads failed, and later its writes. By a second developer's reading, what the nodes had sent before that counted against the hour.
  But the recorder's own `status` came from that address, and in a side experiment it had a `put` refused with no greedy reader at all. It now has its own, and the run on 479ba8d, before the fix, failed all the same. In two side experiments with few reads before the allowances, the greedy reader stopped nobody.
- (f) **Not traced.** 35 s after the direct paths were cut, some home showed no relayed connection, so the set-up gave up. No read or write had failed, and nobody was removed. The set-up now says which home it is. The second run was made to see that, and did not meet it, so its pass does not settle this.
- (g) The harness's fault, which is mended: it tried to cut off an empty group.
- (h) **This pass says little.** Six neighbours of eleven keepers leave five copies, so no chunk was ever short, and no repair was tested. Seven of 150 are still under 5%, and have not been tried.
  `hoods` and `ghosts` have not run with six spares.
- (i) That commit has no fix for P3, and `full` has passed without one before. So the bug stands.

## The fifth check, of 2d5658e

**It was cut off, and its records and its table were lost.** What follows is only as it was reported afterwards, and cannot be judged again.
The machine's load is not known, nor whether there were other runs. This check wrote the scenarios in `scenarios_of_care.py`.

| run | seed | as reported |
|---|---|---|
| mirrored, edits, crowded | not known | They found W25, P25 and P26. The journal's files say how those showed. |
| purged | 1 | failed (W10) |
| old-steward | not known | failed (S4) |
| smoke | 501 | It lost its quorum, by its own plan of faults. That is no pass. |
| clocks, slow-wild | 303 | passed |
| liars | 501 | passed |
| ghosts, slow-leavers | not known | passed |

## The fourth check, of 16b4a0b, c3241c9 and 94f3429

These are release builds, and 94f3429 has the last fixes. All 42 scenarios ran, and 33 of them on 94f3429. 55 runs, 222 minutes in all: 6,741 faults, 57,540 writes and 218,280 reads.
They had eight cores, three to eight runs at a time. The cores were saturated for some minutes of `worst-drops`, `drops`, `movers`, `splits`, `notices` and `slow-wild` on 16b4a0b.
A scenario that ran on two commits has both verdicts here. On c3241c9 no run used a liar.

**Broken: B7, B12, D1, D2, D6, D22, D26, D50 and D54.** No read gave a wrong byte, no saved chunk was lost, no history forked, and no process crashed.
**Not run on 94f3429:** `drops`, `ghosts`, `hoods`, `notices`, `slow-leavers`, `slow-wild`, `splits`, `storm`, `worst-drops`.

"Held" means that no run here broke it. The [known issues](../docs/known-issues.md) have open bugs that break several such promises in ways that no scenario tries.

| | verdict | evidence |
|---|---|---|
| B1 | held | 62,066 acknowledged chunks, 51,651 of them against the exact holders. |
| B2, B14 | held | 61,587 chunks were on a disk at the end, and 474 acknowledged versions in their logs. |
| B3 | held | 195,668 answers. |
| B4, B5 | held | 4,796 entries, also in `old-seven`, `old-elders`, `old-contact` and `liars`. |
| B6 | held | 27,140 checks of confirmations, and `name-lag`. But `status` still prints an ended generation, marked as unconfirmed, and exits with 0. The judge only notes that. |
| B7 | **BROKEN** | P9 in `drops` and `worst-drops`, P3 in `full`, and sections that stopped in `movers` (b) and `clocks` (d). `slow-wild` says nothing of it (c). |
| B8, B9, B10, B11 | held, scaled down | At most 200 nodes. The drops lost nothing. A stale map cost 348 messages for 200 reads, and `ghosts` passes. |
| B12 | **BROKEN** (W10) | A node that slept through a purge keeps its copy, as for D50. No fault gave a wrong answer to a read. |
| B13 | held | `old-disk`, `old-seven`, `old-elders`, `old-founder` and `old-contact`. No scenario rolls a whole file system back. |
| D1, D2, D6 | **BROKEN** | With three of seven elders wiped or restored, a section took no writes and admitted nobody until the run's end (b, d). Three joiners stayed newcomers in `slow-wild` (c). |
| D4, D10 | held | The judge has one rule for D2, D4 and D10, and so names them for (b) and (d). There over a third of the elders had lost their disks, and no zone was lost. |
| D26 | **BROKEN** (P3) for a full section | It held with room, in `hoods`. |
| D50 | **BROKEN** (W10) | A node on a full link of 20 KB/s still had its copy over 20 s after it woke. No purged record was served. |
| D54 | **BROKEN** (W5) | Without a link, `audit` passed while three records had no sound copy. It was right with a link. |
| D22 | **BROKEN** | Leavers could not go from the section of (d). None left under four copies. See also (c). |
| D3, D5, D7, D8, D9, D11, D12, D13, D15, D16, D29, D30 to D49, D51, D52, D53, D55, D56, D60, D61 | held | |
| D14, D17 to D21, D23, D24, D25, D27, D28, D58, D59, D70 | held in part | As far as the scenarios go, which the earlier checks describe. A download was 22% over its limit, which the judge allows for headers and signs of life. |
| D57, D62 to D69, D71, D72, D73 | not checked | |

| run | seed | commit | nodes | seconds | faults | writes | reads | load | verdict |
|---|---|---|---|---|---|---|---|---|---|
| name-lag | 1 | 16b4a0b | 20 | 103 | 19 | 27 | 78 | 50 | passed |
| full | 1 | 16b4a0b | 36 | 184 | 59 | 923 | 2398 | 49 | passed (e) |
| meddled | 1 | 16b4a0b | 20 | 87 | 29 | 272 | 807 | 52 | passed |
| worst-drops | 1 | 16b4a0b | 150 | 624 | 175 | 8100 | 8350 | 125 | **broke B7** (P9) |
| purged | 1 | 16b4a0b | 16 | 173 | 17 | 74 | 431 | 51 | **broke D50** (W10) |
| withdrawn | 1 | 16b4a0b | 19 | 336 | 24 | 356 | 1451 | 94 | passed |
| audit | 1 | 16b4a0b | 24 | 125 | 54 | 433 | 482 | 48 | **broke D54** (W5) |
| movers | 1 | 16b4a0b | 60 | 713 | 244 | 2173 | 13595 | 65 | **broke D2, D4, D10, B7** (L10; b) |
| liars | 303 | 16b4a0b | 53 | 289 | 163 | 1376 | 8668 | 119 | passed |
| drops | 303 | 16b4a0b | 150 | 515 | 225 | 8189 | 8539 | 92 | **broke B7** (P9; a) |
| splits | 303 | 16b4a0b | 140 | 331 | 433 | 1762 | 10144 | 116 | passed |
| notices | 303 | 16b4a0b | 135 | 298 | 475 | 1271 | 6436 | 116 | passed |
| refound | 303 | 16b4a0b | 45 | 144 | 57 | 849 | 3987 | 70 | passed |
| storm | 303 | 16b4a0b | 136 | 393 | 384 | 1819 | 11293 | 105 | passed |
| relayed | 303 | 16b4a0b | 16 | 160 | 18 | 543 | 1810 | 98 | passed |
| hoods | 303 | 16b4a0b | 100 | 375 | 185 | 2935 | 11788 | 105 | passed |
| slow-wild | 303 | 16b4a0b | 142 | 804 | 370 | 1986 | 4283 | 103 | **broke B7, D1, D6** (c) |
| smoke | 303 | 16b4a0b | 30 | 88 | 58 | 377 | 2211 | 108 | passed |
| last-copy | 303 | 16b4a0b | 96 | 251 | 159 | 324 | 5829 | 101 | passed |
| small-disks | 303 | c3241c9 | 61 | 235 | 156 | 1168 | 6709 | 102 | passed |
| slow-leavers | 303 | c3241c9 | 46 | 301 | 121 | 916 | 916 | 76 | passed |
| ghosts | 1 | c3241c9 | 40 | 286 | 66 | 116 | 116 | 98 | passed |
| quorum | 303 | 94f3429 | 53 | 363 | 128 | 1713 | 11621 | 108 | passed |
| old-seven | 1 | 94f3429 | 30 | 92 | 45 | 103 | 105 | 68 | passed |
| waves | 1 | 94f3429 | 31 | 175 | 76 | 316 | 797 | 93 | passed |
| drained | 1 | 94f3429 | 30 | 294 | 56 | 316 | 316 | 58 | passed |
| spared | 1 | 94f3429 | 20 | 234 | 51 | 561 | 2320 | 98 | passed |
| power | 303 | 94f3429 | 24 | 116 | 119 | 1279 | 3898 | 108 | passed |
| withdrawn | 1 | 94f3429 | 19 | 316 | 24 | 383 | 1437 | 91 | passed |
| old-elders | 303 | 94f3429 | 36 | 201 | 139 | 137 | 711 | 73 | passed |
| wild | 303 | 94f3429 | 192 | 358 | 689 | 1876 | 10864 | 62 | passed |
| second-put | 1 | 94f3429 | 20 | 80 | 59 | 217 | 552 | 61 | passed |
| liars | 303 | 94f3429 | 53 | 275 | 190 | 1313 | 8608 | 56 | passed |
| revoked | 1 | 94f3429 | 30 | 127 | 36 | 278 | 1290 | 61 | passed |
| old-disk | 1 | 94f3429 | 30 | 213 | 46 | 327 | 1273 | 56 | passed |
| checkpoints | 303 | 94f3429 | 24 | 271 | 73 | 945 | 4128 | 43 | passed |
| clocks | 303 | 94f3429 | 71 | 779 | 294 | 1543 | 10172 | 56 | cut short; **broke B7, D1, D2, D6, D22** (d) |
| limits | 303 | 94f3429 | 10 | 127 | 15 | 643 | 4917 | 54 | passed |
| movers | 1 | 94f3429 | 60 | 249 | 249 | 1459 | 7399 | 54 | passed (e) |
| small-disks | 303 | 94f3429 | 61 | 217 | 174 | 1172 | 6607 | 40 | passed |
| old-contact | 1 | 94f3429 | 25 | 62 | 25 | 117 | 118 | 43 | passed |
| denied | 1 | 94f3429 | 20 | 111 | 43 | 279 | 1071 | 50 | passed |
| stolen | 303 | 94f3429 | 29 | 106 | 46 | 311 | 1008 | 57 | passed |
| leavers | 303 | 94f3429 | 70 | 87 | 162 | 2133 | 3113 | 49 | passed |
| old-founder | 303 | 94f3429 | 25 | 58 | 25 | 117 | 118 | 54 | passed |
| flood | 303 | 94f3429 | 16 | 61 | 16 | 226 | 1065 | 43 | passed |
| full | 1 | 94f3429 | 36 | 414 | 59 | 942 | 8655 | 36 | **broke B7** (P3) |
| purged | 1 | 94f3429 | 16 | 183 | 17 | 74 | 336 | 39 | **broke D50** (W10) |
| audit | 1 | 94f3429 | 24 | 122 | 54 | 370 | 413 | 31 | **broke D54** (W5) |
| name-lag | 1 | 94f3429 | 20 | 104 | 19 | 27 | 78 | 28 | passed |
| meddled | 1 | 94f3429 | 20 | 89 | 29 | 256 | 815 | 25 | passed |
| last-copy | 303 | 94f3429 | 96 | 239 | 159 | 324 | 5770 | 25 | passed |
| refound | 303 | 94f3429 | 45 | 137 | 57 | 869 | 4180 | 24 | passed |
| relayed | 303 | 94f3429 | 16 | 156 | 18 | 540 | 1826 | 24 | passed |
| smoke | 303 | 94f3429 | 30 | 100 | 58 | 385 | 2378 | 22 | passed |

- (a) `drops` had passed at seeds 1 and 101. Here the late chunks all had the same four sources, whose uplinks were about 80% used for them. They needed four minutes at best.
- (b) **New, and very likely a cost of the fix of L10.** Of seven elders one was wiped, one was restored and abstained, and one was restored and waited for every elder to answer, which the wiped one never does.
  So the section decided nothing from then on. The 56 chunks that lacked a holder had 12 copies or more. It is now an open part of L10.
- (c) **Not traced.** The recorder ends `node leave` after 400 s, and the judge then misses that node's departure. So it began the three minutes while nodes were still going, and its verdict does not show what it says. The judge was left as it is.
  But 61 of 88 leavers took over 400 s, on links of 30 to 200 KB/s. 50 were still there 450 s after the last fault, and went within 30 s once the limits were lifted.
  At 9196d54 the last went after 152 s, with another seed and 107 nodes. Whether a fix has made this slower is not known.
- (d) **New, and traced in part.** Three of a section's seven elders were wiped within 32 s, among partitions, which left no quorum for good. It had decided entries until 2 s before the third, without unseating the first two, and why is not known.
  Nothing points to the clocks. The run was ended for lack of time before it read everything back, so it says nothing of loss.
  The entries from the nodes' logs were added afterwards, as the recorder would have. Without them, the judge also objects to B1, B6 and D60.
- (e) No fix lies between this run and the scenario's other one, which failed. A seed does not fix the keys, so the bug stands.

## The third check, of fb77676

That commit has the first of the last round's fixes, and was built with the profile `edit`. 21 runs, 63 minutes in all: 1,940 faults, 12,216 writes and 51,763 reads. They had six cores, four runs at a time, which were
nearly all busy. "Load" is the highest seen over the machine's 32 cores, and here faults include joins.

**Still broken: B6 and D34 (W8), D35 (W9), and D47 and D50 (W10, at the nodes).** None of those had a fix in that commit. No other promise was broken in these runs.
**Not run:** `audit`, `full`, `worst-drops` and `movers`, which fail at 9196d54, and 17 scenarios that pass there.

| run | seed | nodes | seconds | faults | writes | reads | load | verdict |
|---|---|---|---|---|---|---|---|---|
| old-seven | 1 | 30 | 106 | 45 | 103 | 105 | 127 | passed |
| second-put | 1 | 20 | 107 | 64 | 235 | 713 | 130 | passed |
| spared | 1 | 20 | 192 | 41 | 481 | 1849 | 130 | passed |
| old-elders | 202 | 36 | 124 | 139 | 163 | 433 | 126 | passed |
| meddled | 1 | 20 | 127 | 33 | 311 | 1130 | 108 | **broke D35** (W9) |
| wild | 202 | 150 | 331 | 600 | 1870 | 10314 | 122 | passed |
| ghosts | 1 | 40 | 286 | 66 | 116 | 116 | 119 | passed |
| denied | 1 | 20 | 112 | 44 | 294 | 1041 | 79 | passed |
| old-disk | 1 | 30 | 213 | 46 | 327 | 1212 | 70 | passed |
| revoked | 1 | 30 | 119 | 36 | 268 | 1184 | 73 | passed |
| waves | 1 | 31 | 177 | 76 | 316 | 801 | 76 | passed |
| quorum | 202 | 53 | 399 | 128 | 1872 | 12796 | 107 | passed |
| old-contact | 1 | 25 | 59 | 25 | 117 | 118 | 79 | passed (a race) |
| purged | 1 | 16 | 185 | 17 | 74 | 539 | 82 | **broke D50** (W10) |
| power | 202 | 24 | 108 | 119 | 1193 | 3950 | 72 | passed |
| withdrawn | 1 | 19 | 289 | 24 | 325 | 1331 | 78 | **broke D47** (W10) |
| drained | 1 | 30 | 295 | 50 | 316 | 316 | 80 | passed |
| stolen | 202 | 29 | 130 | 48 | 336 | 1202 | 71 | passed |
| name-lag | 1 | 20 | 57 | 19 | 27 | 78 | 70 | **broke D34, B6** (W8) |
| leavers | 202 | 70 | 103 | 162 | 2192 | 3732 | 75 | passed |
| liars | 202 | 52 | 273 | 158 | 1280 | 8803 | 70 | passed |

## The second check, of 9196d54

The scenarios that had failed ran at their own seeds, and the others at a new one, three at a time on six cores. 30 runs, 131 minutes in all: 4,614 faults, 42,540 writes and 139,329 reads.
The verdicts are those of the first check, but that `old-contact` did not meet its race. No new bug showed.

| run | seed | nodes | seconds | faults | writes | reads | load | verdict |
|---|---|---|---|---|---|---|---|---|
| smoke | 101 | 30 | 94 | 64 | 417 | 2564 | 75 | passed |
| splits | 101 | 173 | 341 | 474 | 1831 | 10569 | 95 | passed (f) |
| storm | 101 | 133 | 378 | 328 | 1817 | 10664 | 111 | passed (f) |
| wild | 101 | 179 | 580 | 623 | 2929 | 17373 | 104 | passed (f) |
| refound | 101 | 45 | 132 | 57 | 853 | 4054 | 100 | passed |
| slow-wild | 101 | 107 | 506 | 321 | 1670 | 3036 | 112 | passed |
| old-elders | 101 | 36 | 120 | 139 | 188 | 599 | 72 | passed |
| old-founder | 101 | 25 | 59 | 25 | 117 | 118 | 67 | passed |
| power | 101 | 24 | 115 | 119 | 1131 | 3758 | 75 | passed |
| leavers | 101 | 70 | 139 | 162 | 2263 | 4460 | 138 | passed |
| small-disks | 101 | 64 | 231 | 159 | 1112 | 6033 | 200 | passed |
| notices | 101 | 130 | 368 | 402 | 1336 | 6821 | 188 | passed |
| quorum | 101 | 53 | 408 | 128 | 1820 | 11962 | 240 | passed |
| last-copy | 101 | 96 | 246 | 159 | 324 | 5659 | 164 | passed |
| name-lag | 1 | 20 | 51 | 19 | 27 | 78 | 124 | **broke D34, B6** (W8) |
| slow-leavers | 101 | 46 | 360 | 121 | 916 | 916 | 170 | passed |
| hoods | 101 | 100 | 388 | 185 | 2985 | 11727 | 159 | passed |
| old-contact | 1 | 25 | 56 | 25 | 117 | 118 | 132 | passed (a race) |
| old-seven | 1 | 30 | 123 | 45 | 103 | 106 | 153 | **broke B4, B6, D53, D41, B14, D44, D54** (L10) |
| drops | 101 | 150 | 311 | 225 | 8147 | 8290 | 129 | passed |
| old-disk | 1 | 30 | 172 | 46 | 297 | 1044 | 116 | **broke D50, B13** (W3, W10) |
| purged | 1 | 16 | 164 | 17 | 74 | 299 | 89 | **broke D50** (W10) |
| revoked | 1 | 30 | 189 | 36 | 340 | 1940 | 74 | **broke D51** (W12) |
| drained | 1 | 32 | 237 | 64 | 316 | 316 | 71 | **broke B7, D1, D6** (L8; g) |
| audit | 1 | 24 | 117 | 54 | 272 | 281 | 71 | **broke D54** (W5) |
| withdrawn | 1 | 19 | 283 | 24 | 372 | 1396 | 71 | **broke D47** (W10) |
| worst-drops | 1 | 150 | 611 | 175 | 8100 | 8337 | 78 | **broke B7** (P9) |
| ghosts | 1 | 40 | 376 | 66 | 116 | 116 | 57 | **broke B14, D5** (W4) |
| movers | 1 | 60 | 278 | 293 | 1479 | 7858 | 101 | **broke D55** (not traced; before, it was W4) |
| full | 1 | 36 | 459 | 59 | 1071 | 8837 | 111 | **broke B7** (P3) |

Twelve new scenarios ran beside those. 17 runs, 45 minutes in all: 1,288 faults, 9,870 writes and 49,917 reads. They add these verdicts:

| | verdict |
|---|---|
| B1, D32, D42 | **BROKEN** by a second `put` and by `cp` (L6). |
| B2, B14, D48, D50 | **BROKEN**: purges deleted four saved chunks that other versions use, and the empty folder (L2, L3, L4, H1). |
| D22 | **BROKEN**: leavers left three copies (L7). |
| D35, D61 | **BROKEN** for `put` (W9, L11). `get` wrote nothing outside its target. |
| D37 | **BROKEN** for a denied folder's files (W13). Uploads need the token. |
| D15, D29, D31, D36, D52, D56, D60 | held |
| D14 | held for another network's invite and grant, which the program may refuse before it sends anything. Only `liars` has forgeries. |
| D21 | held for joins. That a split moves nothing is not checked. |
| D28 | held for speed and pauses. The allowance was not passed, but the node used only 35% of it, so that says little. |
| D58, D59 | held in part: relays carried eight nodes, and new readers got in. No relay or checkpoint was false. |

| run | seed | nodes | seconds | faults | writes | reads | load | verdict |
|---|---|---|---|---|---|---|---|---|
| second-put | 1 | 20 | 65 | 59 | 179 | 350 | 111 | **broke B1, D32, D42** (L6) |
| meddled | 1 | 20 | 91 | 27 | 273 | 792 | 112 | **broke D35, D61** (W9, L11) |
| spared | 1 | 20 | 179 | 43 | 460 | 1764 | 106 | **broke D34, B2, B14, D54, D48, D50** (L2, L3, L4, H1) |
| denied | 1 | 20 | 116 | 45 | 299 | 1118 | 80 | **broke D37** (W13) |
| stolen | 1 | 29 | 112 | 48 | 309 | 1080 | 83 | passed |
| waves | 1 | 31 | 142 | 76 | 316 | 706 | 109 | passed (h) |
| limits | 1 | 10 | 125 | 21 | 487 | 4548 | 66 | passed (h) |
| liars | 1 | 52 | 278 | 224 | 1337 | 8343 | 100 | **broke B1** (i) |
| relayed | 1 | 16 | 165 | 18 | 518 | 1768 | 90 | passed (h) |
| clocks | 1 | 62 | 196 | 298 | 1010 | 5708 | 97 | passed |
| flood | 1 | 16 | 70 | 16 | 236 | 1061 | 142 | passed |
| checkpoints | 1 | 24 | 253 | 57 | 705 | 3718 | 240 | passed (h) |
| waves | 1 | 31 | 144 | 76 | 316 | 678 | 189 | **broke D22** (L7) |
| limits | 2 | 10 | 160 | 15 | 653 | 5045 | 205 | passed |
| liars | 2 | 50 | 293 | 198 | 1327 | 8692 | 196 | passed |
| relayed | 2 | 16 | 168 | 18 | 552 | 1818 | 144 | passed |
| checkpoints | 2 | 24 | 173 | 49 | 893 | 2728 | 157 | passed |

- (f) These three ran together, and saturated the six cores.
- (g) D1 and D6 were the judge's mistake, which is mended: it missed that the dead elders' section had had no quorum.
- (h) The scenario was made harder after this run, and its second row is of the harder one.
- (i) The judge's mistake, which is mended: it did not count a liar's receipt as a copy. The record now passes.
  The first mending counted every liar for every chunk, and the later runs of `liars` were judged so. Their records were not kept, so they say little of B1.
  This record passes the present rule too.

## The first check, of 9196d54

37 recorded runs, 176 minutes in all: 3,522 faults, 53,378 writes (52,213 acknowledged), 195,070 reads (3,882 explicit errors),
992 versions of names and 6,133 entries. A restore or a wipe counts as two faults, as it includes a kill. Joins are not counted.
**No read gave a wrong byte, no saved chunk was lost, and no process crashed.** The judge caught all 31 falsified records.
Numbers in brackets are runs, from the last table.

### The user's promises

| | verdict | evidence |
|---|---|---|
| B1 four of five, durably | held | 59,020 acknowledged chunks, 48,917 of them against the exact holders. 2,941 checks after power cuts of all nodes [16]. |
| B2 loss needs four failures | held | 59,014 chunks were whole on a disk at the end. Eight times all holders but one went for good just after the acknowledgment [20]. |
| B3 exact bytes | held | 182,964 answers: whole, ranges, folders and names. |
| B4 one history | **BROKEN** (L10) | By seven old disks [14], and by the founder's old disk alone [22]. Held in the other 35 runs. |
| B5 no change without a quorum | held | 2,711 checks, with seven elders dead and with partitions of 12 to 7 and 10 to 9 [05, 31]. |
| B6 no stale authority | **BROKEN** (L10, W8, W3) | An ended generation was confirmed [14]. Gateways answer from replaced versions, 30 times of 30 [06]. `status` shows an ended generation with exit code 0 [13]. Held for 48,201 acknowledgments. |
| B7 three minutes | **BROKEN** (L8, P3, P9) | A drained section [34], a full one [21], and six neighbours of 150 on slow links [23]. Held in 77 of 80 calms, mostly within 30 s: a random 5% took 0 s, and 30 nodes in a minute 10 s [12]. |
| B8 splits racing churn | held, with up to 9 sections | 1,331 faults and 2,963 entries [10, 17, 26, 29, 36]. Not checked at 400 sections. |
| B9 repair storms | held, scaled down | Nodes of 8 MB that send 10 KB/s lost nothing [12, 23]. |
| B10 stale maps | **BROKEN** (W4) | A stale contact is never corrected [28, 35, 37]. A stale map of sections was cheap: 204 messages for 200 reads [10]. |
| B11 splits and handover | held | Placement after growing and shrinking [10, 17, 26, 29, 36]. |
| B12 faults cost only time | **BROKEN** (W4, L10, W10, W12) | Saved records stay unreadable [35]. Cut-off or sleeping nodes serve withdrawn and purged records [08, 09]. A lost quorum lets a revoked grant write [07]. |
| B13 catch up first | **BROKEN** (L10, W3) | An old disk answers [13], and votes [14, 22]. Held for empty disks, and for 7, 13 and 19 old elders that could reach the others [11]. |
| B14 never lose what was saved | **BROKEN** (L10) | Two publishers were each told that theirs is `alpha@2`, and `log` shows only one [14]. No chunk was lost, but 29 of 116 records could not be read [35] (W4). |

### The documents' promises

| | verdict | evidence |
|---|---|---|
| D1 | **BROKEN** (W4) | A returning node's chunks do not count for readers [28, 35, 37]. It always became an adult again (73 calms). |
| D11 | **BROKEN** (W4) for contacts | As B10. |
| D22 | **BROKEN** (L8) | "The section merges first" [34]. All 868 leavers got to go, and no chunk was lost by one. 46 went within 25 s with 5% of packets lost [24]. 38 took over 3 minutes at 60 KB/s [38]. |
| D26 | **BROKEN** (P3) for a full section | [21]. Held with room [15]. |
| D34 | **BROKEN** (W8) for names | 15 of 15 [06]. Held for links: 3,566 errors, none a false denial. |
| D47 | **BROKEN** (W10) | 31 reads in three ways [08]. |
| D50 | **BROKEN** (W10) | 9 reads [09, 13]. Copies were deleted once a node had the list, and the same bytes were refused. |
| D51 | **BROKEN** (W12) | 11 chunks stored, and 12 writes acknowledged [07]. No version was published. Repair held [26]. |
| D54 | **BROKEN** (W5) | Three passes for records without one sound copy [18]. |
| D55 | **BROKEN** (W4) | Two failures with every copy in place [28, 37]. Held in 23 others, 15 of them under writes. |
| D7, D41, D44, D53 | held, but for [14] (L10) | 992 versions, 900 `get`s by name and 24,186 checks of confirmations. |
| D2, D4, D5, D6, D10 | held | 550 trial writes, and reads and repair without a quorum [05, 23, 31]. |
| D3, D8, D9, D12 | held | 2,827 parties, 7,830 maps, 410 removals and 12,543 steps of a saved map. |
| D13 | held | No false alarm. Both forks raised one, though in [22] only on the founder. |
| D16 | held | One re-founding, and one refusal [25]. |
| D17, D23, D24 | held, as far as loss and reads show | [17, 20, 27, 29, 30, 33]. Proofs cannot be seen from outside. |
| D18, D25 | held in part | Full disks refused writes, lost nothing and kept to their capacity [21, 30]. Two refused chunks were stored all the same [21], as "Room is not reserved" allows. |
| D19, D27 | held in part | Rotten files were never served, and a deleted `chunks/` was back in 47 s [18]. No disk was unplugged. |
| D20 | held for receipts | [16]. A vote that is not synced would hardly show. |
| D30, D31, D33, D42, D43 | held | As B1 and B3. Resuming was not tried. |
| D38, D39, D40 | held | [31] for the first two, and 208,708 requests that did not hang. |
| D45, D46 | held | 13,996 and 19,931 checks. |
| D49 | held | Withdrawn chunks went through splits and merges, and read back after the undoing [26]. |
| D14, D15, D21, D28, D29, D32, D35, D36, D37, D48, D52, D56, D57 | not checked | |

### Every run

The machine was shared, and "load" is the highest seen over its 32 cores. These runs had eight of them, which were seldom all busy.

| run | seed | elders | nodes | seconds | faults | writes | reads | entries | load | verdict |
|---|---|---|---|---|---|---|---|---|---|---|
| 01, 02 smoke | | | | | | | | | | did not start: mistakes in the harness |
| 03 smoke | 1 | 7 | 37 | 90 | 20 | 415 | 2,448 | 49 | 195 | passed |
| 04 storm | 1 | 19 | 135 | 374 | 232 | 1,869 | 11,572 | 318 | 155 | failed for the harness (a) |
| 05 quorum | 1 | 19 | 53 | 356 | 76 | 1,654 | 11,638 | 125 | 174 | failed for the harness (a, b) |
| 06 name-lag | 1 | 19 | 20 | 48 | 0 | 27 | 78 | 18 | 159 | **W8** |
| 07 revoked | 1 | 19 | 30 | 193 | 7 | 348 | 1,956 | 38 | 171 | **W12** |
| 08 withdrawn | 1 | 4 | 19 | 282 | 6 | 325 | 1,252 | 23 | 174 | **W10** |
| 09 purged | 1 | 4 | 16 | 186 | 2 | 74 | 377 | 13 | 112 | **W10** (e) |
| 10 splits | 1 | 7 | 151 | 332 | 237 | 1,761 | 10,500 | 580 | 153 | passed |
| 11 old-elders | 1 | 19 | 36 | 129 | 104 | 199 | 667 | 99 | 85 | passed |
| 12 drops | 1 | 19 | 150 | 284 | 76 | 8,140 | 8,259 | 125 | 217 | passed |
| 13 old-disk | 1 | 19 | 30 | 173 | 17 | 257 | 938 | 75 | 157 | **W10, W3** |
| 14 old-seven | 1 | 19 | 30 | 130 | 16 | 103 | 106 | 27 | 216 | **L10** |
| 15 hoods | 1 | 19 | 100 | 408 | 86 | 2,981 | 12,234 | 209 | 321 | passed |
| 16 power | 1 | 19 | 24 | 141 | 96 | 1,412 | 4,101 | 52 | 250 | passed |
| 17 wild | 1 | 7 | 160 | 374 | 332 | 2,037 | 11,354 | 649 | 324 | failed for the judge (c) |
| 18 audit | 1 | 19 | 24 | 345 | 31 | 764 | 884 | 14 | 321 | **W5** |
| 19 old-founder | 1 | 19 | 25 | 58 | 2 | 117 | 118 | 22 | 307 | passed |
| 20 last-copy | 1 | 13 | 96 | 291 | 64 | 324 | 6,957 | 119 | 289 | passed |
| 21 full | 1 | 19 | 36 | 426 | 24 | 927 | 8,878 | 53 | 243 | **P3** |
| 22 old-contact | 1 | 19 | 25 | 97 | 2 | 117 | 118 | 15 | 174 | **L10** |
| 23 worst-drops | 1 | 19 | 150 | 646 | 26 | 8,100 | 8,332 | 69 | 362 | **P9** |
| 24 leavers | 1 | 19 | 70 | 83 | 47 | 2,162 | 3,431 | 79 | 155 | passed |
| 25 refound | 1 | 19 | 45 | 138 | 13 | 883 | 4,278 | 57 | 154 | passed |
| 26 notices | 1 | 7 | 145 | 358 | 190 | 1,198 | 5,576 | 443 | 366 | passed |
| 27 slow-wild | 1 | 7 | 125 | 569 | 198 | 1,724 | 3,226 | 283 | 352 | failed for the judge (d) |
| 28 movers | 1 | 7 | 60 | 297 | 201 | 1,486 | 8,081 | 86 | 372 | **W4** |
| 29 wild | 2 | 7 | 173 | 348 | 318 | 1,897 | 10,228 | 586 | 363 | passed |
| 30 small-disks | 1 | 13 | 60 | 246 | 97 | 1,256 | 6,256 | 170 | 359 | passed |
| 31 quorum | 1 | 19 | 53 | 422 | 76 | 1,897 | 12,766 | 166 | 283 | passed |
| 32 storm | 2 | 19 | 112 | 472 | 220 | 2,145 | 13,182 | 287 | 261 | passed |
| 33 slow-wild | 2 | 7 | 138 | 585 | 156 | 1,718 | 3,341 | 276 | 263 | failed for the judge (d) |
| 34 drained | 1 | 7 | 30 | 237 | 15 | 316 | 316 | 34 | 218 | **L8** |
| 35 ghosts | 1 | 19 | 40 | 377 | 27 | 116 | 116 | 22 | 224 | **W4** |
| 36 splits | 2 | 7 | 171 | 323 | 254 | 1,832 | 10,582 | 705 | 157 | passed |
| 37 movers | 2 | 7 | 60 | 284 | 197 | 1,554 | 8,346 | 138 | 153 | **W4** |
| 38 slow-leavers | 1 | 7 | 46 | 404 | 38 | 916 | 916 | 70 | 144 | passed |
| 39 smoke | 1 | 7 | 37 | 64 | 19 | 327 | 1,662 | 39 | 77 | passed |

Later `old-seven` failed once more, and `old-contact`, which is a race, passed once.

Violations that were not the system's:

- (a) The harness did not escape a space in a URL, so eight reads were never sent. That is mended.
- (b) It read `/metrics` only once, and a gateway's first look is "not yet asked". Run 31 is the same scenario with both mended.
- (c) The judge took five nodes that had asked to leave for healthy ones that were removed.
- (d) The judge began the three minutes while dozens of nodes were still leaving, and gave a leaver 400 s, which nothing promises. Both rules were
  corrected after these runs had failed. The records now pass, but **say nothing of B7**, as churn lasted to their end. Run 38 shows that such leavers are
  slow because the uplinks of those who stay are full, and that they are not stuck.
- (e) One copy also outlasted the purge by over 20 s. The harness was then dropping all packets to that node beyond 20 KB/s, so that is not counted.

## Seeds that had failed by c6f02ea

| at c6f02ea | scenarios, with their own seeds |
|---|---|
| fail | `worst-drops` 1 (B7, P29), `drops` 303 (B7, P9 and P29), `limits` 1001 (D28, P33). `slow-wild` 1002 was stopped after 23 minutes, with 13 leavers still waiting. |
| have failed on earlier commits | At 1: `purged`, whose bug W10 is open, `old-seven` `full` `revoked` `audit` `waves` `old-steward` `ghosts` `movers` `old-contact` `old-disk` `drained` `withdrawn` `name-lag` `spared` `second-put` `meddled` `denied` `mirrored` `crowded` `liars`. At 303: `clocks` `slow-wild`. At 702: `came-back` `greedy` `relayed` `notices`. At 801: `storm`. At 901: `detours` `scattered` `quorum`. At 1001: `liars` `smoke`. At 1002: `slow-wild` (P38). At 1101: `notices` `drained`. At 1301: `slow-audit`. |
| pass | the 57 that the sections above name |
| passed on ff4875c or 0cb6b74, some only by a report whose records are lost, and not run since | `movers` `detours` `crowded` `greedy` `starved` `mishaps` `no-room` `edits` `small-disks` `splits` `wild` `hoods` |
