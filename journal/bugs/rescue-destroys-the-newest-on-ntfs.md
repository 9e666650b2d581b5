# `rescue` destroyed the newest version on a disk that ignores case

**Fixed.** Found by an independent test of rescues and upgrades. A version had renamed `Letters` to `letters`. One run moved the newest version's folder to `NAME@1`, and overwrote its corrected scan.

**Cause.** It took whatever answered to the old name for an earlier run's work.

**Fix.** See [the log of what is written](rescue-second-run-puts-old-files-back.md).

**Test.** `no_order_of_runs_and_disks_loses_a_file_mixes_versions_or_hides_a_withdrawn_one`. Its names change their case, and it passed once with `TMPDIR` on exFAT. CI runs it only on a disk that keeps case.

**Cost.** None more.
