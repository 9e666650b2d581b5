# A holder that gave nothing to anyone was never found out

**P4. Fixed.** A lying holder could answer every challenge with an excuse, and then nobody stood in for it.

**How it showed.** In an outside review's scenarios, without spares, chunks still had four true copies after 180 s.

**Cause.** After a failed read, a challenge asks whether the chunk is still listed. "Busy", silence, and a list without that one chunk all ended it without a verdict, however often.

**Fix.** Each of those is an excuse, and is followed by another challenge after 3 s. Three without a proof between them are a failure. An honest node that has deleted many chunks must not fail for the challenger's
old news. So a claim that is taken back starts a reconciliation, and the next challenge is for what the neighbour claims then. A chunk that only another member has named may be made up, so it counts only if the
neighbour lists it in bulk and not alone. A first trial counted it always, with which one member's gossip could have made honest nodes fail.

**Tests.** `a_holder_that_is_always_busy_when_challenged_is_stood_in_for`, `a_holder_that_disowns_each_chunk_that_is_challenged_is_stood_in_for`, `a_holder_that_answers_all_but_challenges_is_stood_in_for`.

**Cost.** An honest node that is too swamped to answer three challenges is stood in for until it passes one. No format has changed.

## The attack

A holder that disowns the chunks *around* a challenged one too is found out by its fellow holders, but the next adult did not stand in unless they shared another chunk
(`a_holder_that_disowns_the_chunks_around_a_challenged_one_is_stood_in_for`). That is [the case below](#a-holder-that-claims-nothing) by another route: the liar need claim nothing only towards that adult. No list can close it, as the liar sees who asks.
By reading, false suspicions cannot make an honest node fail, and one that has failed is cleared by its next proof. Real overload was not tried. The three fixed cases pass six other seeds.

## A holder that claims nothing

An adult stands in only for what it has seen itself, and it saw only the chunks of its own share. So it could not catch a liar that claimed none of those.

After each reconciliation, a node now notes up to 32 of its chunks that the neighbour should hold and lacks. If over three quarters of them are still lacking after 45 s, it names that neighbour, as it does one that fails challenges.
A node that has seen that, or has been told by two members, *doubts* the neighbour (`repair/shirkers.rs`). It widens its share as if that one were gone, and counts it only for the chunks that it claims.
So the liar must either claim a chunk, and be challenged for it, or be stood in for. Nobody has to be believed: an honest holder that is falsely named does claim its chunks, and nothing is fetched in its place.

**Tests.** `a_holder_that_claims_nothing_is_stood_in_for`, `a_holder_that_disowns_the_chunks_around_a_challenged_one_is_stood_in_for`, `members_that_name_honest_holders_make_nobody_fetch`.

**Cost.** One more walk of the catalog after each reconciliation, and a reconciliation every 20 s with each doubted neighbour. Two liars can bring that about for four neighbours of each node.
An honest holder that is too slow for the three minutes is stood in for too. So those copies are fetched as late as spares, and never take the link from a holder. No format has changed.

## The attack on doubts

False names broke two things. Both are mended, and each test fails without its mend.

- **They hid a real shirker.** A node doubts only the four that are most often named. Five liars named four honest holders, and so outbid the four who held a chunk with the shirker. Now each reporter has one vote, which is divided among those
  that it names. It takes four liars for each honest reporter, so up to sixteen for a lone chunk. `members_that_name_honest_holders_do_not_hide_one_that_claims_nothing`.
- **They took the room for spares.** A doubt widens the share, and the extra copies in it counted as wanted. So two liars kept a node whose disk was full of those from fetching any spare. Such a copy now counts only if the doubted do not claim the chunk.
  `members_that_name_honest_holders_do_not_take_the_room_for_spares`.

Two liars also named every node's four nearest neighbours during 500 writes to 30 nodes with six spares, before these mends. With room, that cost about 0.4% more fetches. On disks that filled up, in three seeds, 350 writes were refused
against 341 without the liars, no more was fetched, and nobody was demoted. No chunk was lost. By reading, a doubt cannot cost a copy: deleting still takes five proofs from adults that are ahead in the signed order.
