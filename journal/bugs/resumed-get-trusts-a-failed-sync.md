# A resumed `get` trusted bytes that a failed sync had left in the cache

**Fixed.** Found by an independent test of the commands. A thin volume filled up. The second run said "verified", and after a remount 16 MiB were wrong.

**Cause.** Linux counts what it could not write as written, and goes on serving it.

**Fix.** A failed sync deletes the half file. A run may also be killed before it sees the failure, so any file that is found, half or whole, is synced and dropped from the cache before it is hashed.

**Test.** `what_get_and_the_map_call_done_is_synced`, which watches the calls and makes a sync fail.

**Cost.** A second run reads from the disk, with a sync for each file.
