# `put` gave up although it had patience left

Found by an independent test of the core. 0.4.0 has both cases.

## At a node that is back before the others

**Fixed.** After a power cut of all nodes, one was back first. `put --patience 600` failed after 15 s, and so did `rm` and `cp`.

**Cause.** The first question, for the takedowns, waited only if the nodes were behind, and not if the one that answered knew no way on.

**Fix.** It waits after any failed lookup, unless no node has answered or the section has forked.

**Test.** `put_waits_at_a_node_that_is_back_before_the_others`.

**Cost.** In that state `audit` fails one search of 15 s later.

## With fewer than five adults

**Open, and no fix was tried.** Two of six nodes were off, and had been removed. `put` failed after 4 s with "add nodes", and they were back 40 s later.

**Cause.** A run that has saved nothing gives too few adults no patience, so that a young network's founder is told at once. It does not look at the section's departures.

**Test.** `put_waits_for_the_fifth_adult_of_a_section_that_has_had_it` is expected to fail.
