# A purge that was dropped as unheard took effect later

**Fixed.** The folder notes a dropped purge in `unvoided.json`. Its `withdraw --undo` and `--forget` refuse until a quorum has adopted that notice or a later one of the root's. `purge --undo` signs such a one. A copy of the folder from before the purge knows nothing of it.

**Found** by an independent test of the steward's commands. One node heard a purge and went off. The next command dropped the notice, and staff gave the record back and forgot its copy. The node returned, and the scan was gone.

**Cause.** The nodes that answered stood for all nodes.

**Test.** `no_other_command_delivers_a_purge`, `the_copy_of_a_dropped_purge_stays_until_an_offline_root_has_voided_that`

**Cost.** After such a failure, giving the record back needs the root key and a quorum.
