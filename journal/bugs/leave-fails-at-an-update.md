# `node leave` reported a failure while the node left

**Fixed.** Found by an independent test of the operator's tools. If the node restarted for an update just then, the command said that it had stopped before it had left. The new program left all the same.

**Cause.** The command ended as soon as no process had the folder.

**Fix.** It waits 15 s for another, as long as its request stands. An owner's start takes that back, and an update's does not.

**Test.** `leave_goes_on_with_a_node_that_restarts_for_an_update`.

**Cost.** If the node has really stopped, the error comes 15 s later.
