# A node that had left rejoined at the next boot

**Found by** an independent test of updates and the node's folder. The unit in `dist/` started it again.

**Cause.** The unit ran the same command as an owner who wants to rejoin.

**Fix.** It passes `--unless-left`, and `node resume` lets such a node start. The status that says so is now synced. The page no longer advises a command that rejoins.

**Test.** `a_node_that_has_left_is_not_started_by_its_unit`.

**Cost and limits.** A unit that was installed earlier must be copied again.
