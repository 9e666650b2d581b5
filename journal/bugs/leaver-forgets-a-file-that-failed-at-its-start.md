# A leaver forgot a file that had failed at its start

**Found by** an independent test of custody. `node leave` succeeded although the folder had the only live copy.

**Cause.** A file whose `stat` and renaming both failed was neither held nor set aside.

**Fix.** It counts as set aside where it lies. So it is owed, and read again from time to time.

**Test.** `a_file_that_a_start_can_neither_use_nor_move_counts_as_set_aside`.

**Cost and limits.** None.
