# `get` mixed two folders that differ in case

**Fixed.** Found by an independent test of clients and connectors. It is a second sighting of [that bug](get-verifies-wrong-files-on-ntfs.md), over three runs.

**Cause.** The same.

**Fix.** The same.

**Test.** `of_names_that_differ_in_case_every_run_writes_the_same_one`.

**Cost.** None more.
