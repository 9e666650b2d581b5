# The store trusted a second sync after a failed one

**L23. Fixed.** After a sync had failed, a node could give a receipt for a chunk, or send a vote, that a power cut would take.

**How it showed.** A reviewer of [L14](sound-copy-never-served.md#the-attack) found it by reading. The tests' disk now has a way to fail as Linux does: what the sync should have
written stays in the cache, counts as written, and is left out by every later sync. That showed it in five places.

| the sync that failed | what then trusted another | fix |
|---|---|---|
| of `chunks/`, in a `put` | the next `put` on a full disk, which took the file back | A new name is taken away again if its sync fails. |
| the same | the next start, which listed the file | the same |
| of `chunks/`, in another thread | a `put` whose name was already there, and whose own sync came second | A `put` waits for the folder's other syncs that are under way, and fails if any has failed since it renamed. |
| of a tail that was mended in place | the next try, which found the tail sound in the cache | The file is dropped from the cache. |
| of the journal | the retry with the reserve, and the next start: both built on the failed commit's pages, and after a power cut the journal could not be opened | The journal is dropped from the cache whenever it is opened. |

**Tests.** In `crates/store/tests/power_loss.rs`: `a_name_whose_sync_was_lost_gets_no_receipt_on_a_full_disk_or_after_a_restart`, `a_put_is_refused_if_the_sync_of_another_has_lost_its_name`,
`a_copy_that_is_taken_back_at_the_second_try_survives_whichever_sync_of_the_first_was_lost` and `votes_that_are_appended_after_a_lost_sync_survive`. All four fail without the fix.

**Cost.** A `put` may wait for one more sync of the folder, and fails if another's does. A start reads the journal from the disk and not from memory. Neither was measured. No format has changed.

**Limits.** No real disk was made to fail. The cache is dropped only on Linux. A name stays if the disk refuses to take it away too, or if the node is killed in that instant.
Moving a copy to `damaged/` relies on the file system to keep one of the two names when a sync fails.

## The attack

A second developer found a sixth place. **A start that makes `chunks/` anew** and fails to sync that name is tried again, and the second sync passed. A power cut then took the folder, with every chunk that had got a receipt since.
The folders that a failed start has made are now taken away again (`a_folder_of_chunks_whose_name_was_lost_in_a_sync_takes_no_chunk_with_it`, which fails without that).

The rest was read. Two puts of one chunk could undo each other's name, but the node never runs those together.

A third developer closed **the very first start**. A lost sync took the name of the node's folder or of its journal, a second try skipped the folder's sync, and new folders above it were never synced. Each is now synced when it is made,
and taken away again if that fails (`a_node_whose_first_start_has_lost_a_sync_keeps_its_folder_and_its_journal`, which fails without that). A folder that was there before, such as one that its owner has just made, is only synced again.

A fourth developer found that **this kept a node from ever starting** in a folder whose parent it may not read, such as one with the mode 0711. The sync of that parent is refused every time, and a second try no longer skipped it.
If the folder was there before, and its parent cannot be synced at all, the node now logs that and goes on (`a_node_starts_in_a_folder_whose_parent_it_may_not_read`, which fails without that). A parent on a file system without
syncs is treated alike, which was not run. That folder's name is then as durable as its maker has left it. By reading, a start that is killed between making several folders and syncing them leaves the upper ones to the system's own write-back.

A fifth developer read that, and did not break it. Only the two errors that no second try would change are passed over, and only for the one folder that is not the node's own. Every other sync of a node is of a folder inside it.
