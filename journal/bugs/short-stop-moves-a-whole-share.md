# A short stop moves a whole share (open)

**Found by** an independent test of upgrades. A node that was stopped for 45 s had all its 143 chunks copied to others. The manual said that one which is back within two minutes moves no data.

**Cause.** Neighbours stand in for a silent node at once, and its removal puts spares off for only 4 to 20 s.

**Not fixed.** The manual now says what happens.

**Test.** `testing/known-bugs/upgrade/short-stop-moves-a-whole-share.py`.

## An attempt

We had thought that promise 5 forbids waiting for a holder's copy. That is so only without spares. Otherwise the first spare becomes the holder, and has the chunk already, so all that is copied are new last spares.

With [this patch](../patches/short-stops.patch), while exactly one adult is silent or removed, and for 140 s at most, the others fetch no spare that they would not keep with it back. Holders' copies do not wait, and a second loss ends the wait.

| | without | with the patch |
|---|---|---|
| the script, on real processes: chunks copied | 177 of 177 | none, in three runs |
| simulated stops of 5, 45 and 120 s, among 16 and 40 nodes | not run | none |

It was not kept. Of about a hundred scenarios that were run, three fail, as they demand the spares soon after a death:

- `a_written_chunk_reaches_its_spares_within_seconds`. A new chunk lacks the absent node's copy too. That could be mended, as its copy must be made anyway.
- `newcomers_that_never_finish_cost_no_spares` allows 60 s after three deaths. It was not traced. Probably a node that has joined meanwhile has seen only one.
- `a_spare_that_is_late_causes_no_challenge` wants spares fetched within 120 s. Nothing tells a death from a short stop until it is over, so that conflicts with the wait.

Whoever takes the patch must mend the first two, replace the third, and run the other scenarios. After a single death, that node's chunks would have ten copies, and not eleven, for up to 160 s longer. Two nodes that stop together would still move data.
