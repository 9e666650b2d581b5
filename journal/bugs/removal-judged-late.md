# The simulator judged a removal too late

**J4. Fixed.** The simulator raised a false alarm if a removal was first proposed by an elder that lies about something else.

This is the simulator's part of J4.

**How it showed.** `sim takedowns --seed 1814000099` failed at 9196d54 with "healthy h33 was found Unreachable".

**Cause.** A removal is judged as of its first proposal, as elders that have locked on it must finish it. But the judge ignored all drafts of liars. Here the proposer
lied only about chunks, and h33 really was down. The entry was judged 40 s later, when h33 was back.

**Fix.** A liar's draft is judged too, if it is valid. It then carries a quorum's reports, just as an honest elder's does. If the member is healthy at that moment, the alarm is raised as before.

**Test.** `a_removal_is_judged_as_of_its_first_proposal_even_if_a_liar_made_that`.

**Cost.** None.

## The attack

By reading only. A valid draft needs a quorum's reports, so a liar cannot have a removal judged at a moment when an honest elder could not have proposed it.
