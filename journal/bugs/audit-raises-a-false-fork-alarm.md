# `audit` raised a fork alarm on a sound history

**Fixed.** Found by an independent test of agreement. A member lagged during a merge, and the auditor's link dropped.

**Cause.** What was known of a term was one range of generations, which was stretched across entries that were never fetched. The member's true entry then seemed to conflict.

**Fix.** It is a list of ranges, with gaps between.

**Test.** `a_member_that_stands_within_a_gap_is_no_fork`.

**Cost.** None.
