# A second purge could not finish the first

**Found** by an independent test of the fixes to purges. No release has it. A plain purge advised `--with-earlier-states`, and that run deleted nothing.

**Cause.** [That option](wide-purges.md) had come to need the folder's pages, which the first purge had deleted.

**Fix.** A purge notes in `withdrawals.json` the paths of what it leaves.

**Test.** `earlier_states_are_purged_after_a_plain_purge`

**Cost.** A purge reads a named folder's pages once more. After an earlier release's purge, the files that are left must be withdrawn by their own paths.
