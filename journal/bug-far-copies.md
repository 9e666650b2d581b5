# Copies far down the order were neither read nor repaired

**P5. Partly fixed.** When all keepers had lost a chunk, the sound copies of members far down its order were not read, and did not come back for up to 17 hours.

Still open: if all of a chunk's keepers have lost its file and restarted, a copy elsewhere in the section is not found for up to 17 hours. Expected to fail: `far_copies_are_read_although_every_keeper_has_forgotten_the_chunk`.

**How it showed.** An outside review displaced a chunk's first keepers by 14 newer nodes, and let the near copies rot. Six members had it, a read said "unavailable", and repair did not come in 180 s.

**Cause.** A read that hears only "not here" asks a few members beyond the spares, to keep a made-up link cheap. Keepers ask only their neighbours. And a node asks about its extra copies
only when holders change, and believes three that say yes.

**Fix.** A node that has had a chunk, has a copy set aside, or has heard of one, answers a read with `LookFurther`. The reader then asks the whole section. A made-up link still costs at most 20 calls.
A keeper that has no source for a chunk reconciles with every adult of the section: after 10 s, and again after a minute and ever more seldom, up to once an hour.

A first trial made all adults neighbours for as long as a chunk had no source. One lost or invented chunk would have kept that so for ever, and a liar's claim would have prevented it.
Letting every read ask the whole section cost 30 to 64 calls for a made-up link.

**Tests.** `a_read_finds_copies_that_are_far_beyond_the_spares`, `holders_that_have_lost_a_chunk_get_it_from_far_copies_in_time`, `three_lying_holders_do_not_keep_far_copies_from_the_other_two`.

**What is left.** A node remembers a deleted file only until it restarts. If no keeper remembers, only the slow round of handing over finds the copy, and three lying holders can stop that. A search after every start would close it,
but a section that restarts at once would then open a connection between each pair of its adults. Keeping the list of addresses on disk would be cheaper.

**Cost.** A read of a lost chunk asks the whole section. A member that invents chunks can make each neighbour search once a minute. `Refusal` has a new variant.

## The attack

One liar broke the repair in two ways, and both are mended.

- A holder kept its claim, said "busy" to each fetch of that chunk, and sent other chunks so as not to look stalled. The chunk had a source, so nobody searched. A node that has lost a chunk now also searches
  if fewer than four neighbours claim it (`a_holder_that_withholds_a_chunk_does_not_keep_the_others_from_far_copies`). That costs a search only if the chunk has not come within 10 s.
- A flood of invented chunks made a node shed every missing chunk that nobody claimed, and so the one that it had lost. It now keeps those that it has had
  (`a_flood_of_made_up_chunks_does_not_make_a_node_forget_one_that_it_has_lost`).

The tests of the fix pass six other seeds.
