# Four lying neighbours shrank a newcomer that had room

**P15. Fixed.** A newcomer believed any chunk that four neighbours claimed, so four liars could make it ask for the least radius.

**How it showed.** In an outside review's scenario, a newcomer with ten times the room that it needed was a holder of none of 200 chunks after five minutes.

**Cause.** `is_real` believes four claims. An adult shrinks only once its real copies come near to filling its disk, but a newcomer has none yet. Nor has an adult in the part that it would grow into,
so the liars could spoil its one try a day too.

**Fix.** Claims still give the first radius, as they are nearly always true. But the node asks for a limited radius only if the copies that it has really fetched there fill half of its disk.
If not, it widens the radius as far as those copies suggest, at most 16 times at once, fetches again, and from then on counts only what it has. That ends when it is promoted, or has grown.

Two other ways were rejected. A random sample of the claims says how many are false but not where, and the liars put theirs nearest. Never believing claims would have every small disk
fill itself from the whole of its unlimited share, and then throw most of that away.

**Tests.** `four_neighbours_that_invent_chunks_do_not_shrink_a_newcomer_with_room`, in twelve sections, `four_neighbours_that_invent_chunks_do_not_leave_a_small_newcomer_empty`, `four_neighbours_that_invent_chunks_do_not_keep_an_adult_from_growing`.

**Cost.** A newcomer beside such liars reconciles up to four more times, and is promoted later. They can still hold a node that is too small for its whole share to half of its disk, where it would have used 80%,
and shrink an adult whose disk is over 80% full until it next grows, within a day. No format has changed.

## The attack

Before the fix, the expected failure passed on one of three other seeds. So the test tries twelve sections, and looks at every moment.

A second developer ran the fix beside the four liars on disks for 12 to 250 chunks, in fifteen runs, four of them with a restart of the newcomer. It was always promoted within 30 s, with at least two thirds of its disk used.
A disk for 12 chunks did not widen, as it had no room for one more, and grew once the liars had stopped. One for 30 lacked a holder's copy for half a second after its promotion, as it did without liars. Liars that answer "busy" to its fetches were not tried.

The same liars could also keep a newcomer waiting, which is [P39](liars-keep-a-newcomer-waiting.md).
