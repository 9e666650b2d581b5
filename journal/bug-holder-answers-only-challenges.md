# A holder that answers only challenges is not stood in for

**P30. Open.** A holder can ignore every reader, and still pass its challenges.

Still open: nobody stands in for a lying holder that keeps its chunks but serves them only when it is challenged, so only the other copies make up for it. Expected to fail: `a_holder_that_answers_only_challenges_is_stood_in_for`.

**How it showed.** In the attack on [P7](bug-lost-proofs.md), a holder ignored all reads but those of a chunk that it had just been asked to list. On five of six seeds nobody stood in for it within 15 minutes, with that fix and without.

**Cause.** A challenge whose first read fails asks whether the chunk is still listed, and then reads again. No reader does that, so the liar knows which read counts. It must still produce the right bytes.

**What is left to try.** No fix has been tried. Failed first reads could count as excuses that a second read does not wipe out, but on a lossy link those of honest nodes would add up too.
And a liar could instead serve just the members of its section, so challenges would have to come from keys and addresses that it does not know.

**Cost.** Nothing has changed.
