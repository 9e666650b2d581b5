# A `put` with a slow start overwrote a colleague's page

**Fixed.** Found by an independent check of clients' records under faults. Its link was down for its first seconds.

**Cause.** The base was what was newest at the first answer, and not at the start.

**Fix.** Nobody can ask what was newest at a past moment. So a version is not the base if it is dated between the start and the answer. If the answer took over five seconds, clocks are not trusted, and the base is the version in the saved map.

**Test.** `a_version_that_may_have_come_since_the_start_is_not_the_base`.

**Cost.** After a slow start, an older change to the same path can cause one refusal. A version from a wrong clock still passes if it comes within a start of under five seconds, or if that clock is behind and this machine has never seen the name.
