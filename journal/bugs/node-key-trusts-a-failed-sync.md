# `node key` trusted a failed sync

**Found by** an independent test of disks and clocks. A second run printed a key that was zeros on the disk, and the node joined with that.

**Cause.** The file was written in place, and stayed after its sync had failed.

**Fix.** It goes through `sectionstore_os::durable`, the one way to write a file that must last, which names a file only after its sync and undoes a failure. A key of zeros that an earlier release has left is refused.

**Test.** `a_key_whose_sync_has_failed_is_not_found_by_the_next_try`, `a_key_of_zeros_is_never_taken`.

**Cost and limits.** A node that has already joined with such a key keeps it.
