# One rule for giving up a copy

A node first stops proving its copy, then asks a line of adults at once, and gives the copy up when enough have proved theirs.
Deleting and leaving differ only in the line and the number. No step waits for a verdict on who lies, or for the section to fall quiet.

## The problem

Deleting, leaving and handing over had a way each to ask, to remember who had failed, and to send a chunk. A deleter asked five and waited, so one slow prover set
its pace (P32). A leaver caught liars chunk by chunk, in three inquiries over three minutes. A proof counted only at the very generation that it was asked in, and a busy name
makes one a second.

## The attack on the design

| idea | verdict |
|---|---|
| Order and generation rule out cycles. | They do, but so does the refusal to prove a copy that is being given up, and that covers leavers too. 0.3.0 refuses as well, so a mixed network is safe. The model in `testing/spec` now lets any proof count, and checks only that. The order is left to decide *where* copies stay. |
| Count proofs since the last entry that changed a member. | A node cannot know that entry for another section. Each member's record has its own last change, and only the two nodes' records decide who is ahead. So the rule uses those. |
| Count a proof from a later generation at once. | The asker may have become a holder there. The poll waits up to 10 s for the node to catch up. |
| A leaver goes on any 8 of 11 keepers, or on all but two. | **Rejected.** Two honest holders lack the chunk and are slow, and the other keepers lie. The chunk is lost with three holders failed, against promise 2. |
| A leaver asks all eleven for proofs. | **Rejected, unbuilt.** Only five can count, and proofs are what limits [many leavers on slow links](bug-leavers-starve-their-proofs.md). It asks four, and the fifth too if one of them was late or failed last time. |
| Pass over a holder that signs a receipt and sends no proof. | Safe at once: it has the chunk or it lies. That replaces the inquiries. For a chunk that can be proved it starts after three minutes, as a receipt costs a read of the whole chunk. |
| Trim a radius by the same rule. | It does not fit. A trim gives up no copy, and four claims cost no message. |

## What each change gave

| change | before | after |
|---|---|---|
| A deleter asks up to 15 at once. | One prover that took 9 s kept a node over its capacity for over 180 s. | That test passes. It costs up to three times the proofs, about 2% of a full chunk (calculated). |
| Failures outlast a restart of the pass. | With three silent provers the pass never got to the copies that could go. | All of those went, after 72 s on seed 6. |
| Spares without proofs count for the radius. | That node then stayed at 105% of its capacity: under five honest adults were ahead of it for all the rest. | With that, and more polls beside those that only wait, all 27 seeds pass. |
| Receipts in place of inquiries. | Two holders that let proofs time out cost a leaver 1,530 s with 300 chunks. | Under 360 s with 1,000. |

## Wrong guesses

- A leaver first sent its chunks three minutes after it began, whatever its progress. A scenario holds it to three minutes *without* progress.
- A node that had begun to grow deleted, by an older list, copies that it had come to want. Asking at once made it fast enough to show. It now looks again before it deletes one of those.
- Chunks that waited for an adult were still sent after it had refused one as full: 109 sendings for 100 chunks.

## What stays open

- [H6](bug-liars-keep-a-leaver.md): two holders that give neither proof nor receipt, and take no chunk, keep a leaver. They look exactly like honest slow ones, so any rule that lets it go can break promise 2.
- [H25](bug-leavers-wait-for-a-siblings-room.md): the leaver is right to wait, as no reader looks in the sibling. The cure is a merge for lack of room, which is a rule for entries. Liars could force such merges, and the section would split again at once.
- A copy cannot go while under five adults ahead of its node prove it. With two spares or fewer, three liars can bring that about for a while.
