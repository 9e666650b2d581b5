# An allowance never renewed after a wrong first date

Found by an independent test of the node's fixes. 0.4.0 does not have it.

**How it showed.** A node that first started in 2037 would have rested until then.

**Cause.** [The fix for 1970](allowance-starts-anew-with-the-clock.md) took any date before all known months for wrong.

**Fix.** Only a date before 2025 is.

**Test.** `a_first_date_in_the_future_does_not_hold_the_allowance_until_then`.
