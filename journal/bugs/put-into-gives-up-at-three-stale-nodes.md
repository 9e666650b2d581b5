# `put --into` gave up at three nodes that were behind

**Fixed.** Found by an independent check of clients' records under faults. The section had a whole quorum.

**Cause.** A lookup ends at three such nodes, and was not repeated.

**Fix.** See [the one rule of patience](put-into-gives-up-at-once.md).

**Test.** `commands_outlast_a_section_that_is_silent_when_they_need_it`.

**Cost.** None more.
