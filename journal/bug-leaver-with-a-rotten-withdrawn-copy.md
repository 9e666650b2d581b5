# A leaver waited for proofs that nobody may give

**H24. Fixed.** A node with a rotten copy of a withdrawn chunk of another section never finished leaving.

**How it showed.** `sim takedowns --seed 1927200036` at 8f69daeb. A copy rotted, a split put its chunk into the other half, and its node asked to leave. Ten minutes later it still asked for proofs every five seconds.
Each holder said that it had the chunk, and gave none.

**Cause.** A proof is a kilobyte of the chunk, and only members of its section get a byte of one that is withdrawn. So a leaver takes four holders' word there. `handoff` collects that word, but only for sound copies.
Since [L9](bug-leaver-skips-unreadable-copies.md) a leaver owes the copies that it has set aside too, and nobody collected it for those.

**Fix.** The leaver already asks a holder that gives no proof whether it has the chunk. For such a copy, four of the next holders' yes now count as their proofs (`attempt` in `custody/leave.rs`).

**Test.** `four_holders_word_lets_a_leaver_go_with_a_rotten_copy_of_a_withdrawn_chunk` fails without the fix, and also demands that three are not enough. The seed takes another path on later commits, with the fix or without.

**Cost.** No message has changed. A yes shows only a file of the right length, as it does when the leaver's copy is sound.
