# A late list took 30 s for each hop

**Found** by reading, in [an attack on how lists cross sections](lists-do-not-cross-sections.md#the-attack). A list that came long after its notice met nodes that asked only every 30 s, and they served what it withdrew meanwhile.

**Cause.** A node told its peers of a later notice, but not of a list that had become whole. And a comparison that showed a peer to have a missing piece woke nobody.

**Fix** (`net/tasks/gossip.rs`). A party now also compares with its peers when it has completed a list. A node that sees in any comparison that the other has a piece which it lacks asks again within a second.
Each new connection begins with a comparison, so a list crosses to the next section as soon as a notice would. The peer that has shown the piece is asked last, and has only 2 s, so a liar gains no turn by it.

**Test.** `a_list_that_comes_long_after_its_notice_spreads_at_once`.

**Cost.** One more small call to each peer for each list. While a list is nowhere, a peer that claims it can have a node ask eight others each second, and not every 30 s.
