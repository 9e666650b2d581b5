# Withdrawn strays kept a node above its capacity

**Found by** an independent test of custody. With a capacity of 3 MB it kept 9 MB of another section's withdrawn chunks.

**Cause.** That section gives outsiders no proof of them, and only leaving had a way round.

**Fix.** When it needs the room, the node takes the stamps of all five holders for proofs. Not of any five, as a liar can keep a stamp without the bytes. The simulator's judge of deletions counts a stamp that another section sends from a sound copy.

**Test.** `a_withdrawn_stray_goes_when_its_room_is_needed_and_all_its_holders_have_it`.

**Cost and limits.** One holder that is silent or lacks the chunk keeps the stray.
