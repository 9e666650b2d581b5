# `rescue` kept a withdrawn file under a link

**Fixed.** Found by an independent test of rescues and upgrades. A first run wrote a later version as `OUT/LINK`. The second knew of a withdrawal in it, and left the file there.

**Cause.** Only this run's records were searched.

**Fix.** Everything at the output's top that is called by a link is searched too. See [the log of what is written](rescue-second-run-puts-old-files-back.md).

**Test.** `no_order_of_runs_and_disks_loses_a_file_mixes_versions_or_hides_a_withdrawn_one`.

**Cost.** None more.
