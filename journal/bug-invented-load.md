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

## The liars could also keep it waiting

**How it showed.** [Vouchers](bug-revoked-node-with-a-last-copy.md#the-fourth-attempt-vouchers-after-the-write) gave the twelve sections other paths, and in three the newcomer was not promoted within five minutes.
Over 40 seeds that happened four times with vouchers and once without, and most of the others took between 20 s and two minutes.

**Cause.** A chunk that four neighbours claim was owed however often they denied having it, and a liar is cleared whenever it proves a true claim. So the newcomer had its share only at a moment when enough of them happened to be failing.
On a small disk, the room that it set aside for their made-up chunks could also leave none for real spares.

**Fix.** A source that has answered 32 fetches in a row with "missing" is not believed until it answers otherwise. Nothing waits for a chunk that only such sources claim, and no room is set aside for what is asked of them.
A first try also waited until they had stalled for a minute, and left the room as it was. One of the twelve still failed.

**Cost.** If every source of a real chunk has just denied 32 others, a newcomer may ask for its promotion before it has that one. Liars that deliver, or say "busy", once in 32 answers are as before.

**The attack on that.** A newcomer wanted 30 real chunks among 2,970 that all of its honest sources had just lost, or had purged before it heard of that. In six runs they denied 60 to 1,562 fetches. Each time it was promoted with all the real chunks that it
was to hold, as it was without this rule. By reading, an early promotion would lose no copy either: the keeper that it displaces deletes nothing until five have proved theirs.
