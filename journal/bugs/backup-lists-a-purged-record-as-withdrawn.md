# A backup listed a purged record as withdrawn

**Fixed.** Found by an independent test of the operator's tools.

**How it showed.** In a backup from between a withdrawal and its purge, `withdraw --list` and `--undo` said that nothing of it was purged.

**Cause.** Both printed the folder's own record.

**Fix.** They count as purged what the network has purged. The stored record stays as it is.

**Test.** `a_backup_tells_that_its_withdrawal_has_been_purged_since`

**Cost.** None.
