# An update forgot a leave

**Found by** an independent test of updates and the node's folder. The node stayed, while the command said that it kept asking.

**Cause.** The node removed the request when it read it, and so did every start.

**Fix.** The file stays until a start that is the owner's, which logs that the node stays.

**Test.** `a_wish_to_leave_outlasts_an_update_and_not_its_owners_restart`.

**Cost and limits.** None.
