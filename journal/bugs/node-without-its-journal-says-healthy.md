# A node without its journal called itself healthy

**Found by** an independent test of disks and clocks. It was off the network and removed, and `node status` exited with 0.

**Cause.** The failure was only logged.

**Fix.** It goes into the status, with the file and the advice. So does a limit that cannot be read, which also no longer hides a pause or a leave.

**Test.** `a_node_is_not_healthy_while_its_disk_fails_or_it_starts_or_cannot_read_a_limit`, `a_control_that_cannot_be_read_stays_as_it_was_and_hides_no_other`.

**Cost and limits.** If the disk takes no write at all, the status is wrong until it is a minute old.
