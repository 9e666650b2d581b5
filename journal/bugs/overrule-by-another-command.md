# A backup of the steward's folder passed for the newest

**Found** by an independent test of earlier fixes. After `revoke --overrule`, a backup's `--undo` ended a later withdrawal, and its purge took a record that had been spared since from six copies to none.

**Cause.** Only the number of the steward's notice told an old folder from the newest. Any command can raise that number, and none but `withdraw` brings `withdrawals.json` up to date. The lists do not help: a `--spare`, or a withdrawal inside another, changes none of them.

**Fix.** The steward's notice has a `revision`, which only `withdraw` and `purge --spare` raise, and `withdrawals.json` has the same number. `--overrule` takes the network's revision over into the notice, but not into the file. A file that is behind purges nothing, and its next `withdraw` puts all that the network withdraws under one more number. A notice with a lower revision is refused without `--lift`.

A mark that `--overrule` leaves in the folder would have been simpler. It misses a folder that signs offline, and a `withdrawals.json` that is restored by itself.

**Tests.** `a_backup_that_has_overruled_by_another_command_ends_no_later_withdrawal` and `a_backup_cannot_purge_what_a_later_purge_has_spared`

**Cost.** The notice grows by a field at its end, which earlier releases pass on. `--lift` still makes its folder the newest, as it must after a theft. So does an earlier release that overrules, as it drops the field.
