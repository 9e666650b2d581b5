# `rescue` moved a withdrawn file, and called it left out

**Fixed.** Found by an independent test of rescues and upgrades. Its folder had been renamed in a later version.

**Cause.** The folder was moved whole, and withdrawn files were sought only where a version has them.

**Fix.** See [the log of what is written](rescue-second-run-puts-old-files-back.md).

**Test.** `no_order_of_runs_and_disks_loses_a_file_mixes_versions_or_hides_a_withdrawn_one`.

**Cost.** None more.
