# Three liars keep a chunk from its holders

**P35. Fixed.** A node that stays did not hand an extra copy over if three holders said that they had the chunk.

**How it showed.** By reading, in the [review of custody](../custody-review.md#not-fixed), and then in the simulator. A split left a chunk's copies in the other half. Ten minutes later its two honest holders still lacked it, and readers do not look where it is.

**Cause.** `handoff` was content with three holders' yes to `Has`, which needs no proof. A leaver wants four, and deleting takes five proofs, so the copies stayed.

**Fix.** To want four always would push every extra copy, after an ordinary outage, to holders that are fetching it anyway. So a node still takes three at first, but asks again after the three minutes of repair,
at the next step of its slow round. If there are still only three, it sends the chunk to one holder that lacks it, which offers it to the others. It goes on so until four say yes, and doubles the wait each time.

**Tests.** `a_chunk_crosses_although_three_of_its_holders_say_that_they_have_it`, which fails without the fix, and `two_holders_that_deny_a_chunk_are_sent_it_ever_more_rarely`.

**Cost.** No message has changed, and nothing is deleted. Beside three liars such a chunk takes three to five minutes to reach a holder, and longer if a sending fails or the node restarts.
Where two holders lack a chunk for longer, or deny having it, each node with an extra copy sends it up to four times in the first hour, and in the end once a day.

**The attack.** Another developer tried to make it flood. Two holders of 100 chunks stayed full for three hours, so only three ever said yes. They were sent 65, 21 and 1 chunks in those hours, as one that has refused is left alone for 20 s
(`two_full_holders_are_not_flooded_with_extra_copies`). Nothing broke. By reading, a node forgets its waits when it restarts, and then begins again with three minutes.
