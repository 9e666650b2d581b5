# Files that an owner had put back got receipts without a sync

**Fixed.** A node syncs a chunk's file before each receipt or proof that it gives for it.

**Found by** an independent test of the core. Five owners moved their files back into `chunks/`, a write came, and the nodes restarted. `put` then ended well, and a power cut left no copy. That breaks promise 1.

**Cause.** [A start synced only the files that were newer than `index`](moved-folder-gives-receipts-for-unsynced-files.md), and every store writes that.

**Fix.** No date is trusted, and the node remembers nothing: `Chunks::get_durable` syncs every time. That also covers files that are replaced while the node runs. If the sync fails, the node refuses, drops the cached pages and reads the file again. So no second sync can pass for bytes that the first has lost.
The rule with the dates is deleted, and a start syncs no chunk's file any more.

| option | why not |
|---|---|
| Sync every file at each start | A million syncs before the node serves. |
| Remember the files that this run has synced | 32 bytes for each, and it misses a file that is replaced meanwhile. |

Our first form set such a file aside. An independent test showed that one audit then stranded all the sound copies of a disk that had become read-only.

**Tests.** `a_copy_that_cannot_be_synced_gets_no_receipt_and_is_still_a_source`, `a_file_that_its_owner_has_put_back_survives_once_it_is_answered_for`, `a_file_whose_sync_fails_is_not_answered_for` and `a_receipt_or_a_proof_for_a_file_that_was_there_waits_for_its_sync`. In the finder's script, 40 of 40 files now outlast the cut.

**Cost.** One `fdatasync` of a clean file for each proof, and for each receipt for a chunk that was there already. Readers and first writes pay nothing. [On a fast disk](../costs-after-0.6.0.md), an audit took 9% longer, which is within the runs' spread. Slow disks were not measured.
