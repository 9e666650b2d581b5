# A paused node went on with a deleted journal

**L15. Fixed.** A node whose folder was moved to another disk during a pause resumed with the deleted journal and lock, so its votes were not durable.

**How it showed.** After `node pause`, a move of the folder and `node resume`, the process held `journal.redb (deleted)`, and a second process could run in the same folder.

**The cause.** A resting node keeps its store open, and `Life::rest` ignored that the folder had gone. A running node would also have missed a move that took less than the 2 s between its looks.

**The fix.** A rest ends when the folder is not whole, and the node opens it again before it rests on. Each look also compares which file the journal is. And since looks can be late, every append
checks afterwards that the journal's name still leads to the file that was opened. If not, it fails, and no vote that waited for it is sent.

**The tests.** `paused_node_keeps_a_deleted_journal`, and `a_write_to_a_journal_that_is_no_longer_in_its_folder_fails`.

**What it cost.** One `stat` for each append. A folder that was moved between disks is [a copy](old-disks-fork-the-history.md), and is treated as one.

## The attack

`cp -R backup/. node` during a pause leaves the journal the same file, so no look noticed it. The node resumed with its open database, did not know that it was a copy, and panicked in its first write.
A resting node now keeps its journal closed, and opens the folder anew after every rest (`a_backup_that_is_written_over_a_paused_node_is_a_copy`, which was seen to fail first). Each resume costs one more check of the journal.

**A backup that was written over a running node** was not noticed either. The open database went on to write its own pages among the backup's, and reported the vote as durable. The journal's file now checks at each access that its header is as the database has left it (`store/watched.rs`),
and a journal that is opened again after a failed write must have all the writes that the mark has counted. If not, the node writes nothing more, opens its folder anew after 10 s, and finds the copy.
Times of modification would have been simpler, but some network disks change those late, and each false alarm costs a restart. The cost is a read of 512 cached bytes for each access.
A restore that begins between a check and its write can still damage the journal. The database's checksums find that at the next start.

**`node pause` returned before the node had closed its journal,** by up to 2 s, so a script that paused and restored met a running node. It now waits.

The tests are `a_backup_that_is_written_over_an_open_journal_is_left_whole_and_is_a_copy`, which was seen to fail first, and `a_backup_that_is_written_over_a_running_node_or_just_after_a_pause_is_a_copy`.

A third developer read the watch on the header for false alarms, and found none: a write that fails, a full disk and a commit that is tried again all end in a new opening, which reads the header afresh. A backup that is still
being written when the node opens its folder again can pass for a damaged journal, and the node then stops with that error.
