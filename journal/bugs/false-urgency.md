# One member stopped repair from nodes that have an upload limit

**S10. Fixed.** A member that kept asking for a chunk as if it were the last copy made a node with an upload limit say "busy" to all others for ever.

**How it showed.** In an outside review's scenario, one member asked each keeper twice a second. 180 s after a holder had failed, the chunk was still missing.

**Cause.** A node ranks those who fetch from it by their `Need`, and believed it. The liar outranked all, and kept the backlog above zero.

**Fix.** A need cannot be checked, so it no longer decides alone. Each member that has asked in the last minute has a turn. The turns of those that need a holder's copy come to a quarter
of the limit, and those of spares and newcomers to a sixteenth. A liar has one turn like anyone else. A first trial gave each refused member a chunk every 10 s. That is next to nothing for
small chunks and more than the link for large ones, and it left spares and newcomers waiting for ever.

**Tests.** `one_member_that_claims_urgency_does_not_stop_repair`, `three_members_that_claim_urgency_stop_neither_holders_nor_spares`.

**Cost.** In a storm, a node with a limit may spend up to a quarter of it on chunks that have more copies than others, and a sixteenth on spares. A liar can still slow repair from such a node to
those parts. No format has changed.

## The attack

It broke the first fix. A turn was granted only behind a backlog of twice the *asked* chunk's time. A liar that asked for a full chunk kept the backlog above that for every small one, for ever
(`a_member_that_claims_urgency_for_a_large_chunk_does_not_stop_the_repair_of_small_ones`). A turn now gets past the backlog of the largest chunk.

By reading, a turn's time was also fixed by the request before it. So a spare that became a holder kept the spare's long wait, and a liar could earn a turn with a small chunk and spend it on a large one.
The wait now follows from what is asked for (`a_turn_comes_by_what_a_member_asks_for_now`). The simulator does not pace uploads, so how long a promised chunk then waits for a real pacer was not tried.
