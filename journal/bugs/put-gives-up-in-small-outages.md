# `put` gave up although it had patience left

Found by an independent test of the core. 0.4.0 has all three cases.

## At a node that is back before the others

**Fixed.** After a power cut of all nodes, one was back first. `put --patience 600` failed after 15 s, and so did `rm` and `cp`.

**Cause.** The first question, for the takedowns, waited only if the nodes were behind, and not if the one that answered knew no way on.

**Fix.** It waits after any failed lookup, unless no node has answered or the section has forked.

**Test.** `put_waits_at_a_node_that_is_back_before_the_others`.

**Cost.** In that state `audit` fails one search of 15 s later.

## With fewer than five adults

**Fixed.** Two of six nodes were off, and had been removed. `put` failed after 4 s with "add nodes", and they were back 40 s later.

**Cause.** A run that has saved nothing gave too few adults no patience, so that a young network's founder is told at once.

**Fix.** If the section remembers a departure, and would have five members without it, the write's error is `TooFewInOutage`, which gets the usual patience.
The first fix lacked that count, and a test of it waited in a young network of four (`a_section_that_has_never_had_five_members_waits_for_nobody`).

**Test.** `put_waits_for_the_fifth_adult_of_a_section_that_has_had_it`.

## In silence before its first chunk

**Fixed.** Found by independent tests of the clients and of the core. All nodes were paused for 30 s, or the publisher's link dropped, after `put` had had answers but before it had saved a chunk. It failed after 10 s.

**Cause.** Silence got no patience until that transfer had saved something, as the ticket may be wrong.

**Fix.** It gets patience once any node has answered in this run.

**Test.** `silence_before_the_first_chunk_is_waited_for_if_some_node_has_answered`.

The first question, for the takedowns, had the same gap: `the_question_for_the_takedowns_outlasts_silence_once_a_node_has_answered`.
