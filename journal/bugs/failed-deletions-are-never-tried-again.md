# Failed deletions were never tried again

**Found by** an independent test of custody. After 15 s of errors a node stayed at four times its capacity, and called itself healthy.

**Cause.** Only the bytes of such files were remembered.

**Fix.** Their addresses are, and they are tried in turn, at least every 30 s, unless the chunk is stored anew. The status tells of the failure.

**Test.** `a_failed_deletion_is_tried_again_unless_the_chunk_is_stored_anew`, `a_failure_is_told_until_the_same_work_succeeds`.

**Cost and limits.** An address in memory for each.
