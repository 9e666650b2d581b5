# After an upgrade, `--undo` left a bag broken

**Found** by an independent test of the operator's tools. 0.4.0 had withdrawn two bags at once. Undoing the second left their common `bagit.txt` withdrawn.

**Cause.** [An earlier fix](undo-ends-another-withdrawal.md) frees chunks only from withdrawals that were asked for while the undone one held. 0.4.0 has not noted that.

**Fix.** Its withdrawals count as asked for together.

**Test.** `a_bag_comes_back_that_an_earlier_release_has_withdrawn_with_another`

**Cost.** Undoing one of those can free a shared file from an earlier one too, as in 0.4.0. It never frees the top of one.
