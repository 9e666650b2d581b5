# `get` gave up although the next hour had more

**Fixed.** A read that allowances refuse tells when the first keeper will have more.

**Found by** an independent test of allowances. Four of six keepers had nothing until the month's end, and two only until the full hour. `get` failed with "more in 22 days", and people got that as `Retry-After`.

**Cause.** The read gave the median of the keepers' times, but one keeper is enough.

**Test.** `a_refused_read_waits_for_the_first_keeper_that_has_more_and_not_for_most`.

**Cost.** One keeper that lies about its time can make `get` wait its three hours in vain, where it took half of them.
