# The outside check of the release 0.4.0

These are the verdicts of [the outside check](../testing/promises), by someone who wrote none of the product. [Earlier ones](outside-checks.md) are kept apart.
No failed run was repeated on the same program. "cores" is how busy the runs' six cores were, on average and in the worst ten seconds: **from 90% on average, a run was starved.** "load" is the whole machine's.

## On e358a531, after the mends

This was a debug build with optimisation, and there were only nine minutes for it. `s3` and `rewritten` ran at the seed at which they had failed.
**Every run was starved. The code has changed since, in the gateway's deny list among other places, and those changes are not checked.**

**D1 broke in `via`:** ten running nodes were not adults 198 s after the storm. The cause was not traced.

| run | seed | commit | nodes | seconds | faults | writes | reads | load | cores | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| s3 | 9111 | e358a531 |  |  |  |  |  |  |  | no verdict: a time limit ended it |
| rewritten | 9111 | e358a531 | 10 | 77 | 9 | 26 | 26 | 73 | 98%, 100% | passed |
| upgrade-ingest | 9201 | e358a531 | 34 | 321 | 88 | 718 | 4873 | 118 | 99%, 100% | passed |
| via | 9201 | e358a531 | 50 | 511 | 95 | 731 | 4039 | 161 | 99%, 100% | **broke D1, D6** |
| searched | 9201 | e358a531 | 20 | 187 | 49 | 333 | 1436 | 131 | 100%, 100% | passed |
| rescue | 9201 | e358a531 | 42 | 91 | 228 | 285 | 445 | 164 | 100%, 100% | passed |
| blackout-55 | 9201 | e358a531 |  |  |  |  |  |  |  | no verdict: a time limit ended it |
| images | 9201 | e358a531 |  |  |  |  |  |  |  | no verdict: a time limit ended it |
| desk | 9201 | e358a531 |  |  |  |  |  |  |  | no verdict: a time limit ended it |

## On 4d170276, before the mends

This was a release build. **No read gave a wrong byte, no saved chunk was lost, and no history forked.** Six of 26 runs broke a promise.

- **B7, promise 5, broke in `drops` at both seeds.** 181 s after the drop of 30, 5 of 8,111 chunks lacked a holder at 9101, and 144 of 8,106 at 9102. At 260 s, 4 and 144 did.
  About four in five reads gave 503, and so did most writes, until the limit of 10 KB/s was lifted. At 9101 `status` failed for five minutes. A time limit ended both runs after they had read their records back, so they have no last audit.
- **0.3.0 passed `drops`** at 9101, on the same cores and at the same time as 9102: it repaired 70 chunks in 29 s, and no read failed.
- **D1 broke in `joiners`.** 44 of 50 joiners were still newcomers after 188 s, on uplinks of 30 KB/s. B7 held, in 129 s.
- **D34 broke in `s3`.** Seven reads of `/c/bucket/KEY` got 404, 6 to 25 s after S3's 200. By inference, a gateway that could not confirm the name had redirected them to an earlier version. 3c43cf51 is the mend. S3's own 2,294 answers were right.
- **D35 broke in `rewritten`.** `put` saved a file that was rewritten with its old time and another mode. 1d91fd5a is the mend.
- **D3 broke once in `upkeep`, for a cause that is not known.** One node logged "stopped", and ended with 0. By the code, only SIGTERM or SIGINT does that to a node that is not leaving. The recorder sends neither, so a stray signal on the shared machine is a guess.

### Why `drops` got worse

Limits now count every packet. The kernel counted what 70 nodes sent under a limit of 10 KB/s, in one run of each release. These are medians, in KB/s.

| | 0.3.0: elders, others | 4d170276: elders, others |
|---|---|---|
| idle | 4 to 6, 2 to 3 | 6 to 7, 5 to 6 |
| the 20 s after four deaths | 29, 11 | 18, 9 |
| the next 20 s | 8, 9 | 16, 8 |

So 0.3.0 went further past its limit, and upkeep alone now takes about all of such an uplink. The least supported one is 25 times as fast.
As a test of that reading, `wide-drops` is `drops` with chunks of 64 KiB and 40 KB/s, which keeps the ratio of data to speed. It passed at both seeds. It is an edit of two numbers, and no scenario of its own.

### Every run

| run | seed | commit | nodes | seconds | faults | writes | reads | load | cores | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| joiners | 9101 | 4d170276 | 80 | 289 | 93 | 1216 | 1216 | 343 | 94%, 100% | **broke D1, D6** |
| smoke | 9101 | 4d170276 | 40 | 113 | 73 | 411 | 2069 | 384 | 93%, 99% | passed |
| drops | 9101 | 4d170276 |  |  |  |  |  |  |  | **broke B7** |
| snapshot-seven | 9101 | 4d170276 | 30 | 131 | 45 | 103 | 105 | 214 | 93%, 99% | passed |
| snapshot-founder | 9101 | 4d170276 | 25 | 95 | 25 | 117 | 118 | 164 | 97%, 100% | passed |
| drops | 9102 | 4d170276 |  |  |  |  |  |  |  | **broke B7** |
| wide-drops | 9103 | 4d170276 | 150 | 373 | 225 | 8142 | 8273 | 185 | 84%, 98% | passed |
| limits | 9101 | 4d170276 | 10 | 149 | 15 | 657 | 4599 | 187 | 91%, 98% | passed |
| liars | 9101 | 4d170276 | 50 | 285 | 159 | 1231 | 8208 | 185 | 70%, 98% | passed |
| mishaps | 9101 | 4d170276 | 32 | 198 | 112 | 324 | 775 | 146 | 18%, 48% | passed |
| wide-drops | 9104 | 4d170276 | 150 | 476 | 225 | 8157 | 8371 | 184 | 81%, 99% | passed |
| power | 9101 | 4d170276 | 24 | 199 | 119 | 1615 | 5174 | 183 | 92%, 98% | passed |
| quorum | 9101 | 4d170276 | 53 | 388 | 128 | 1744 | 12147 | 162 | 64%, 99% | passed |
| via | 9111 | 4d170276 | 48 | 254 | 108 | 491 | 2830 | 1228 | 72%, 98% | passed |
| s3 | 9111 | 4d170276 | 41 | 256 | 94 | 614 | 3526 | 1291 | 72%, 98% | **broke D34** (a) |
| searched | 9111 | 4d170276 | 20 | 142 | 51 | 277 | 1200 | 896 | 59%, 82% | passed |
| rewritten | 9111 | 4d170276 | 10 | 81 | 9 | 26 | 27 | 1195 | 91%, 98% | **broke D35** |
| desk | 9111 | 4d170276 | 20 | 40 | 36 | 94 | 192 | 1469 | 64%, 90% | passed |
| rescue | 9111 | 4d170276 | 40 | 90 | 223 | 292 | 446 | 1491 | 64%, 91% | passed |
| browsing | 9111 | 4d170276 | 16 | 190 | 47 | 51 | 4336 | 1487 | 75%, 94% | passed |
| upgrade-ingest | 9111 | 4d170276 | 33 | 183 | 87 | 705 | 4441 | 1443 | 78%, 94% | passed (a) |
| images | 9111 | 4d170276 | 30 | 209 | 137 | 733 | 4619 | 989 | 63%, 93% | passed (a) |
| upkeep | 9111 | 4d170276 | 66 | 438 | 297 | 1076 | 10723 | 1669 | 69%, 98% | **broke D3** (b) |
| blackout-55 | 9111 | 4d170276 | 80 | 200 | 123 | 776 | 4898 | 1751 | 65%, 90% | passed |
| blackout-80 | 9111 | 4d170276 | 80 | 241 | 143 | 810 | 6038 | 2115 | 72%, 98% | passed |
| upgrade | 9111 | 4d170276 | 32 | 204 | 85 | 285 | 5989 | 174 | 62%, 95% | passed |

- (a) The judge first called D142 broken, by its own mistake: S3 does give 404 to `If-Match` for a deleted key. The same records were judged again.
- (b) B1 was called broken for two chunks, which the recorder had counted while a power cut kept it from reading the disks. Both were whole afterwards. It now writes that span down.

In the blackouts none of 3,411 and 4,569 reads failed, and writes resumed within 2 s of the return. `put --via` sent 1.013 bytes for each.
Both runs of `drops` shared saturated cores for much of their time. `browsing` was made harder after its run, in which no read had failed.

## The judge, and the list

`doctor.py` falsified records in 176 old ways and 47 new ones. The judge first missed one of the new, a match of a value that the key never had. It was tightened, and catches all.
Of the saved promises only D2, D55 and D93 have ever been weakened, as the changelog says.

## Not run

- Ten seeds of `drops` and `joiners`, and every scenario that no table names, among them `storm`, `wild`, `worst-drops` and `slow-wild`.
- No scenario tries D146, D150, D153 to D155 or D158, a gateway that lies to `put --via`, or IIIF. The blackouts have 80 nodes on loopback.
