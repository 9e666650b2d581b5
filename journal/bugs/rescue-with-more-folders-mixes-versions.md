# A `rescue` with more folders mixed versions

**Fixed.** Found by an independent test of rescues and upgrades. `NAME@2` got a file that version 2 never had, and a file that had become a folder blocked the newest version for good.

**Cause.** Stale folders were moved whole, and only if their path was gone.

**Fix.** See [the log of what is written](rescue-second-run-puts-old-files-back.md).

**Test.** `no_order_of_runs_and_disks_loses_a_file_mixes_versions_or_hides_a_withdrawn_one`.

**Cost.** None more.
