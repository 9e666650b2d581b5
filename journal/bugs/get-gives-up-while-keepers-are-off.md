# `get` gave up while a file's keepers were off

**Fixed.** Found by an independent test of the core. Eleven of 24 nodes were off for 100 s.

**Cause.** It waited only if the whole section was silent.

**Fix.** It also waits if the five nodes closest to the chunk are silent, counting those that were lately removed. That wait is kept apart, so that its end does not give up the section's other chunks.

**Test.** `holders_that_are_away_are_waited_for_and_cost_no_other_chunk`.

**Cost.** A chunk that has just been lost with all its holders is named only after ten minutes. Each failed read costs up to ten more small calls.
