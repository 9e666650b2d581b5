# An edit never got a turn beside an S3 upload

**Fixed.** An independent test of clients' records found it. An `rm` that was 200 ms further from the nodes than a busy gateway lost every race, and the file stayed public.

**Cause.** The gateway's gaps were shorter than one try of the command's.

**Fix.** [The loser asks the elders for a turn](../losers-turn.md), which has the cost too.

**Tests.** `a_slow_publisher_gets_a_turn_beside_one_that_never_pauses`, and those in `elder/losers.rs`.
