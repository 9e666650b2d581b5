# After a leave and `node resume`, commands said that no node had run

**Fixed.** Found by an independent test of the node's fixes.

**How it showed.** `node status` and a second `node resume` failed, and the next start warned that the node had not yet left.

**Cause.** `node resume` deleted the status to let the node join again, and kept the wish to leave.

**Fix.** It deletes the wish, and keeps the status as that of a node which has not started.

**Test.** `a_leave_that_is_taken_back_keeps_the_status_and_no_wish`.
