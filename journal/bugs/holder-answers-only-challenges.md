# A holder that answers only challenges is not stood in for

**P30. Partly fixed.** A holder could ignore every reader, and still pass its challenges.

Still open: nobody stands in for a lying holder that keeps its chunks but serves them only to members of its section, so only the other copies make up for it. Expected to fail: `a_holder_that_serves_only_members_is_stood_in_for`.

**How it showed.** In the attack on [P7](lost-proofs.md), a holder ignored all reads but those of a chunk that it had just been asked to list. On five of six seeds nobody stood in for it within 15 minutes.

**Cause.** A challenge whose first read failed asked whether the chunk was still listed, and then read again. No reader does that, so the liar knew which read counted.

**Fix.** A challenge is [only reads](../one-verdict.md#the-verdict). Test: `a_holder_that_answers_only_challenges_is_stood_in_for`.

**What is left.** A challenge comes from a member's key and address. It would have to come from ones that the liar does not know, and a home has one address.
