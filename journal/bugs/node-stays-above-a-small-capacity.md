# An adult stays above a very small capacity

**Open.** No fix has been tried.

**Found by** an independent test of the core. An adult's capacity was lowered below a thousandth of its section's data, which is about 1 GB at 250 TB. It kept three times as much, and said that it was healthy.

**Cause.** A radius stops at the least one, and a holder deletes none of its copies. An adult has no request with which to become a newcomer again.
The complaint that [a failing disk makes of itself](one-bad-file-harms-the-others.md) does not help, as this node passes the elders' test: it has the chunk.

**A fix to try.** Let it leave and join again without stopping, as one that has used up its allowance does. A newcomer that lacks room is not promoted.

**Expected failure.** `an_adult_gets_below_a_capacity_that_is_too_small_for_the_least_radius`.
