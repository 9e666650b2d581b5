# Any withdrawal made an old folder the newest

**Found** by an independent test of the fixes to purges. A backup lacked a `--spare`. It made a new withdrawal, whose purge deleted that record.

**Cause.** `withdraw` took the network's [revision](overrule-by-another-command.md) over, and guarded only the chunks that were withdrawn already.

**Fix.** The folder remembers that it has been behind. It purges nothing until the steward has run `withdraw --again`, to which the refusal tells him to give each `--spare`.

**Test.** `a_backup_cannot_purge_what_a_later_purge_has_spared`

**Cost.** One more command after a restore or a rebuild. Nothing can check that the steward remembers every link.
