# One elder stranded half of a splitting section

**S2. Fixed.** If the only elder that saw a split decided gave the entry to nobody, one child could stay before the split for good.

**How it showed.** An outside review built it in the simulator. An hour later all 12 nodes of one child were still before the split, and writes there ended in `NoQuorum`.

**Cause.** The faulty elder showed child 0's state to lookups, and went. Child 0's old elders then had the certificate and no draft. Child 1's had the draft and no
certificate, and were too few to decide again. They asked child 0 for the entry, got an empty answer, and did nothing with it.

**Fix.** After an empty answer, an elder asks that same member for the proof of its section, which has the split's certificate. Any node whose map stands at a step
for which it has the draft then rebuilds the entry, applies it and announces it. A quorum has precommitted the split, so honest elders have the draft on disk. If one of them is in child 0, it
has rebuilt the entry already, and gives it when asked.

The review's sketch began a lookup of the other child instead. But both children are under one anchor until the split is known, so that lookup joins any that the node is making for its
own section, and is satisfied by a stale answer. By reading, that is the usual case where a round trip takes over 120 ms. We did not try it.

**Tests.** `a_child_learns_of_its_split_although_the_only_elder_that_had_the_entry_is_gone` and `a_child_learns_of_such_a_split_over_slow_links_too`.

**Cost.** One more call for each empty answer, until the elder has the certificate. No format has changed.

## The attack

It held in the simulator on eight more seeds, also when every node restarts before the child has heard (`a_child_learns_of_such_a_split_although_every_node_restarts`).
