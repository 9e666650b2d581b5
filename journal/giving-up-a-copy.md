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
| A leaver asks all eleven for proofs. | **Rejected, unbuilt.** Only five can count, and proofs are what limits [many leavers on slow links](bugs/leavers-starve-their-proofs.md). It asks four, and the fifth too if one of them was late or failed last time. |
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

## The attack on the code

Someone who had not written the rule then tried to break it. The tests are under `releasing::`.

| fault | before | after |
|---|---|---|
| Three missed challenges cost an honest holder its place in a leaver's line. By reading, 0.3.0 does that too. | With five swamped holders, leavers went on the proofs of spares alone. Four liars there would have lost the chunk. | A failing holder is passed over only if it claims the chunk, has sent wrong bytes, or refuses to list its chunks. Otherwise the leaver waits for it, or for the elders to demote it. A first fix forgot the refusers, and two of them kept a leaver in `sim sweep --seed 576`. |
| A true proof with a false generation did not count, but spared the fifth holder the question. | One liar kept a leaver for as long as the test ran. | Such a prover has the chunk or lies, and is passed over. With 300 chunks, leaving takes 1.5 s beside one liar, and up to 32 s beside three. |
| The [quota](bugs/room-for-repair.md) counted a saved chunk for good once its claimants had left. | 600 honest writes took 38 s and not 6. At a slow pace they still heard "busy" 626 times. | A chunk counts for three minutes, and at that pace none hears it. |

What held:

- 80 runs of 150 random leaves, joins, restarts and cuts of capacity, with no spares or two, through splits and merges, with proofs up to 9 s late. No checker objected, and no chunk was seen with under four copies. They had no liars.
- Nine folders of 0.3.0 opened with all 3,111 chunks on their holders, and one of the nodes then left in 8 s. A mixed network was checked only by reading: 0.3.0 takes step 1 when it deletes and when it leaves.
- No honest write failed for the quota. But the quota slows a publisher who fills several percent of the remaining room each second. On disks for 1,000 chunks without spares, 900 writes took 10 s and not 5.5.
  With two holders that offer nothing they took 114 s, and 404 s if the two also deny their chunks. With six spares and disks for 1,500, that was 97 s.

## What stays open

- [H6](bugs/liars-keep-a-leaver.md): two holders that give neither proof nor receipt, and take no chunk, keep a leaver, even if they fail their challenges. They look exactly like honest slow ones, so any rule that lets it go can break promise 2.
- [H25](bugs/leavers-wait-for-a-siblings-room.md): the leaver is right to wait, as no reader looks in the sibling. The cure is a merge for lack of room, which is a rule for entries. Liars could force such merges, and the section would split again at once.
- A copy cannot go while under five adults ahead of its node prove it. With two spares or fewer, three liars can bring that about for a while.

## The details, as of 0.4.0


| a leaver | from when |
|---|---|
| passes over one that is leaving, is full, has sent wrong bytes, refuses to list its chunks, claims the chunk and fails its challenges, or proves it at a generation that does not count | at once |
| passes over one that signs a receipt or takes the chunk, and sends no proof | three minutes after it began |
| looks beyond the spares | the same |
| sends a chunk to the next holders that lack it | after three minutes without progress, or one for an extra copy; at once for another section's chunk, or an extra copy that none of them has proved |


A node asks the holders whether they have its extra copies, and sends those that fewer than three have. If only three say so, it asks again after three to five minutes, and then sends the chunk to one that still lacks it. It does so for chunks of any section, and also while it is no member. If they would refuse one as revoked, it sends it with a voucher, and else gives it to any adult that misses it. For that, a member keeps the vouchers of two other holders for each copy in its journal.

## From the manual

A prover first checks all of its copy and its stamp, so each proof costs a read of the whole chunk. A prover of 0.4.0 or earlier checks only 16 KiB.
A split, a merge, a restart or a rest voids proofs. A leaver asks again for those that are over ten minutes old when it could go. Each time that this holds it up, the limit
grows fourfold, so that a large share is proved in the end. Another section gives no byte of a withdrawn chunk. So a node deletes such a stray only for room, and only once
all five holders have checked their copies and sent the stamp.
