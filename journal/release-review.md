# An attack on the last changes before 0.3.0

The protocol changed in some twenty places on the last day, so someone who had written none of them tried to break each.
That found no lost chunk, wrong byte or fork, but one way to pile up a node's calls, which is fixed, and one gap in takedowns, which is not.
Most of it was by reading, so it shows less than a run would.

It covers 05ba736 to feaf36e. The verdicts on changed tests are in [changed-tests.md](changed-tests.md#the-review-before-030).

## Found

| | shown by | |
|---|---|---|
| A member that says it is full, names itself as a liar and answers no sample had 720 calls open on a neighbour after 9 s. | `a_full_member_that_keeps_naming_itself` | Fixed: at most eight extra samples are open. |
| Looks at a full member take no turn, so a liar can have an honest one sampled as fast as it answers. | reading | Left. The liar could read as much itself, and with turns, full neighbours would delay the looks that repair needs. |
| A purged record is served by a node that gets a later list of withdrawals before the purge's list. | `a_purged_chunk_is_not_refused_between` | Left: see below. |
| A node that has missed one list of withdrawals serves what it added, while the next is nowhere. | reading | Left. It is the known gap of a node that joins then. |
| Without spares nobody is forced to shrink, and a trim does not count on the full. So a lowered capacity may not be reached. | reading, and since by [a test](bugs/full-section-deadlock.md) | Left. The default has spares. |

**The purge.** The steward's next list leaves out what has been purged. A node asks for the purge's list first, so the gap needs a node that has missed the purge, and then
an empty list, a lying source or a purge's list that is nowhere. It ends when that list comes. To hold withdrawals back until then would let one lost list stop all takedowns.
To keep purged chunks on both lists would close it, at the cost of the shorter list's room.

## Run, and nothing found

A throwaway scenario mixed what the changes to custody touch: 14 to 25 nodes on nearly full disks, and 30 random steps of lowered and raised capacities, leavers, joiners,
power cuts, lost quorums, lost proofs and replayed requests, under writes. It ran on 72 seeds, before a0e9acb, with all of the simulator's checkers.

No read failed, no leaver left a chunk with under four copies, every chunk ended with five, and every leaver went. Five calm minutes had at most one entry.
In 8 seeds one to three nodes stayed above their capacity. All of those had room for under 6.3 copies of each chunk, of the seven that are planned. That is a [known limit](radius.md#limits).

## Read, and nothing found

- **The invite shown with a hand-over** is bound to the sender's key. Its generation is in the future, so nobody can have the node admitted with it.
- **The last whole lists** are unsigned, but are never taken from a peer, and an entry that carries any is invalid.
- **A leaver that opens again** may still be let go on its earlier request. It then owes chunks, so it joins again and does not stop.
  Its kept proofs are from distinct adults, and a prover that leaves later cannot count on it.
- **The new order** is total and a function of the signed state, so deletions still have no cycle. A trim may count on an adult that leaves in the same entry, as it could on one that leaves in the next.
- **Slower probes** are bounded by the old limit of local health. **Early votes** can be spoilt only by the elder who asks for them.
- **A stranger's excess** still counts against the month. **A publisher's memory** of saved chunks lasts for one pass.
- **The gateway's saved deny list** is replaced atomically. If it is damaged, the gateway starts as it did without one, and logs that.

## Seen up to 0.4.0, and not mended

- **A member can have a full neighbour sampled without a limit,** by reading: each message that names it costs about ten calls, though only nine samples are open at once ([review](release-review.md)).
- **A member can add 160 entries by shrinking step by step,** and again after each admission: by reading, 7,680 a day. It delays no removal or handover.
  By growing and shrinking in turn it can add 480 a day, after about 1,000 at first ([journal](bugs/full-section-deadlock.md#the-mornings)).
