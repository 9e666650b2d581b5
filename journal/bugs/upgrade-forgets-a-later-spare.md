# An upgrade forgot a later `--spare`

Found by an independent test of the mends to the fixes. No release has it.

**How it showed.** With 0.4.0, a withdrawal was repeated with `--spare` for a deed that a later withdrawal had named. After the upgrade, an undo and a purge took the deed from six copies to none.

**Cause.** [A fix](old-spare-outlasts-its-withdrawal.md) took the order of the withdrawals for that of the commands.

**Fix.** It is undone, so every link that 0.4.0 has spared stays spared.

**Test.** `an_old_spare_ends_only_with_the_purge_of_a_later_withdrawal_of_that_link`
