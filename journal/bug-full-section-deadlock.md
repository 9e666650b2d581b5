# A full section deadlocks although it has room

**P3. Open.** After a nearly full section has lost a third of its adults, large disks stay holders of more than they can store, and nobody may shrink.

Still open: in a nearly full section that has lost many adults, some chunks stay off their five holders, and a node can stay above a lowered capacity. Expected to fail: `every_holder_of_a_full_section_has_its_chunks_after_a_third_have_gone`, `all_get_below_their_capacity`.

**How it showed.** An outside review filled 60 unequal disks and removed 20. There was room for 6.2 copies, and after 180 s, 13 to 164 of about 585 chunks were not on all of their holders. Each had five copies
in the section. With room for six copies and capacities that change, nodes were above theirs after half an hour.

**Cause.** What too few adults cover falls to the largest radius, whatever that disk can take, and `fit` stops shrinking at half of the disk. A node deletes only on proofs from those ahead of it, so it must shrink first.
It will not while four of the next holders lack a chunk, and full ones never fetch it.

**Fixes that failed,** all by the review: passing over full successors left 67 to 351 chunks short. Shrinking past the floor gave no result in eight minutes. Waiving the successors while over the capacity passed two seeds of four.

**What is left to try.** Let the signed order know each disk's size. That is a new rule for entries, and has not been designed.

**Cost.** Nothing has changed.
