# A release that hung emptied a section

**Found by** an independent test of updates and the node's folder. Eight of twelve nodes were away within 90 s.

**Cause.** Each hung node was removed, and the next counted only the adults that were left.

**Fix.** A node counts against the most adults that it has seen in the last quarter of an hour, since it heard of the release.

**Test.** `adults_that_have_lately_been_removed_still_count_as_away`.

**Cost and limits.** After a split, or when many go to bed, updates wait for up to a quarter of an hour. A node that starts meanwhile knows only the lower count.
