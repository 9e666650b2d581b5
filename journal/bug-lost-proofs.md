# A few lost messages keep a full node from making room

**P7. Partly fixed.** With one message in twenty lost, a full node deleted nothing for a minute or two at a time, while it lacked chunks that it should hold.

Still open: while links keep losing messages, a full node can still lack some of its chunks after three minutes. Expected to fail: `a_few_lost_messages_do_not_keep_a_full_node_from_making_room`.

**How it showed.** An outside review took four of 16 nearly full adults away, with 5% of all messages lost. After 180 s a node lacked chunks, though it could have deleted a fifth of its files.

**Cause.** One call that timed out made the node pass over that adult for 20 s, and often just five are ahead of it. And a pass waited 10 s for each attempt that had lost a message.

**Fix.** An adult that has failed a call is asked last, and not never, if it claims the chunk. After 2 s nothing waits for an attempt any more, though it stays open. Over 16 seeds, the longest time for which a
full node deleted nothing fell from 70 s on average to 20 s (`lost_proofs_do_not_stop_a_full_node_from_deleting`). Doing the first only while a chunk had been turned away was too narrow: the room may be promised to fetches that are lost.

**What is left.** The review's test looks at one moment, and fails on 6 of 16 seeds where it failed on 10. In the two runs that were traced, the node had lacked nothing for a minute or more, and had begun to want further chunks
seconds before the end. Probably lost messages make it stand in for neighbours that are well. That was not traced further.

**Cost.** On a slow link, up to 16 copies more may be deleted than were needed, each on its five proofs. An adult that claims chunks and lets proofs time out slows a pass down. No format has changed.

## The attack

Only by reading. A late attempt stays open, so the node still proves that copy to nobody, and its generation is checked when it ends. A liar that is one of just five known claimants, and lets each proof time out,
slows deleting to 16 copies in 10 s, but does not stop it.
The review's test fails on 14 of the seeds 1 to 40, so the expected failure, which tries all of those, does not depend on luck. `SIM_SEED` makes it try one alone.
