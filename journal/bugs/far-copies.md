# Copies far down the order were neither read nor repaired

**P5. Fixed.** When all keepers had lost a chunk, the sound copies of members far down its order were not read, and did not come back for up to 17 hours.

**How it showed.** An outside review displaced a chunk's first keepers by 14 newer nodes, and let the near copies rot. Six members had it, a read said "unavailable", and repair did not come in 180 s.

**Cause.** A read that hears only "not here" asks a few members beyond the spares, to keep a made-up link cheap. Keepers ask only their neighbours. And a node asks about its extra copies
only when holders change, and believes three that say yes.

**Fix.** A node that has had a chunk, has a copy set aside, or has heard of one, answers a read with `LookFurther`. The reader then asks the whole section. A made-up link still costs at most 20 calls.
A keeper that has no source for a chunk reconciles with every adult of the section: after 10 s, and again after a minute and ever more seldom, up to once an hour.

A first trial made all adults neighbours for as long as a chunk had no source. One lost or invented chunk would have kept that so for ever, and a liar's claim would have prevented it.
Letting every read ask the whole section cost 30 to 64 calls for a made-up link.

**Tests.** `a_read_finds_copies_that_are_far_beyond_the_spares`, `holders_that_have_lost_a_chunk_get_it_from_far_copies_in_time`, `three_lying_holders_do_not_keep_far_copies_from_the_other_two`.

**Cost.** A read of a lost chunk asks the whole section. A member that invents chunks can make each neighbour search once a minute. `Refusal` has a new variant.

## After a restart

A node remembered a deleted file only until it restarted. If no keeper remembered, the link looked made up, and only the slow round of handing over found the copy.

So a node's folder now has the file `index`, which lists the chunks that it has stored and not itself deleted. At a start, those without a file are missed again, so the node sends readers further and searches.
Each record has a checksum, as zeros after a power cut must not read as a chunk. No chunk depends on the index: if it is lost or damaged, the next start fills it from the files.
A search after every start was rejected. A section that restarts at once would open a connection between each pair of its adults, and reads would fail until it had.

Tests: `far_copies_are_read_although_every_keeper_has_forgotten_the_chunk`, `holders_that_have_lost_a_chunk_and_restarted_get_it_from_far_copies_in_time`, `a_file_that_vanishes_is_missed_until_the_node_replaces_or_deletes_it`,
and on real processes `an_audit_without_a_link_notices_a_nameless_record_that_was_lost_before_a_restart`.

That costs 40 bytes for each chunk that is stored or deleted, until the file is rewritten, and one more sync for each deletion. Storing needs no more syncs.

A reader can only be told what some node near the chunk knows. If every keeper loses its whole folder, the holders change, and far copies are handed over within seconds. If each loses just the file *and* its index, they
wait for the slow round. Such a chunk is, to all of the 20 nodes that a reader may ask, the same as one that is made up.

## The attack

One liar broke the repair in two ways, and both are mended.

- A holder kept its claim, said "busy" to each fetch of that chunk, and sent other chunks so as not to look stalled. The chunk had a source, so nobody searched. A node that has lost a chunk now also searches
  if fewer than four neighbours claim it (`a_holder_that_withholds_a_chunk_does_not_keep_the_others_from_far_copies`). That costs a search only if the chunk has not come within 10 s.
- A flood of invented chunks made a node shed every missing chunk that nobody claimed, and so the one that it had lost. It now keeps those that it has had
  (`a_flood_of_made_up_chunks_does_not_make_a_node_forget_one_that_it_has_lost`).

The tests of the fix pass six other seeds.

A second developer attacked the index, on real files, on real processes and in the simulator. The two tests below were seen to fail.

- A node forgot a lost chunk once it left its share, and [an audit could never pass again](audit-passes-rotten-copies.md#the-attack-on-the-index).
- A deletion was synced before its record, so a power cut or a full disk left a deleted chunk "lost" for ever. The record now comes first, and is tried again once the file has made room
  (`a_chunk_that_is_being_deleted_is_not_taken_for_lost_after_a_power_cut`).
- An index that could not be read was never replaced, so the node remembered nothing, and the file grew with each start. A start now makes it anew (`an_index_that_cannot_be_read_is_made_anew`).
  If the error would have passed, that node forgets what it had lost.

By reading only: a purged chunk is dropped at each start, also from a restored backup, and a read-only disk gives only warnings. A lost chunk that fewer than four claim takes none of the owner's capacity. The index itself is
not counted in that: it is at most 80 bytes for each chunk, and 160 KiB. It makes no made-up address known, so such a link costs 20 calls as before. A keeper of a chunk that is lost for good searches after each start, and then hourly.
