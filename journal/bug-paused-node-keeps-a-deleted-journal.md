# A paused node went on with a deleted journal

**L15. Fixed.** A node whose folder was moved to another disk during a pause resumed with the deleted journal and lock, so its votes were not durable.

**How it showed.** After `node pause`, a move of the folder and `node resume`, the process held `journal.redb (deleted)`, and a second process could run in the same folder.

**The cause.** A resting node keeps its store open, and `Life::rest` ignored that the folder had gone. A running node would also have missed a move that took less than the 2 s between its looks.

**The fix.** A rest ends when the folder is not whole, and the node opens it again before it rests on. Each look also compares which file the journal is. And since looks can be late, every append
checks afterwards that the journal's name still leads to the file that was opened. If not, it fails, and no vote that waited for it is sent.

**The tests.** `paused_node_keeps_a_deleted_journal`, and `a_write_to_a_journal_that_is_no_longer_in_its_folder_fails`.

**What it cost.** One `stat` for each append. A folder that was moved between disks is [a copy](bug-old-disks-fork-the-history.md), and is treated as one.

## The attack

`cp -R backup/. node` during a pause leaves the journal the same file, so no look noticed it. The node resumed with its open database, did not know that it was a copy, and panicked in its first write.
A resting node now keeps its journal closed, and opens the folder anew after every rest (`a_backup_that_is_written_over_a_paused_node_is_a_copy`, which was seen to fail first). Each resume costs one more check of the journal.
A backup that is written over a *running* node can still damage its journal.

By a second reading, `node pause` returns a moment before the node has closed its journal. A backup that is written over the folder in that moment meets a running node. That was not run.
