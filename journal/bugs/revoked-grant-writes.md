# A revoked grant went on writing

**W12. Partly fixed.** In a section without a quorum a revoked grant stored chunks, it published a version as the quorum returned, and its writes of saved bytes were acknowledged.

Still open: whoever has a live invite as well can store chunks under a revoked grant, so revoke that invite too; even then it can store those that its node announced as a member, until the keepers restart. Expected to fail: `one_member_cannot_have_new_chunks_kept_under_a_revoked_grant`, `a_revoked_node_cannot_have_the_chunks_kept_that_it_only_claimed_as_a_member`.

**Cause.** Holders and elders went by the notices that their section had adopted, and a section without a quorum adopts nothing. An entry is judged by its parent, so a waiting version rode along in the
entry that adopted the revocation. And a write asks without its stamp first, which holders answer with a receipt if they have the chunk.

**Fix.**
- Holders, forwarders and elders also refuse what their newest notices revoke, or their last whole list while the newest is missing. This is policy, and changes no rule for entries.
- In an inquiry, "revoked" is one strike and not three, as the holder may have heard before the elder.
- A client that knows its grant to be revoked acknowledges nothing. A changed client can still collect receipts for chunks that are there, as anyone can. They are true.
- A node greets a peer before it asks that one for a list. It used to wait 10 s for each peer that had died, and took writes meanwhile.

**The first trial** had the first two of these, and was reported to fail with 30 chunks. We could not repeat that: with an old client, which does not refuse by itself, those two passed three runs of three, one of them
with 24 nodes. The wait for dead peers is the one way that we found in which it can fail, and `a_list_is_not_held_up_by_peers_that_have_fallen_silent` shows that.

**What is left.** A stamp has no time, so a member's new chunk is byte for byte a hand-over of a last copy, which promise 1 demands be taken. A fix needs evidence from before the revocation: a signed list of
the grant's chunks that stay, or the write's proof stored with each chunk. Both change formats. The first [was tried, and broke promise 1](#a-list-of-what-stays). The second was tried twice. Made [before the write](#vouchers), it did not stop the thief. Made [after it](#a-proof-with-each-copy), it stops a thief with up to three invites, but lost a record and stopped promotions.

**Tests.** `revoked_grant_without_quorum`, `a_grant_that_was_revoked_while_there_was_no_quorum_stores_no_chunk` and `…_publishes_no_version`.

**Cost.** A holder that falsely says "revoked" is demoted after about a minute, and not 16 s, like one that says "busy". A list takes one more round trip.

## A list of what stays

This was built and run in the simulator, and taken out again. The steward's notice got a list of the addresses that stay, which the steward gathered from every running node as it revoked. Under a revoked grant a node
took a listed chunk from anyone, and no other from anybody: neither as a hand-over, nor when it fetched. The second matters, as a member can also just offer its new chunk.

| case | without the list | with it |
|---|---|---|
| a member hands over a new chunk | it is kept | refused, and saved chunks are still repaired |
| the last sound copy is on a holder that is off during the revocation, and then returns | 7 copies | **1 copy** after ten minutes |
| all keepers are off during the revocation and return, and three later go, five minutes apart | 10 copies | **4 copies**, as none was replaced |

So the list ends the bug, and stops the repair of saved chunks for good, which is worse. The last row needs no rot, and no more than one failure in a repair window.

No list that is made at or after the revocation can do better. Take two runs. In one, a chunk was saved, and all who know of it are off until the list is signed. In the other it was never written, and one of those nodes
is the thief's. The steward sees the same in both, and so signs the same list. The node then returns with the same message in both. Promise 1 demands that it be taken in the first, and this bug that it be refused in the second.
Gathering the list again later would list the thief's chunks too. A list also holds only half a million addresses, of an archive's 60 million.

## Vouchers

The second attempt made the evidence when the chunk is written. It was built and run in the simulator, without a format for files, and taken out again.

Before a write, the publisher sends the chunk to four adults. Each checks that the grant is live, and signs a *voucher* with its join, which anyone can verify from the genesis for ever. The chunk is then written
with its four vouchers, so every copy has them from the start, and none is written twice. Under a revoked grant a node takes or fetches a chunk only if four different invites vouch for it, and then from any node.

| case, after the grant is revoked | today | with vouchers |
|---|---|---|
| a member hands over a new chunk | it is kept | refused, also with vouchers from three invites |
| all keepers were off during the revocation, and one returns | repaired | 7 copies, on six seeds of six |
| a revoked node has the last copy, and nobody remembers it ([L17](revoked-node-with-a-last-copy.md)) | not handed over | handed over |
| the thief has gathered vouchers beforehand, and stored nothing; it has one live invite | kept | **20 of 20 kept** |
| the same, once that invite is revoked | refused | **20 of 20 kept** |
| the thief has four invites, anywhere in the network, and makes new chunks | kept | **kept** |
| the same, once all four are revoked | refused | **kept** |

The second column's last four rows follow from today's rule, and were not run again. So vouchers lose no saved chunk, and both expected failures pass. But a thief who knows the rule is not stopped, as it has the grant before the revocation.
If they are taken only from nodes with a live invite, the rows with revoked invites are as today, L17's too. What remains is a defence against a thief who has not prepared, for nine uploads of each chunk in place of five, a round trip, and 1,733 bytes in each copy.

**What any fix would need.**

1. Evidence from the time of the write, as the list has shown.
2. That evidence must be made *after* the chunk is on disks, or a thief gathers it for chunks that it has not stored. It must also be on four disks before the acknowledgment. So each write takes a second round and a second sync, and a copy
   that still lacks it must count for no repair, deletion or leave.
3. It must come from the elders of that generation. Any fixed number of invites is too few, as nothing bounds the liars in the whole network, and a revoked invite's word must go on counting for the chunks that it truly took.
4. So every node must be able to tell, years later and after any re-founding, who those elders were. A chain from the genesis does not show it, as the founder's retired key alone can forge one. Nodes keep a month of history.

That is a new way to write and a permanent register of all terms, and a fault in either stops the repair of saved chunks. It was then built, as follows.

## A proof with each copy

The third attempt was built in the protocol and the simulator, in 300 lines and without a format for files, and taken out again. No real process has run it.

After today's write, the publisher gets a voucher from four holders, which each signs only if it has the chunk. It shows those to the elders, who sign if the grant is live and the four are holders. It then has four holders store
that *proof* with their copies, and only then is the write acknowledged. A node whose copy lacks the proof asks the holders for it. Each state lists the ids of all earlier terms, through splits and merges, and a re-founding takes over those of the states that it knows.
Under a revoked grant a node takes or fetches a chunk only with a proof, or if it has had that chunk itself. Four rules were run:

- **Elders:** a quorum of any listed term but the founder's is a proof, whoever brings it.
- **Holders:** vouchers from four invites are, and no elder or list is needed. A party without a live invite is heard only if one of the four invites is still live. So the steward always has something left to revoke.
- **Both:** as that, with the elders' signatures too. A section that has been re-founded does without those.
- **Adding:** nothing is refused that is taken today. A party without a live invite is also heard as under *holders*. This is only for [L17](revoked-node-with-a-last-copy.md).

The grant is revoked in every row. Each was run on three seeds, with the same outcome, but for rows 1, 8 and 9, which have one. "Kept" is all of 20 chunks, or the one of row 1. Bold is worse than today.

| | case | today | elders | holders | both | adding |
|---|---|---|---|---|---|---|
| 1 | a member hands over a new chunk (the expected failure) | kept | refused | refused | refused | kept |
| 2 | the thief has three of the holders, and has gathered what it can for chunks that it never stored | kept | refused | refused | refused | kept |
| 3 | it has three revoked invites and a live one, and makes new chunks | kept | refused | kept | refused | kept |
| 4 | it has four of the holders, and has gathered proofs without storing | kept | kept | kept | kept | kept |
| 5 | the same, once all four are removed and revoked | refused | **kept** | refused | refused | refused |
| 6 | it has a live invite and the keys of three of four retired elders, and makes new chunks | kept | kept | kept | kept | kept |
| 7 | the same without a live invite | refused | **kept** | refused | refused | refused |
| 8 | a revoked node has the last copy, and nobody remembers it (L17's expected failure) | stays | handed over | handed over | handed over | handed over |
| 9 | the same, and all its first holders are revoked too | stays | handed over | stays | stays | stays |
| 10 | all keepers were off and one returns; or the section splits and all old nodes go | repaired | repaired | repaired | repaired | repaired |
| 11 | a section is re-founded with none of its nodes or states, and they return | repaired | **none of 20 on its holders** | repaired | repaired | repaired |
| 12 | a version's record that only the elders stored, and the nodes are replaced one by one | repaired | **no copy left** | **no copy left** | **no copy left** | repaired |
| 13 | 20 writes ended before their proofs, and a newcomer comes | promoted | **not in an hour** | **not in an hour** | **not in an hour** | promoted |

Under *both* and *adding* it also ran 60 seeds of the sweep, and 117 scenarios of revocation, writes, refusals, re-founding, strays and takedowns.

- One seed failed under *both*, and two under *adding*, with a forged signature accepted. That was not traced. The prototype does store a proof unchecked while the grant is live.
- Fifteen scenarios failed under each. Eleven only because their filter also drops the new requests, and two because those have no way through a forwarder. One is the expected failure of holders that die as their last receipts leave,
  which no longer failed. The last is a publisher that fills disks under *both*, which was not traced, and row 1 under *adding*.

**The elders' proof fails by its design.** A signature has no date, so a retired quorum can sign for ever (7). Elders can only take the holders' word that a chunk is on disks (5). In both cases nothing is left to revoke, where today
revoking the invites ends it. And a section that was re-founded without its past cannot know its elders (11).

**No proof closes both bugs and still lets the steward stop a thief.** Take two runs. In one, four holders store a chunk, and it is acknowledged. Before anybody fetches it three lose their disks, the grant and the four invites are revoked, and the fourth returns.
In the other the four are a thief's. It goes through the same steps for any number of chunks, and keeps only the seeds of their bytes, so that no disk fills and nothing can be found. All others see the same of each chunk in both runs, whatever
a write has them sign. So a rule gives way in row 5 or in row 9. More receipts would only raise the number four.

**What is left to try** would narrow the bugs, and close neither. It is not shown to be impossible.

- *Holders* or *both*, with rows 12 and 13 mended. The elders would have to prove the records that they store, and nodes would have to stop waiting for chunks that nobody can prove. Neither was built. Rows 4 and 6 would stay.
- *Adding*, which was nowhere worse than today in the table. Row 9 would stay.

Each also needs a format for files, an index that knows after a restart which copies lack a proof, forwarding for the new requests, and an inquiry into a holder that gives receipts but no voucher. Each write would take two or three more
round trips, and a second sync of every copy. We judged that too great a risk to all writes for what it gains, and did not finish it. Revoking the invite ends the writes, and `withdraw --written-by` finds what they have left.

## Since holders vouch

[L17](revoked-node-with-a-last-copy.md#the-fourth-attempt-vouchers-after-the-write) has since been narrowed by the rule *adding*, with vouchers that each node gathers by itself after the write. They refuse nothing that was taken before, so this bug is as it was.

Could they be *demanded*, of members too? Not as they are. Two invites would then make a thief's vouchers, and rows 12 and 13 would return, for every copy that has no voucher yet or whose signers are revoked. That stops
the repair of saved chunks, which is worse. *Holders* or *both* is still the one thing left to try. It would raise what a thief needs from one live invite to four, and cannot close the bug.

**A second way in.** A keeper takes a chunk from anyone if a neighbour has claimed it and none does now. A thief's node can claim chunks that it has not stored, and bring them after its grant and invite are revoked.
`a_revoked_node_cannot_have_the_chunks_kept_that_it_only_claimed_as_a_member` shows that with one chunk, and uses no voucher. By reading, one node can plant 65,536 addresses with each keeper, and a keeper forgets
them when it restarts. It could as well have stored them before the revocation. The rule could go, now that there are vouchers. But it is what saves a last copy that has no live voucher and that its keepers had only heard of,
so that would trade this for lost data. It was left.

## Four vouchers, tried

*Holders* and *both* share one rule: under a revoked grant, a copy moves only on the word of four invites. Its honest half was built on today's vouchers ([the patch](../patches/four-vouchers.patch)): each node gathers three,
counts revoked signers too, and passes a copy on only if it has them. That shows what the rule costs, before any message is changed to carry the proof. The receiver's check and the elders' signatures were not built.

| case | today | with the rule |
|---|---|---|
| two holders die just after a write, and its grant is revoked | five copies | **not repaired in three minutes,** as three holders can never be four signers |
| seven scenarios in which a revoked node hands over a last copy | handed over | **not in three minutes;** these were not traced one by one |

So it was taken out again. The first row is now `a_revoked_grants_chunk_is_repaired_although_two_holders_have_died_before_they_could_vouch`. It can be mended only by a write that waits for its proof.
But publishers of 0.3.0 and 0.4.0 must go on writing, and they wait for none. Nor has any chunk that is stored today more than two vouchers. A rule that lets those through lets the thief through, who need only write as they do.

**What is left to try** is a new kind of grant whose writes must all be proved, so that the rule binds only its stamps. That is a new format for grants and a new way to write, and leaves every present grant as it is.

## The attack

Honest elders voted for any valid entry, so one lying elder could get a revoked grant's version in before its section had adopted the revocation. With no liar, an elder proposed a draft that it had been handed
before the revocation. An elder now ignores a new proposal with a join or version that its newest notices revoke, as if that were lost, and drops such work. It still votes for one that a quorum has backed in an
earlier round, as others may be locked on it. So a version that was being decided as the revocation came can still appear. Such a round ends by its timeout, which costs a second or two.
The tests are `a_liars_proposal_under_a_revoked_grant_or_invite_gets_no_vote…` and `an_elder_does_not_propose_work_that_has_been_revoked_since`. They drive one voter, and no whole section was run with such a liar.

That rule was a new bug. A thief of the steward's key gives each half of the elders a list that revokes the other half's pending joins or versions, and then names a list that nobody has. Each half goes by
its last whole list, and ignores all that the other proposes, so the section decided nothing more. From round f+1 on, an elder now leaves joins and versions out of what it proposes, and nobody ignores that. They
stay pending for the next entry. Under such an attack each entry takes f+1 failed rounds, which is about 20 s with 19 elders, and joins and versions wait until the key is replaced. The tests are `elders_that_differ_on_what_is_revoked_still_decide`, with seven voters, and `a_late_proposal_has_all_but_the_joins_and_versions`.

That was a new bug in its turn, with no thief. Where proposals are seconds late and probes are not, as behind slow disks or uplinks, every entry takes more than f+1 rounds. The section then decided empty entries for ever,
and took no join or version. Now only an elder that has itself ignored a proposal in that slot leaves them out. If no honest elder has, there is no need. `a_section_whose_proposals_are_always_late_still_admits_nodes` failed before.

By reading, a member that answers the greeting and then stalls holds a node's list up for 10 s, after which the next is asked. Strangers are not asked while a member is connected.

A second reader of the voter's new rule found, only by reading, that a thief of the steward's key might stall a section with it until the key is replaced. Two groups of elders would need different whole lists, behind a newer list that never comes. That was not run.
