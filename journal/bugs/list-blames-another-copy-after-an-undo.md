# `withdraw --list` blames another copy after a purge and an undo

**Found** by an independent test of the operator's tools. After `withdraw`, `purge` and `--undo`, the only folder is told for ever to use the newest copy. 0.4.0 has this too.

**Cause.** The undo removes the withdrawal, which is also the folder's only record of what was purged.

**Fix.** The root's notice in the folder has the purged chunks too. `--list` counts those as known, unless the folder's withdrawals are behind the network's. That also mends folders in which the undo is long past.

**Test.** `only_a_backup_is_told_of_another_copy_after_a_purge_and_an_undo`

**Cost.** A backup that has taken over another copy's purge, and has every withdrawal, no longer counts those chunks.
