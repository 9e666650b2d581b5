# A link that 0.4.0 had spared, and then withdrawn, could not be purged

**Found** by an independent test of takedowns. The purge exited with 0, deleted nothing, and said that the link was spared for itself.

**Cause.** [Reading an older `withdrawals.json`](purge-forgets-spare.md) took over every spared link, whatever came after it.

**Tried.** One fix read the withdrawals in order, and let one by that very link end its sparing. It [destroyed a record](upgrade-forgets-a-later-spare.md), and was undone.

**Fix.** The upgrade ends no sparing. It marks a withdrawal by that very link, if both its number and its last signing come after those of all that spare the link. Only a purge of that marked withdrawal ends the sparing, and 0.4.0's purge would have deleted the record too. A new `--spare` removes the mark.

**Test.** `an_old_spare_ends_only_with_the_purge_of_a_later_withdrawal_of_that_link`

**Cost.** One more field in `withdrawals.json`.
