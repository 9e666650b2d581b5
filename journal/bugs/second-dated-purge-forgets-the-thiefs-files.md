# A second purge forgot the thief's files

**Found** by an independent test of the fixes to purges. No release has it. A file that `--stolen-since` had left for later counted as honest from then on, as its folder's page was gone.

It has [the same cause](earlier-states-fail-after-a-plain-purge.md) as another. The purge now notes those chunks with the date, and a later one uses them unless its date is later.

**Test.** `a_thiefs_file_is_purged_once_no_other_withdrawal_has_it`
