# `--overrule` in a backup withdrew an undone record again

**Found** by an independent test of the operator's tools. `revoke --overrule` took a record down whose withdrawal had been undone since the backup, and said nothing.

**Cause.** The new list was the union of the folder's and the network's.

**Fix.** A command that is not about withdrawals takes the network's list, if that has a later revision. `withdraw` and `replace-key steward` still sign all that the folder has recorded, as the undo may be a thief's. They now name those withdrawals before they ask for `--yes`.

**Test.** `a_backup_that_overrules_withdraws_nothing_again_unless_it_names_that`

**Cost.** `revoke --overrule` no longer reverses a thief's undo. It names that, and `withdraw --again` does it.
