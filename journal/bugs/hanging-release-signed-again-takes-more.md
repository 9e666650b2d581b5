# A hanging release took more nodes each time that it was signed

**Fixed.** Found by an independent test of the operator's tools.

**How it showed.** After `release --halt` and a new signing, 4 of 12 nodes hung at once, where a sixth may.

**Cause.** Each notice began the count of lately departed adults anew.

**Fix.** The count lasts as long as the process.

**Test.** `adults_that_have_gone_just_before_a_release_count_as_away`.

**Cost.** For a quarter of an hour after a split or a large loss, no node of that section updates.
