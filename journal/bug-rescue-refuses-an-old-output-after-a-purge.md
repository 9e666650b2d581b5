# Rescue refuses an old output after a purge

Found by an independent test of the mends to the fixes.

**How it showed.** `rescue` refuses an output of 0.4.0 that has a purged folder or a stray file. Give it a new one.

**Cause,** by reading. Any failed lookup makes the folder count as foreign.

**Open.** No fix has been tried yet.

**Test.** `testing/known-bugs/upgrade/rescue-refuses-an-old-output-after-a-purge.py`.
