# A revoked node could not hand over a last copy under a revoked grant

**L17. Partly fixed.** Once its invite and a chunk's grant were both revoked, a node that was no member could not hand the chunk over, even if it had the last copy.

Still open: if a record's last copy is on a node whose invite is revoked, its grant is revoked too, and no adult of its section remembers it, then that node cannot hand it over. Expected to fail: `a_revoked_node_hands_over_a_last_copy_under_a_revoked_grant_that_no_member_knows_of`.

**How it showed.** By reading. The tests now show it.

**Cause.** A holder takes a chunk under a revoked grant only from a member, or from one who shows a live invite. Otherwise the thief of a grant could go on filling disks.

**Fix.** A holder also takes it from anyone if it *misses* that chunk: it has had a copy or a neighbour has claimed one, and no usable neighbour claims one now. A thief cannot make such an address up.
While a neighbour has the chunk, the holder fetches it from there, so that a thief does not get to put its own stamp on it.

The holders may all be new, and know nothing. So a node whose chunk is refused as revoked asks every adult of that section whether it misses the chunk. One that does takes it, also outside its share, and hands it on as a member.

**Tests.** `a_revoked_node_hands_over_a_last_copy_under_a_revoked_grant_that_its_holders_miss`, `…_that_no_holder_knows_of` and `no_adult_takes_a_strangers_new_chunk_under_a_revoked_grant`.

**What is left, and why.** A section that knows nothing of the address sees a chunk with a revoked stamp, from a party with a revoked invite. A stamp has no date that it could trust. So a thief who has both
sends exactly the same for a chunk that it has just made, and any rule that takes the one takes the other. Revoking the invite is the only remedy against such a thief. To tell them apart takes evidence from before the
revocation: [the bug of the revoked grant](bug-revoked-grant-writes.md#a-list-of-what-stays) has what was tried. The copy is never deleted meanwhile.

**Cost.** One more request, `Misses`. While a chunk is refused so, its node asks each adult of the section about once a minute.

## The attack

By reading only. A thief can put its revoked stamp on a chunk that a holder misses, also while the only others that have it are leaving or silent. The bytes are checked, and no sound copy is replaced.
It cannot fill a disk that way, as only members' claims make an address known.

A second attack ran it. The test of `…no_holder_knows_of` fails without the question, and all pass on three other seeds. It found two faults.

- **A stranger could keep a full node from making room.** A node knows an extra copy for a while after it has deleted it, and so took it for one that it missed: from anyone, outside its share, and into the room for repair.
  Of 141 deleted copies, 136 were put back. Outside its share a node now misses only a chunk whose damaged file it still has. It forgot the others within seconds anyway.
  The test is `a_stranger_cannot_put_back_the_extra_copies_that_a_full_node_deletes`.
- **The expected failure failed for another reason.** All whom the node knew had gone, so it found no section, even under a live grant. The network now has a stable contact, and
  `a_revoked_node_hands_over_a_last_copy_under_a_live_grant_although_no_member_knows_of_it` shows that the revocation is all that is in the way.

A third found that former keepers whose files had vanished did not take the last copy, although [their index](bug-far-copies.md#after-a-restart) lists the chunk. Outside its share a node now misses each copy that it has lost,
and still none that it has deleted (`a_revoked_node_hands_over_a_last_copy_whose_former_keepers_have_lost_their_files`, seen failing).

[Vouchers](bug-revoked-grant-writes.md#vouchers) were then built, and with them the node hands its copy over. But so does a thief whose grant and invites are all revoked, with chunks that were never stored, and the steward has nothing left to revoke.
That is worse, so they were taken out.

A fourth reader found no fault in [the memory of lost copies](bug-audit-passes-rotten-copies.md#a-third-readers-attack-on-both). The two attempts were real, and no small fix is left. A version's manifests are no better evidence than vouchers,
as a thief can name chunks there before the revocation and store them after it.

## The third attempt

The large fix, [a proof by the elders with every copy](bug-revoked-grant-writes.md#a-proof-with-each-copy), was then built in the simulator. The expected failure passes with it. But a thief with four of a chunk's holders, or with the keys of a retired quorum,
stored 20 of 20 chunks after its grant and all its invites were revoked. And after a re-founding without the old state, none of 20 saved chunks got back to its holders. It was taken out.

If all who stored the chunk are revoked, no rule can take this copy and refuse a thief's: the argument is there too. Short of that, the bug can be narrowed, in two ways that are not finished:

- **Take the chunk if it carries the voucher of a holder whose invite is still live.** That invite could hand it over anyway. In the simulator the expected failure passes, and no attack got further than today.
  It has no format for files, it adds two round trips and a sync to every write, and as built it failed 2 of 60 seeds of the sweep and writes that need a forwarder.
- **Have new keepers inherit the addresses that their neighbours have lost.** This is only an idea. It would not help if all keepers go at once, and a liar's list must not become a thief's way in.
