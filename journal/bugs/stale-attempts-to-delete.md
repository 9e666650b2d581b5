# Proofs that could no longer count kept a full node from deleting

**P32. Fixed.** While entries came every few seconds and messages were lost, a full node spent its few attempts to delete on generations that had passed, and lacked chunks after three minutes.

The fixes below left two cases open. [One rule for giving up a copy](../giving-up-a-copy.md) has replaced them, and closed both.

**How it showed.** `sim cramped --seed 993008` at 8f69daeb, with 5% of all messages lost. Five large disks were leaving, and radii changed in entry after entry. After 180 s a holder lacked a chunk, although a fifth of its disk was not needed.
It had deleted one file in the 30 s before its last ten. At generation 136 it was still asking for proofs of generations 129 and 130.

**Cause.** A node looks into 16 chunks at once, and deletes only on proofs of the generation at which it still is. But an attempt of an earlier one went on through up to 15 adults, and each lost message cost it 10 s.
[P7](lost-proofs.md) had ended the waiting for such attempts, and had left them their places.

**Fix.** A new generation cancels them (`Evictor::restart`). No copy is at risk, as a cancelled attempt deletes nothing.

**Test.** `proofs_that_were_lost_in_an_earlier_generation_do_not_hold_deleting_up` fails without the fix. The seed takes another path on later commits, and passes there with the fix or without.

**Cost.** While entries come quickly, a full node on a slow link asks for more proofs, up to 80 of a kilobyte for each entry. That is not measured. No format has changed.

**Attacked by a second developer, by reading only.** Nothing broke. An attempt and its calls go together, so a late proof finds neither. The node proves the chunk to others again, which is safe as it no longer means to delete it.
What is cancelled is exactly what could not have deleted. A cancelled call never times out, so while entries come faster than every ten seconds, a silent prover is not moved to the end of those who are asked.

## The second attack

A third developer ran that case, and **the fix had made a new bug.** One of twelve adults had its capacity lowered by 30%. One to three others sent no proofs, and an entry came every 3 or 8 s.
In 12 of 18 runs the node was still above its capacity after 180 s, and in four it had deleted nothing. With the fix undone, all 18 were done within 12 s.

**Fix.** The time that cancelled calls have waited for an adult is added up, until a call to it ends. Ten seconds of that count as a timeout, and move it to the end. Those 18 runs now take at most 17 s. No message has changed, and nobody else has attacked this.
The test is `a_silent_prover_does_not_keep_a_full_node_from_deleting_while_entries_come_quickly`, which fails without that.

A first version left one call to each adult open. It worked too, but changed the timing wherever one message was lost, and seed 8 of `a_few_lost_messages_do_not_keep_a_full_node_from_making_room` then failed.
That node had lacked nothing from 20 s on, and wanted 19 more chunks from 175 s to 194 s, with no entry. It looks like the brief standing in that [seed 12 had met](full-section-deadlock.md#the-mornings). That test looks only once, at 180 s.

**What is left** is older, and shows with both fixes undone too. One seed of six failed with three silent adults. By reading, its farthest copies cannot get five proofs. A pass gives up on a rank after 64 failures, which takes 40 s,
and each entry begins it anew. So it never comes to the nearer copies that could go. Without the entries that run was done after 140 s. No copy is at risk.
A pass could keep its place across entries, but an entry can change the ranks. That has not been tried.

## The third attack

A fourth developer attacked the added waits, by reading only. They can delete no copy, as they only change whom the node asks, and no panic was found.

**One neighbour could still hold the deleting up.** Any call that ended cleared the sum for its adult. So one that answered a single call in each generation, and sat on the rest, was never moved to the end while entries came under ten seconds apart.
Its open calls filled the 16 places. The sum is now cleared only if no other call to that adult is open.
`a_prover_that_seldom_answers_does_not_keep_a_full_node_from_deleting_while_entries_come_quickly` failed without that.

## The fourth attack

A fifth developer ran cases with and without that change, four seeds each. With 3 to 11 honest provers that took 0.7 to 5 s, and an entry every 3 or 8 s, deleting was never slower, and often faster.
A full node's leaving was slower in 3 runs of 20, by 1, 3 and 10 s. A liar that sent 16 or 20 proofs in each generation, or each one after 7 s, held a node up for at most 91 s. Before, it could for over 180 s.

**One liar still wins, with no entry at all.** It sends each proof after 9 s. No call times out or is cancelled, so it is still asked first, and the node deletes about 16 chunks in 9 s.
With 2,000 chunks and a capacity lowered by 30%, one seed of four was still above it after 180 s, and another took 147 s. A wholly silent prover cost those two 13 s. It is the same without the change, and no copy is at risk.
Left to try is to ask last whoever has made an attempt late.
