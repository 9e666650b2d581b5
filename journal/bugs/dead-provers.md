# Dead adults kept full disks from deleting

**P2. Fixed.** Without a quorum, eleven dead adults at the front of a chunk's order kept its other keepers from deleting it, so other chunks stayed short of copies.

**How it showed.** An outside review took the quorum and 19 of 40 nearly full adults away. After 180 s, 207 chunks were short, while two nodes needed only 79% of their disks.

**Cause.** A node asked only the first 15 of the signed order for proofs. Without a quorum the dead stay in that order, and the copies are on stand-ins behind them.

**Fix.** It looks at all who are ahead of it, leaves out those that it knows to be silent, and begins with those that claim the chunk. It still asks 15 at most, and still needs five proofs from adults
ahead of it, at one generation.

**Tests.** `a_copy_is_deleted_behind_eleven_dead_adults`, `no_chunk_stays_short_for_copies_that_could_be_deleted`.

**Cost.** The whole section is sorted for each copy that is to go. No format has changed.

## The attack

Only by reading: the change alters who is asked, and not what counts as a proof, so it cannot delete a copy too early. `a_copy_is_deleted_behind_eleven_dead_adults` passes six other seeds.
