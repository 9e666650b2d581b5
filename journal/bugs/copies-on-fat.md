# A restored folder could go unnoticed on FAT under Windows

**Found by** a review of [old disks](old-disks-fork-the-history.md#what-is-left). A [second reading](../no-fix-is-possible.md) found the fix.

**Cause.** Files have no numbers there, so a restore that keeps every time gives a mark that passes for the old one. The node could then vote against votes that it had forgotten.

**Fix.** On such a disk the mark's count is also kept in the user's own folder, under the node's key and the mark's times. A journal that is behind that count is a copy. The count is written after the journal, so a crash cannot put it ahead.

**Test.** `a_restore_that_leaves_no_trace_in_the_folder_is_a_copy_by_the_count_outside` first shows that the folder alone passes for the original. It runs on Linux and asks for the count itself: nothing was run on FAT under Windows.

**Cost.** On such disks, one small write without a sync for each vote and entry.

**What is left.** A move to another machine or user, a restore of both disks, and a service without a home.
