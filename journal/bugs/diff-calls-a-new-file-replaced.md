# `diff` called a new file replaced

**Fixed.** Found by an independent test of the commands. It also gave an old link that the path never had.

**Cause.** An absent path was taken for an empty folder.

**Fix.** A file is then one addition.

**Test.** The `diff` in `a_removal_that_is_run_twice_leaves_the_other_twin`.

**Cost.** None.
