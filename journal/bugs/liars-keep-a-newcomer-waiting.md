# Four lying neighbours kept a newcomer waiting

**P39. Fixed.** A newcomer waited for chunks that four neighbours had made up, however often they denied having them, and so could go unpromoted for over five minutes.
Liars that deliver a chunk once in 32 answers [needed a second fix](#the-second-fix).

**How it showed.** [Vouchers](revoked-node-with-a-last-copy.md#the-fourth-attempt-vouchers-after-the-write) gave the twelve sections of [P15](invented-load.md)'s test other paths, and in three the newcomer was not promoted within five minutes.
Over 40 seeds that happened four times with vouchers and once without, and most of the others took between 20 s and two minutes.

**Cause.** A chunk that four neighbours claim was owed however often they denied having it, and a liar is cleared whenever it proves a true claim. So the newcomer had its share only at a moment when enough of them happened to be failing.
On a small disk, the room that it set aside for their made-up chunks could also leave none for real spares.

**Fix** (`custody/repair/fetch.rs`). A source that has answered 32 fetches in a row with "missing" is not believed until it answers otherwise. Nothing waits for a chunk that only such sources claim, and no room is set aside for what is asked of them.
A first try also waited until they had stalled for a minute, and left the room as it was. One of the twelve still failed.

**Test.** `four_neighbours_that_invent_chunks_do_not_shrink_a_newcomer_with_room`, which is that test, and is unchanged. With the fix taken out of c6f02eaf it fails, as the newcomer is not promoted on seeds 49, 50 and 56.

**Cost.** If every source of a real chunk has just denied 32 others, a newcomer may ask for its promotion before it has that one. No format has changed.

## The attack

A newcomer wanted 30 real chunks among 2,970 that all of its honest sources had just lost, or had purged before it heard of that. In six runs they denied 60 to 1,562 fetches. Each time it was promoted with all the real chunks that it
was to hold, as it was without this rule. By reading, an early promotion would lose no copy either: the keeper that it displaces deletes nothing until five have proved theirs.

## The second fix

Any answer but "missing" ended a run of denials, so liars that gave one once in 32 answers were believed as before. These runs have that test's sections and its limit of 300 s. The liars offer 1,000 real chunks that nobody else has,
as they could not deliver one that is made up.

| once in 32 answers, each liar | seeds | not promoted in 300 s | the longest other wait |
|---|---|---|---|
| says "busy" | 49 to 88 | none | 83 s |
| delivers | 49 to 248 | 207 | 248 s |
| delivers, and also passes every challenge on those chunks | 49 to 60 | 50 and 60 | 295 s |

`four_neighbours_that_deliver_once_in_32_answers_do_not_keep_a_newcomer_waiting` failed. It runs seed 207 of the second row, and all of the third.
`four_neighbours_that_say_busy_once_in_32_answers_do_not_keep_a_newcomer_waiting` runs twelve seeds of the first, and passes. It is no test of the fix: on those seeds such liars cause the same waits without it.

Now a delivery makes up for one denial only, and both tests pass. Four liars that only ever say "busy" are still believed, by reading. That is one more than we assume.
