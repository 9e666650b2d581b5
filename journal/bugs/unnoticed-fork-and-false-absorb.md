# A distant fork raises no alarm, and a captured section takes over its sibling

**W18. Fixed.** With more lying elders than are assumed, two histories could pass without an alarm, and a section could claim its sibling's addresses.

Both were known by reading, and an outside review wrote the tests and the designs.

## The fork

**Cause.** `Map::accept_entry` took any earlier entry of a term for old news, and any later one for a descendant. Only a state's 32 ancestors linked them.

**Fix.** A term now has at most 32 entries. The 32nd seats the same elders again, whatever else it does, so this takes no extra entry and no "ready". Each step's header lists the hashes of its term's other entries, and the map
keeps that list. An entry of an ended term must be on it, a step must list what the map has seen of its term, and the sitting term lies within the ancestry.

A test of every place in a term found two more gaps. Two rival 32nd entries installed a term with the same id, so a term's id now covers the change that installed it. And after a split, the alarm covered only the halves
whose ancestry still had the entry.

What stays is by design: a fork by elders who retired before the checkpoint, or 4,096 entries ago, is only logged. And a party must be shown both branches.

## The false absorb

**Cause.** The 0-child's signatures alone ended the 1-child's term.

**Fix.** A seal shows in its header and is a step, and a commit's header names it. A map takes the commit only if the sibling's anchor stands at that seal, and otherwise asks for the sibling's steps.
A seal's hash is made from the hash of its fields once more, and the commit gives the inner one. So even a map that has the seal only from a checkpoint can see that it is one.

A proof now leads through both sides of a merge, in the order of generations. So a node keeps the steps of every section that it has followed, and trims each side alike. If a map is too old for either side, it takes the
checkpoint for that side by the usual rules. An elder that decides a commit before its own map has the seal holds the entry until it does.

## Tests and cost

**Tests.** `a_fork_raises_the_alarm_however_far_apart_its_branches_are`, `a_fork_raises_the_alarm_wherever_it_lies_in_its_term_and_however_the_term_ends`, `a_captured_section_cannot_absorb_a_sibling_that_has_not_sealed`,
`a_merge_commit_needs_the_seal_that_the_sibling_stands_at`, `a_long_proof_through_both_sides_of_a_merge_comes_in_pages` and `a_map_takes_the_checkpoint_for_either_side_of_a_merge_alone`.

**Cost,** by arithmetic. Headers, the hashes of entries and terms, and the saved map have new formats. A step grows by 32 bytes for each entry of its term, about 200 on average, and a section that keeps its elders has a step every 32 entries.
A saved map's ended terms take up to 10 MB on average terms, where they took 2.6. A node keeps about 1 MB of steps for each other section that it follows. After a merge a proof is up to twice as long, and may take
one more round trip. A member of the 0-side that does not know the sibling's last elders follows the commit by a lookup, and not from the entry.

## The attack

The two tests of forks fail if a map ignores a step's list, `a_merge_commit_needs_the_seal…` does without the check of the seal, and `a_map_takes_the_checkpoint_for_either_side…` if a lookup waits only for lower addresses.
`a_captured_section_cannot_absorb…` passed without that check, as its proof had the invented seal in it. It now also leaves that out, and then fails without the check.

There was no false alarm in 900 new seeds of `sim sweep`, `names` and `defaults`. Few terms there reach 32 entries, so 60 more ran with terms of two, and passed. By reading, a term that ends so restarts the elders' count against
an adult that does not say "ready", and the gap between heartbeats. Neither was seen to hold anything up.
