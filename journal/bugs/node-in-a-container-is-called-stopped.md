# A node in a container was called stopped

**Found by** an independent test of updates and the node's folder. `node status` and `node leave` on the host did not find it.

**Cause.** They went by its process id.

**Fix.** The folder's lock counts too. A process that takes the lock marks the last status as old, so that this does not pass for its own.

**Test.** `a_node_runs_while_its_folder_is_locked_whatever_its_process_id`.

**Cost and limits.** None.
