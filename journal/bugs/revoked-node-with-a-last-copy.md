# A revoked node could not hand over a last copy under a revoked grant

**L17. Partly fixed.** Once its invite and a chunk's grant were both revoked, a node that was no member could not hand the chunk over, even if it had the last copy.

Still open: if a record's last copy is on a node whose invite is revoked, its grant is revoked too, and no adult of its section remembers it, then that node cannot hand it over if both holders who vouched for it are revoked as well, or if it has no voucher, as in the first seconds after it stored the copy. Expected to fail: `a_revoked_node_hands_over_a_last_copy_although_all_who_vouched_for_it_are_revoked_too`, `a_revoked_node_hands_over_a_last_copy_that_it_stored_just_before_it_went_off`.

**How it showed.** By reading. The tests now show it.

**Cause.** A holder takes a chunk under a revoked grant only from a member, or from one who shows a live invite. Otherwise the thief of a grant could go on filling disks.

**Fix.** A holder also takes it from anyone if it *misses* that chunk: it has had a copy or a neighbour has claimed one, and no usable neighbour claims one now. A thief cannot make such an address up.
While a neighbour has the chunk, the holder fetches it from there, so that a thief does not get to put its own stamp on it.

The holders may all be new, and know nothing. So a node whose chunk is refused as revoked asks every adult of that section whether it misses the chunk. One that does takes it, also outside its share, and hands it on as a member.

If nobody remembers it, the node shows [a voucher](#the-fourth-attempt-vouchers-after-the-write) that a holder gave it while it was a member.

**Tests.** `a_revoked_node_hands_over_a_last_copy_under_a_revoked_grant_that_its_holders_miss`, `…_that_no_holder_knows_of` and `no_adult_takes_a_strangers_new_chunk_under_a_revoked_grant`.

**Why that takes a voucher.** A section that knows nothing of the address sees a chunk with a revoked stamp, from a party with a revoked invite. A stamp has no date that it could trust. So a thief who has both
sends exactly the same for a chunk that it has just made, and any rule that takes the one takes the other. Revoking the invite is the only remedy against such a thief. To tell them apart takes evidence from before the
revocation: [the bug of the revoked grant](revoked-grant-writes.md#a-list-of-what-stays) has what was tried. The copy is never deleted meanwhile.

**Cost.** One more request, `Misses`. While a chunk is refused so, its node asks each adult of the section about once a minute.

## The attack

By reading only. A thief can put its revoked stamp on a chunk that a holder misses, also while the only others that have it are leaving or silent. The bytes are checked, and no sound copy is replaced.
Only members' claims make an address known, but [those may have been the thief's own](revoked-grant-writes.md#since-holders-vouch).

A second attack ran it. The test of `…no_holder_knows_of` fails without the question, and all pass on three other seeds. It found two faults.

- **A stranger could keep a full node from making room.** A node knows an extra copy for a while after it has deleted it, and so took it for one that it missed: from anyone, outside its share, and into the room for repair.
  Of 141 deleted copies, 136 were put back. Outside its share a node now misses only a chunk whose damaged file it still has. It forgot the others within seconds anyway.
  The test is `a_stranger_cannot_put_back_the_extra_copies_that_a_full_node_deletes`.
- **The expected failure failed for another reason.** All whom the node knew had gone, so it found no section, even under a live grant. The network now has a stable contact, and
  `a_revoked_node_hands_over_a_last_copy_under_a_live_grant_although_no_member_knows_of_it` shows that the revocation is all that is in the way.

A third found that former keepers whose files had vanished did not take the last copy, although [their index](far-copies.md#after-a-restart) lists the chunk. Outside its share a node now misses each copy that it has lost,
and still none that it has deleted (`a_revoked_node_hands_over_a_last_copy_whose_former_keepers_have_lost_their_files`, seen failing).

[Vouchers](revoked-grant-writes.md#vouchers) were then built, and with them the node hands its copy over. But so does a thief whose grant and invites are all revoked, with chunks that were never stored, and the steward has nothing left to revoke.
That is worse, so they were taken out.

A fourth reader found no fault in [the memory of lost copies](audit-passes-rotten-copies.md#a-third-readers-attack-on-both). The two attempts were real, and no small fix is left. A version's manifests are no better evidence than vouchers,
as a thief can name chunks there before the revocation and store them after it.

## The third attempt

The large fix, [a proof by the elders with every copy](revoked-grant-writes.md#a-proof-with-each-copy), was then built in the simulator. The expected failure passes with it. But a thief with four of a chunk's holders, or with the keys of a retired quorum,
stored 20 of 20 chunks after its grant and all its invites were revoked. And after a re-founding without the old state, none of 20 saved chunks got back to its holders. It was taken out.

If all who stored the chunk are revoked, no rule can take this copy and refuse a thief's: the argument is there too. Short of that, two ways to narrow the bug were left:

- **Take the chunk if it carries the voucher of a holder whose invite is still live.** That invite could hand it over anyway. In the simulator the expected failure passes, and no attack got further than today.
  It has no format for files, it adds two round trips and a sync to every write, and as built it failed 2 of 60 seeds of the sweep and writes that need a forwarder.
- **Have new keepers inherit the addresses that their neighbours have lost.** This is only an idea. It would not help if all keepers go at once, and a liar's list must not become a thief's way in.

## The fourth attempt: vouchers after the write

This is the first of those two ways, and it is in the program. What made the prototype costly was that the voucher was part of the write. It need not be, as nothing is refused for the lack of one.

- Four seconds after a member has stored a copy, by a write or by repair, it asks two other holders for a voucher. One signature covers up to 128 addresses, and comes with the signer's join. If a holder does not answer, the next is asked.
- An adult signs only for chunks that it has on disk as a holder.
- The node keeps its vouchers in its journal, so chunks' files are as they were. It drops one with the last of its chunks, and asks another holder if a signer is revoked. At its start it asks for those that it lacks.
- If it knows that its invite and the grant are revoked, or a hand-over is refused as revoked, it sends the chunk with a voucher. A keeper takes it if the signer's invite is live, and if its neighbours have told what they have and none has that chunk.

**What a thief gains.** Its own vouchers end with its invites, and while one of those is live it can [store anyway](revoked-grant-writes.md). An honest holder's voucher lets it put back a chunk which that holder really had, and which
the section has since lost. That is just what this bug asks for. A voucher names no stamp, so such a chunk may come back under the thief's. A purged chunk is refused as ever.

**Tests.** `a_revoked_node_hands_over_a_last_copy_under_a_revoked_grant_that_no_member_knows_of` was the expected failure. `…_by_its_voucher` runs real processes. The others are `…_although_one_who_vouched_for_it_is_revoked_too`,
`a_node_replaces_the_vouchers_of_those_who_are_revoked_while_it_runs`, `a_node_gets_a_voucher_although_three_holders_do_not_answer`, `a_node_asks_once_for_each_voucher_and_drops_it_with_its_last_chunk`,
`a_thief_whose_grant_and_invites_are_all_revoked_stores_nothing_with_vouchers` and `a_voucher_does_not_let_a_thief_put_its_stamp_on_a_chunk_that_neighbours_have`.

**Cost.** Two requests, `Vouch` and `StoreVouched`, and a table in the journal. No write waits for them. These figures are worked out and not measured:

| for each copy | if many come together | if it comes alone |
|---|---|---|
| traffic, at the lowest priority | 140 bytes | 1.2 KB |
| journal, besides the database's own overhead | 70 bytes | 1 KB |
| memory | 130 bytes | 1.2 KB |

Each voucher is also one write to the journal, which a vote may wait behind. The capacity does not count the journal. A lying holder can make a node keep one voucher for each chunk, or hold up each page of 1,024 for 90 s by answering late.

**What is left, and whether anything can be tried.**

- *Both signers are revoked while the node is off, or together with it.* More signers would make that rarer, at the same cost again for each. No number closes it, as [row 9](revoked-grant-writes.md#a-proof-with-each-copy) shows.
- *The copy has no voucher.* The node went off within seconds of storing it, or no other holder had it, or it has always been of another section. Only vouchers inside the write would cover an acknowledged chunk from its first moment,
  and that is the prototype above. A copy that is fetched would still have to bring them along.
- Inheriting lost addresses was not built. It helps only where a keeper outlives the loss, and an inherited list has no signer that the steward could revoke.

## The attack on the vouchers

It found three faults in the simulator. Each is mended, and has a test that failed before.

- **Holders with small allowances never got a large last copy.** The node first sent it without a voucher. A refused upload is rubbish, so 1 MiB shut the node out of a holder with 5 GB a month before the voucher could follow.
  A node that knows of both revocations now shows the voucher at once (`a_revoked_node_hands_over_a_large_last_copy_to_holders_with_small_allowances`).
- **A thief could put its stamp on another publisher's chunk at a new keeper that was cut off.** With no neighbour in reach, none was left that it had not heard. It must now have heard one, if it has any
  (`a_voucher_does_not_let_a_thief_put_its_stamp_on_a_keeper_that_is_cut_off`). By reading, the thief still can while all who have the chunk are silent and another neighbour is not, as in [the first attack](#the-attack).
- **A lying holder could pad its voucher** by naming one chunk 128 times, and the node kept those 4 KB. One that is longer than the question is now refused (`a_node_keeps_no_voucher_that_a_liar_has_padded`).

Gathering was also too slow for [an old test](../changed-tests.md#the-tests-that-were-changed-with-vouchers).

**What held.**

- A voucher brings back no purged chunk, and no copy that a node has deleted to make room, also straight after that node's restart (`a_voucher_brings_back_no_purged_chunk`, `a_voucher_puts_back_no_copy_that_was_deleted_to_make_room`).
  By reading, a withdrawn chunk that the section has lost can come back, and is then withheld like any other.
- Six guards were removed in turn: that the signer has the chunk, that its invite is live, its signature, that the voucher names the chunk, that neighbours have been heard, and that none has the chunk. One of the two thieves' tests
  fails for each. For the signature that took one more forgery.
- Fourteen nodes with 2,000 chunks asked for no voucher in 1,300 idle seconds, and for none when all restarted. Revoking one of them cost 60 requests with 144 KB in all, and then they were quiet again.

**What it leaves.** That revocation added a sixth to the vouchers, as a revoked signer's are kept until their chunks go. So only the steward can make them grow beyond two for each copy. A voucher for one chunk has 466 bytes.
The capacity does not count them (`a_nodes_capacity_counts_the_vouchers_of_a_copy_that_came_alone` is expected to fail). By reading, they can use the room that chunks leave free for the journal, and then its reserve. No full disk was tried.

**Those mends** were attacked by reading alone, and nothing new was found.

- A node that shows its voucher at once no longer shows its join. That loses nothing with a holder that knows of both revocations. One that does not yet takes the chunk as a publisher's, and may lack room for that until it hears.
- A voucher that is refused, as by a keeper that has not heard its neighbours yet, still counts as rubbish. With a large chunk and a small allowance, that puts the hand-over off until the keeper lets the node in again.
- A liar can still name one chunk as often as the question is long. That voucher is no longer than an honest one.
- [P35's resending](liars-keep-a-chunk-from-its-holders.md) goes through the same code, and so carries a voucher. After a refusal, the pass that asks who misses the chunk does not use up its turn to be sent again.
- The journal's records for vouchers touch neither its mark nor the owner's word that it is no backup, also when they are written together with `Trusted` or `Distrusted`.
