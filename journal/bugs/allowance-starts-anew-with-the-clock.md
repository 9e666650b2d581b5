# An allowance began anew with a wrong clock

**Found by** an independent test of disks and clocks. A resting node that started in 1970 moved 47 MB more than it was allowed.

**Cause.** Any month without an entry began at nothing.

**Fix.** A date before all known months is not believed, and the last month's count goes on. What a process has used in a month that its clock goes back from also counts in the one that it comes to. Never to go back at all would pin a node for ever to a month that a wrong clock has once shown.

**Test.** `a_new_month_begins_at_nothing_and_a_wrong_clock_erases_none`, whose counts are now higher.

**Cost and limits.** A clock that is wrong by showing a later month, or an earlier one of the node's own life, still gets that month's allowance. A node cannot tell the first from having been off.
