# A backup purged what a later purge had spared

**Found** by an independent test of earlier fixes. After `purge 1 --spare LINK`, the same purge in a backup deleted every copy of that record.

**Cause.** A purge signed only a notice of the root, so the backup's steward's notice was still the network's.

**Fix.** A purge with `--spare` also signs a steward's notice, with the next [revision](bug-overrule-by-another-command.md).

**Test.** `a_backup_cannot_purge_what_a_later_purge_has_spared`

**Cost.** If such a purge is killed between signing and delivering, `withdraw --again` must come before the next try.
