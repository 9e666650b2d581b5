# The saved map delivered a failed purge

**Found** by an independent test of takedowns. The connection dropped as a purge had signed, and it failed. A later `--undo`, or a plain `ls`, deleted every copy.

**Cause.** The client saved the notice with its map, and every client passes on the notices of its map.

**Fix.** A client that announces a new purge saves no map until a node has taken it.

**Test.** `a_purge_that_no_node_has_taken_is_not_saved_with_the_map`

**Cost.** Such a command forgets what it has learnt since its last save, even a fork that it first sees while it delivers. A map that 0.4.0 has saved so is not mended.
