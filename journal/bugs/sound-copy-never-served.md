# A last copy with sound bytes was never served again

**L14. Fixed.** A copy that had been set aside stayed unreadable if its disk was full, or if one bit of its stamp was bad.

**How it showed.** An outside review damaged all other copies of a chunk. In one case the last failed a single read on a full disk, and was unreadable an hour later. In the other, on real
processes, a bit of its stamp was flipped, and `get` said "unavailable" though the file began with the record's bytes.

**Cause.** A copy that was set aside had one way back: to be written afresh, with its stamp. That needs room for a second file, and a stamp that verifies.

**Fix.** If the disk is full and the old file's bytes read well, `Chunks::put` moves that file back. It mends the tail in place, if that is damaged.
And a node answers readers from a copy that is set aside, for as long as its bytes match its address. They need no stamp.

A copy with a bad stamp still gives no receipt or proof, and repair does not pass it on: no node may store a chunk that no publisher has stamped. So if it is the last, it stays the only one until the
record is `put` again. The node counts it among those that are set aside, and deletes it only on five proofs.

**Tests.** `a_last_copy_on_a_full_disk_outlasts_one_failed_read`, `a_copy_that_is_set_aside_is_mended_where_it_lies_if_the_disk_is_full`, `damaged_stamp`.

**Cost.** A range of such a copy costs a read and a hash of the whole chunk, one at a time. On a full disk a copy stays on a sector that has once failed. No format has changed.

## The attack

A copy whose file could not be moved aside, as on a disk with no room for a name or while `chunks/` was away, was still not taken back on a full disk. Now it is
(`a_copy_that_could_not_be_moved_aside_is_taken_back_on_a_full_disk_too`). The review's script for the damaged stamp passes on real processes.

A power cut while the tail is mended was only read. The chunk's bytes are not written, and a node that mends its own copy writes the same stamp again. If the stamp is another, the chunk has just come from elsewhere.

By a second reading, if the sync fails after a file's tail was mended in place, a second try may trust the tail that is in the cache. The chunk's own bytes are never rewritten. That was real, and is [fixed](second-sync-trusted.md).

The fix had also made a new bug, which `.ci/run` found: a `put` whose sync failed for lack of room took its own file back, synced again, and succeeded. A second sync can succeed with nothing written. A copy is now taken back only
if there was no room to write, before any sync (`a_put_whose_sync_fails_is_refused_and_harms_no_earlier_copy`, unchanged).

A reviewer ran the store's tests on that change, and saw `power_loss` catch the plants `unsynced-chunk` and `unsynced-name`. No single `put` now syncs again after a failure. Two things were only read.
If the sync of the folder fails, a later `put` on a full disk takes that file back and trusts a second sync of the folder, though the file's bytes were synced before it got its name. That too is [fixed](second-sync-trusted.md).
And a disk that claims to have room, and says that it is full only at a sync, gets no copy taken back. The copy is still kept, and served to readers.
