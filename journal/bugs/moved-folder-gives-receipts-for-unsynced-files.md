# A moved folder gave receipts for files that were not on its disk

**Fixed,** and the rule below has since been [replaced by one that trusts no date](files-put-back-get-receipts-unsynced.md).

**Found by** an independent test of disks and clocks. A power cut just after `mv` and a second `put` left no whole copy.

**Cause.** A start synced the names in `chunks/`, and not the files.

**Fix.** The node writes its index after each chunk. So a start syncs every chunk's file that has changed since the index has. For a folder that is a copy it dates the index back, so that all are synced, and syncs the other files too. A file whose sync fails is set aside. We rejected `syncfs`, which only Linux has, and which waits for every other program's writes.

**Test.** `the_files_of_a_folder_that_has_just_been_moved_survive_once_they_are_answered_for`.

**Cost and limits.** One sync for each chunk, at the first start after a move. Files that are copied in while the clock is set back, or while the node runs, are not noticed.
