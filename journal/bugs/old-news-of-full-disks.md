# News of full neighbours was up to 20 minutes old

**P1. Fixed.** Near full disks, nodes with room fetched nothing and full ones deleted nothing, as each went by old news of its neighbours.

**How it showed.** Three reviews found it. A full node lacked five chunks after 180 s, though it could have deleted 11 of its 60 files. And without a quorum,
chunks stayed short of five copies for ten minutes beside disks that had no limit.

**Cause.** Who must stand in, and what may be deleted, depend on which neighbours are full and on what those have. A node asked one neighbour every 20 s, so with 60
it took 20 minutes to hear from all. Nodes also pass on whom they find unusable, but only the first 16 by address, and without a quorum the dead keep those places.

**Fix.** While it or a neighbour is full, a node reconciles with all its neighbours in every round. And it passes on all of its suspicions.

That was not enough for the largest case, under the stricter judge: it still failed on five of five seeds. Full nodes asked only the first 15 adults in a chunk's order for
proofs, and without a quorum most of those were dead. They now ask those that answer and claim the chunk, however far down the order.

**Tests.** `a_full_node_makes_room_for_the_chunks_that_it_lacks_within_three_minutes`, `adults_with_room_hear_who_is_full_although_many_are_dead`, `so_they_do_with_two_spares`,
`a_full_section_without_a_quorum_has_five_copies_in_time`, and `s41_a_section_that_fills_up…` under the stricter judge.

**Cost.** Near a full disk, a `Compare` of under a kilobyte to each neighbour every 20 s, and the connections for it. A member that falsely says that it is full can cause that among its neighbours.
A `Compare` is up to 8 KB longer while over a hundred neighbours are unusable.

## The attack

By reading, and with new seeds of `sim cramped` and `sim defaults`. No other cause of old news was found.
