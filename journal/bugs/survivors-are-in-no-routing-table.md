# A new reader could not find a section's survivors

**Found** by the simulator's `many_sections_go_dark_and_return_bit_by_bit`, once two more messages after a restart had changed its dice. Ten minutes into a blackout, nine reads of a hundred failed for a new reader.
All were in one section, of which four nodes ran and had the chunks.

**Cause.** A node that has long been cut off refuses to be another's route, so that the others go on looking for its section's real members. So all routes to that section named dead nodes,
and a reader found a survivor only by chance.

**Fix** (`lookup/table.rs`). A route remembers the last node that has refused it. While no route of that bucket is live, those who ask the way are told of that node too. The search for real members goes on as before.

**Test.** That scenario, unchanged.

**Cost.** A reader may get an old map from a node that its section has left behind, where it got none.
