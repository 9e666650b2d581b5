# A link that 0.4.0 had spared, and then withdrawn, could not be purged

**Found** by an independent test of takedowns. The purge exited with 0, deleted nothing, and said that the link was spared for itself.

**Cause.** [Reading an older `withdrawals.json`](bug-purge-forgets-spare.md) took over every spared link, whatever came after it.

**Open.** One fix read the withdrawals in order, and let one by that very link end its sparing. It [destroyed a record](bug-upgrade-forgets-a-later-spare.md), and was undone. This bug loses nothing.

**Test.** `testing/known-bugs/steward/old-spare-outlasts-its-withdrawal.py`.
