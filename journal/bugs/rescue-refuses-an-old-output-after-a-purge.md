# Rescue refuses an old output after a purge

Found by an independent test of the mends to the fixes.

**How it showed.** `rescue` refuses an output of 0.4.0 that has a purged folder or a stray file. Give it a new one.

**Cause,** by reading. Any failed lookup makes the folder count as foreign.

**Fix.** The comparison passes over what a purged page has listed, which is then named as still there, and over the files that desktops leave. Any other stray file may be another version's, so that output is still refused.

An independent test of that fix found that a wholly purged version then matched any folder, and that a withdrawn thumbnail passed for litter. So the version that leaves least unexplained is taken, and a purged page excuses nothing unless some file matches.

**Tests.** `an_output_without_its_log_is_taken_for_the_version_that_fits_best`, `a_users_folder_is_not_taken_for_a_version_that_is_wholly_purged`, `an_output_without_its_log_is_taken_up_despite_a_purged_folder_and_a_desktops_litter`.
