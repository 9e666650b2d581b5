# A gathered purge forgot its `--spare`

**Found** by an independent test of the operator's tools. The file went stale, staff gathered again without the flag, and the spared record was deleted.

**Cause.** `--gather` ends the command before it stores anything.

**Fix.** The links are stored before the root signs or gathers. The next purge also raises the revision for them, so that a backup is known to lack them.

**Test.** `a_link_that_was_spared_in_gathering_stays_spared_if_that_file_is_dropped`

**Cost.** None. A purge that is refused, or not confirmed, still stores nothing.
