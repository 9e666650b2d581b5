# A few lost messages keep a full node from making room

**P7. Fixed.** With one message in twenty lost, a full node deleted nothing for a minute or two at a time, while it lacked chunks that it should hold.

**How it showed.** An outside review took four of 16 nearly full adults away, with 5% of all messages lost. After 180 s a node lacked chunks, though it could have deleted a fifth of its files.

**Cause.** One call that timed out made the node pass over that adult for 20 s, and often just five are ahead of it. And a pass waited 10 s for each attempt that had lost a message.

**Fix.** An adult that has failed a call is asked last, and not never, if it claims the chunk. After 2 s nothing waits for an attempt any more, though it stays open. Over 16 seeds, the longest time for which a
full node deleted nothing fell from 70 s on average to 20 s (`lost_proofs_do_not_stop_a_full_node_from_deleting`). Doing the first only while a chunk had been turned away was too narrow: the room may be promised to fetches that are lost.

**The second cause.** After that the review's test still failed on 14 of 40 seeds. The full nodes were standing in for honest neighbours, which they took to fail challenges. One lost message in a challenge's second read was enough for that,
which is one time in ten. The node then told its eleven neighbours, each of whom challenged too, with the same odds. So each false failure caused about one more, and they never died out.

**The second fix.** The second read is sent three times at once. The first answer decides, and only if all three are lost or "busy" has the neighbour failed. To try again later would have tripled the time in which a silent liar is found.
`a_few_lost_messages_do_not_keep_a_full_node_from_making_room` now passes on all of its 40 seeds. Looked at every 2 s from 180 to 300 s, with the loss going on, some node lacked a chunk in one look of 2,400. Before, it was in over a quarter.

**Cost.** On a slow link, up to 16 copies more may be deleted than were needed, each on its five proofs. An adult that claims chunks and lets proofs time out slows a pass down.
A second read costs 2 KB more. A liar that ignores half of all reads at random passes it seven times in eight, where it was one in two: it looks like a bad link. No format has changed.

## The attack

Only by reading. A late attempt stays open, so the node still proves that copy to nobody, and its generation is checked when it ends. A liar that is one of just five known claimants, and lets each proof time out,
slows deleting to 16 copies in 10 s, but does not stop it.

**The second fix was attacked by running,** without spares. Holders that answer no read, answer "busy", mix those with "not here", or take 15 s were all stood in for within a minute. But two now passed that had not before.
One that ignores half of all reads had been stood in for after 81 to 189 s on six seeds, and now on only one of them within 500 s. One that answers every third copy of a read had been within 62 s, and now never was.

Demanding two answers of three brought both back, but was too strict for a lossy link: the test above failed on one seed. **The second read is now sent four times, and two must bring the bytes.** With 5% of messages lost, one in 300 fails falsely.
On twelve seeds the first liar is stood in for after 104 to 433 s, which is still later than before, and the second within 82 s (`a_holder_that_ignores_two_reads_in_three_is_stood_in_for`). A second read costs 3 KB more than at first.
A liar that knows a challenge when it sees one passes under all of these rules ([P30](holder-answers-only-challenges.md)).

**The four reads were attacked by a third developer.** On a slow uplink an honest holder failed them, as they waited behind the eight samples that each neighbour takes of one that has been named. One liar's word was enough to start that.
It is mended with [P29](repair-stalls-on-slow-uplinks.md) (`a_slow_holder_that_is_named_does_not_fail_its_challenges`).
An honest holder also failed while a stranger filled its disk's queue. It then took only two jobs from each member, and a sample or a fetch could have one of those. A member's reads of ranges now count apart, and it may have three
(`a_stranger_who_fills_a_disks_queue_does_not_make_a_named_node_fail`). So each member can add five jobs to a full queue, where it was two. By reading, a liar that answers exactly every other read always passes, which is P30 again.

**That mend was attacked by reading only.** No stranger can take a member's three places for ranges, as members pass on writes and confirmations but no reads. A member cannot take another's either. Nothing broke.
