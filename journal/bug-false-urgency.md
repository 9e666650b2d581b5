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
