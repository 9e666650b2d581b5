# An entry ended up on no running node

**W16. Fixed.** An entry was lost with the one elder that saw it decided, although a quorum had voted for it, and `audit` then failed for a month.

**How it showed.** The sweep counted such entries. An outside review built one by hand: one elder gets all precommits, the others catch up by a lookup, and that elder dies.

**Cause.** A lookup brings the new state with its certificate, and not the change. Elders had the change in their drafts, but put the two together only for steps. The new head then deleted the drafts.

**Fix.** They do so for any entry whose certificate comes with the new head. Within a term, the signers of an entry and those of the next share an honest elder. That one has moved on by exactly this entry,
and so has it. What is left is the loss of all who had an entry, which is a lost quorum, or a side of a merge that has wholly left.

**Test.** `elders_that_catch_up_by_a_proof_keep_the_entry_that_they_voted_for`.

**Cost.** None.

## The attack

A reviewer read the fix, and ran its tests on eight more seeds. Nothing was found, and no new attack was run.
