# A link that 0.4.0 had spared, and then withdrawn, could not be purged

**Found** by an independent test of takedowns. The purge exited with 0, deleted nothing, and said that the link was spared for itself.

**Cause.** [Reading an older `withdrawals.json`](bug-purge-forgets-spare.md) took over every spared link, whatever came after it.

**Fix.** The withdrawals are read in order, and one by that very link ends its sparing.

**Test.** `a_link_that_an_earlier_release_spared_and_then_withdrew_is_not_spared`

**Cost.** The old file does not say when a withdrawal was asked for again. A `--spare` that was added so counts as of the first time.
