# `get` went on for hours after its ten minutes

**Fixed.** Found by an independent test of the commands. One of two sections was dead.

**Cause.** Each of its chunks still got a whole failed read, one at a time.

**Fix.** Once the wait is over, that section's reads fail at once. One a minute sees whether it is back.

**Test.** `once_its_wait_is_over_a_silent_section_costs_no_failed_read_for_each_chunk`.

**Cost.** Each dead section still has a wait of its own.
