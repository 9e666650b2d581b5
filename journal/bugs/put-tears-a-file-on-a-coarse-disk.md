# `put` saved a torn file on a disk with coarse times

**Fixed.** Found by an independent test of clients and connectors. The rewrite came within the same second, or on exFAT.

**Cause.** That of [the mapped file](put-tears-a-mapped-file.md): times were trusted.

**Fix.** The same.

**Test.** `a_rewrite_that_moves_no_time_is_found_by_a_second_reading`.

**Cost.** None more.
