# `audit --from-start` spoilt the kept files if one was missing

**Fixed.** Found by an independent test of agreement. Each later audit said FORK.

**Cause.** It stopped at the missing number, and counted on from there.

**Fix.** It refuses, and names the file. A kept file that does not replay is no longer called a fork.

**Test.** `kept_files_outlast_a_second_audit_at_once_and_one_from_a_start_that_is_missing`.

**Cost.** `--from-start` needs all kept files.
