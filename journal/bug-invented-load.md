# Four lying neighbours shrink a newcomer that has room

**P15. Open.** A newcomer believes any chunk that four neighbours claim, so four liars can make it ask for the least radius.

Still open: four lying neighbours can make a new node store next to nothing, although it has room. Expected to fail: `four_neighbours_that_invent_chunks_do_not_shrink_a_newcomer_with_room`.

**How it showed.** In an outside review's scenario, a newcomer with ten times the room that it needed was a holder of none of 200 chunks after five minutes.

**Cause.** `is_real` believes four claims. An adult shrinks only once its real copies come near to filling its disk, but a newcomer has none yet.

**What has changed.** Since [excuses count as failures](bug-evaded-challenges.md), those liars are found out, and the node has grown back within the five minutes. But it is still promoted with a tiny radius, and liars
that time their offers could spoil its one try a day. So the test now looks at every moment, and not only at the end.

**What is left to try.** Before it shrinks for chunks that it lacks, a node fetches a few at random, weighted by length, and counts only the part that proves real.

**Cost.** Nothing has changed.

## The attack

The expected failure passed on one of three other seeds. It now tries twelve sections, and fails at the first in which the liars succeed.
