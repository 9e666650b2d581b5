# `cp` ignored `--patience`

**Fixed.** Found by an independent test of the commands. It gave up 35 s into an outage of 45.

**Cause.** `cp` and `restore` read without patience.

**Fix.** See [the one rule of patience](put-into-gives-up-at-once.md).

**Test.** `commands_outlast_a_section_that_is_silent_when_they_need_it`.

**Cost.** None more.
