# A backup of 0.4.0 passed for the newest

**Found** by an independent test of the fixes to purges. 0.4.0 had taken a `--spare` after the backup. `revoke --overrule` and a purge in the backup deleted that record.

**Cause.** 0.4.0 counts no [revisions](overrule-by-another-command.md), so both were zero.

**Fix.** Overruling a notice that has takedowns and no revision raises the revision past the folder's own.

**Test.** `a_backup_that_overrules_an_earlier_releases_notice_purges_nothing`

**Cost.** Such a folder counts as old even if that notice changed something else. A backup that signs offline still passes until the newest folder has run `withdraw` with this release.
