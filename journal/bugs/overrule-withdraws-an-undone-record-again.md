# `--overrule` in a backup withdrew an undone record again

**Closed in 0.6.0.** `withdraw --again` and `replace-key steward` list what is undone, and sign nothing without `--take-down`: see [the decision](../ask-the-steward.md). The rest is the history.

**Found** by an independent test of the operator's tools. `revoke --overrule` took a record down whose withdrawal had been undone since the backup, and said nothing.

**Cause.** The new list was the union of the folder's and the network's.

**Fix.** A command that is not about withdrawals takes the network's list, if that has a later revision. `withdraw` and `replace-key steward` still sign all that the folder has recorded, as the undo may be a thief's. They now name those withdrawals before they ask for `--yes`.

**Test.** `a_backup_that_overrules_withdraws_nothing_again_unless_it_names_that`

**Cost.** `revoke --overrule` no longer reverses a thief's undo. It names that, and `withdraw --again` does it.

## `withdraw` itself

Any withdrawal or undo in the backup still signed the undone one again.

**Fix.** It now sets aside each withdrawal of which the network serves a chunk, and names it. Only `--again` takes those back. What the network still withdraws of one stays so, under the number for other copies' chunks.

**Test.** `only_again_takes_a_record_down_in_a_backup_whose_withdrawal_was_undone_since`

**The attack.** An independent test found that a withdrawal was set aside whole although another's undo had freed only a shared file. Undoing the number for other copies' chunks then ended it. Only the freed chunks are now set aside, unless its top is served too. `replace-key steward` also said that it took down again what an earlier `--overrule` had left undone, and now says that this stays so (`a_backup_keeps_a_withdrawal_of_which_an_undo_has_freed_only_a_shared_file`).

**Cost.** A thief's undo holds until `withdraw --again` or a new key.

**What is left.** Those two commands are the cure for a thief's undo, which has the same signature as another copy's. So they take the record down again, after naming it. `a_new_key_in_a_backup_leaves_an_undone_withdrawal_undone` is expected to fail.

**A missing warning.** An independent test of the last mend found that `replace-key steward` named only a withdrawal that was set aside, and not a second one that it took down again. `taken_down_again` returned after its first sentence.
It now gives both, and the second for each withdrawal with a chunk that the folder's notice has and the network serves (`a_new_key_names_an_undone_withdrawal_although_another_is_set_aside`). That costs nothing.
