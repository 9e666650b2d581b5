# A signed file outlasted a later notice

**Narrowed in 0.6.0.** A dropped re-founding is [void once its section goes on](../keys-stay-put.md#a-re-founding-that-cannot-lie-in-wait), unless its holder has begun to deliver it. The root's next notice [voids a dropped file](../signing-on-the-head.md#earlier-mends) from any folder, unless the key has lost its note.

An independent test has checked both exceptions. The first has no fix, as nodes cannot tell it from a slow delivery. The second is narrowed, as a command with the key at hand [seals its notice](../signing-on-the-head.md). [Three cases](../signing-on-the-head.md#what-is-still-open) are open. The rest is the history.

Found by a reading of the journal and the manual, at 71c9db53.

**How it showed.** A purge or a change of key that was signed and dropped outranked the root's later notices, so its holder could undo those. An old folder that signed again on top of it passed our commands' check too. Any other dropped file tied with the next notice, and a hash chose.

**Cause.** Purges and keys order the root's notices before their numbers do.

**Fix.** The folder notes the number and the count of purges of each draft. While its notice is behind those, the next one takes a higher count. So to sign anything else voids a file, for nodes too, and those need no new rule.
To raise the count for *every* notice had been rejected, as any old folder could then outrank a real purge. Now only a backup that has gathered a file, and has not delivered it, can, by signing offline. No command hands that over, no ticket carries it, and [the signer](signer-follows-an-old-notice.md) refuses it or warns.

**An attempt that was undone.** Another copy of the folder knows nothing of the file, but the note beside the root key does. So a command with the key at hand outranked the last signed file if the network seemed to lack that. An independent test then delivered a purge while one node was off, and let only that node answer a backup. The backup's `contacts` outranked the purge everywhere, which is worse than the old bug.

**Still open.** A copy of the folder that has not gathered the file does not outrank it. `sign` refuses that copy's file without `--overrule`, and says to destroy the other. `a_signed_file_is_void_once_another_copy_has_signed_with_the_key_and_a_ticket` is expected to fail.
A signed re-founding stays good for ever. Two fixes were weighed. Nodes could refuse one once their section has gone on, or has a later notice of the root. But deposed elders also go on and adopt notices, so whoever hears of a *delivered* re-founding late would stay with them for good. A list of void re-foundings has the same fault where one was delivered in part.

**Test.** `a_signed_file_that_was_never_delivered_is_void_once_the_root_signs_anything_else`. `a_signed_refounding_that_was_never_delivered…` is expected to fail.

**Cost.** The count of purges that `sign` shows also counts dropped files. A notice that outranks one, and is signed offline, is in no ticket until it is announced.

**The attack.** An independent test of this fix found that *any* backup gets a purge's rank by dropping a file, and that `--overrule` then undid the founder's retirement, which only that rank had guarded. Every command now refuses that (`a_backup_that_has_dropped_a_file_does_not_undo_the_founders_retirement`).

**An attempt at re-foundings.** [A patch](../patches/refoundings-yield-to-purges.patch) has a section refuse a re-founding once it has adopted a notice with more purges than that has. The 107 other tests of histories pass. But its own test shows the fault that was feared: one node obeys a delivered re-founding, and another that has followed the deposed elders through one such notice refuses it for good. Both cases give a node the very same entries, so no rule over those can tell them apart. Nodes of 0.4.0 would obey in any case. It was not kept.
