# A distant fork raises no alarm, and a captured section takes over its sibling

**W18. Open.** With more lying elders than are assumed, two histories can pass without an alarm, and a section can claim its sibling's addresses.

Still open: if more than a third of a section's elders lie, a fork whose branches are over 32 entries apart raises no alarm, and a quorum of liars can take over the sibling section in a reader's map. Expected to fail: `a_fork_raises_the_alarm_however_far_apart_its_branches_are`, `a_captured_section_cannot_absorb_a_sibling_that_has_not_sealed`.

Both were known by reading, and an outside review wrote the tests and the designs below. **Neither design has been tried.** Both change the header of an entry.

**The fork.** `Map::accept_entry` takes any earlier entry of a term for old news, and any later one for a descendant. Only a state's 32 ancestors link them.
The design: a term ends after 32 entries at the latest, if need be by a step that seats the same elders, and each step's header lists the hashes of its term's entries. The map keeps that list with the term's end.
An entry of an ended term must be on it, and a step's list must have the anchor's head. That costs about 220 bytes a step.

**The false absorb.** `check_outcomes` lets the 0-child's signatures alone end the 1-child's term.
The design: the commit's header names the seal, a seal is kept as a step, and a map takes the commit only if the sibling's anchor stands at that seal. Proofs must then keep the absorbed side's steps too, and the 0-side's members
must fetch them before they follow a merge. A missing step would leave a map waiting for the next checkpoint. Nothing smaller is sound: without the sibling's own chain, an invented one looks the same.
