# Newcomers became holders while they were empty

**Fixed.** A chunk that only leavers have is owed like any other.

**Found by** an independent test of the core. All five nodes were asked to leave, and five new ones joined. Those were adults within seconds, with 0 to 3 of 121 chunks.

**Cause.** A leaver's claim counted as no copy, and a newcomer does not wait for a chunk with no copy, which may be made up.

**Fix.** The leavers' copies count as one, if there is no other. The defences against invented claims apply as before: a chunk is not owed if its few sources stall, or keep denying it.

**Test.** `no_newcomer_is_promoted_without_the_chunks_that_only_leavers_have`. In the finder's script they now stay newcomers while they fetch.

**Cost.** A liar that says it is leaving can hold a promotion up for as long as any other liar can.
