# A paused node does not leave on an older command or a signal

Found by an independent test of the node's fixes. 0.4.0 does not have it.

**How it showed.** 0.4.0's `node leave`, which a node that has updated itself keeps, left it paused and blamed its traffic.

**Cause.** Since [a pause holds for leavers](paused-leaver-goes-on-sending.md), only the new command ends an earlier pause.

**Fix.** The node itself ends a pause when a wish to leave turns up, as a file or as a signal. A later pause still holds. The files' times tell which came last, as an independent test got both between two looks.

**Tests.** `a_paused_node_leaves_on_a_signal`, `a_control_that_cannot_be_read_stays_as_it_was_and_hides_no_other`.
