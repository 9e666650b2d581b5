# When a node may leave

A node that asks to leave stays a member until four who stay have proved that they have each of its chunks. If too few stay, its section
merges first. The price is that it never goes while the others have no room.

**Overtaken.** Heirs and vacancies were removed after 0.2.0. The rule as it is now is in [docs/custody.md](../docs/custody.md), and [its last change](bugs/leavers-in-a-cycle.md) made it one for all copies.

**The problem.** A leaver waited until four neighbours that stay *claimed* each chunk in its share, or as many as there were,
and for ten minutes at most. When a whole side left, there were none, so nobody waited. The same held for a leaver whose
neighbours were silent, and one that was removed meanwhile simply stopped. Sweep seeds 1310232 and 1472609 ended with chunks
on no holder. Demanding four copies is not enough by itself: a section merged only once its members had gone, so they would
have waited for ever.

Only the last of these was built. The rest is reasoning.

| option | |
|---|---|
| Give the membership up at once, and hand over afterwards. | It needs no news of who stays, and covers removed leavers. But readers cannot find the chunks meanwhile, and the new holders could deny them. |
| Record in the state who is leaving. | Merges and splits would be pure functions of it. It costs an entry for each leave, and another when a restart makes the node stay. |
| **Stay a member until four who stay have proved each chunk, and tell the elders meanwhile.** | Chosen: `custody/repair/leave.rs` and `elder/leavers.rs`. They pledge to merge when too few stay, with evidence that merges had already. |

Three things followed from it.

- **A leaver gives members no proofs.** That orders leavers without a message: the later cannot count on the earlier. It also
  stops a displaced copy from being deleted on the word of five holders that are about to go.
- **The merged section must not split again**, although its leavers still make up the numbers. Elders hold back their finding
  for a split while too few stay in a half, and for 20 s after a merge, in which the other side's leavers speak up.
- **Under steady writes a leaver would never catch up.** So it refuses writes once the chunks that it began with are safe. Refusing
  from the start would let two leavers block writes for as long as their handover takes.

**The price.** Four proofs of a kilobyte for each chunk: about two minutes for 17 GB on a home link (estimated, not measured).
If the others have no room, the node never goes. Its owner can still stop it, which counts as a failure like any other.

The first three tests in `scenarios/leaving.rs` failed before. Later, any four that stay turned out not to be enough: they must be
the next holders. See "Full keepers" in [not-found.md](not-found.md). Nor was that enough: see "Leavers are vacancies" there.

## Held up

- **Two full holders kept a leaver for good** in a section with no adult to spare, where "full" is no fault. Spares now stand in for the full, and a leaver no longer complains of them.
  We first let it pass over any number. But when 14 full adults then restarted with room, no reader looked beyond them (`its_keepers_leave_while_the_next_are_full`).
- **A closed leaver that was held up stayed a holder that took no chunk,** which misses promise 5. It opens again if it still owes chunks after 50 s.
  To let it fetch while closed would be shorter, but another leaver could then count on a copy that it never hands over.
- **A prover that went first voided all four proofs** of each chunk, and so did an attempt that got only three. Only the missing ones are asked for now.
  Sixteen neighbours of 30 nodes with 300 chunks, asking two seconds apart with 5% of all messages lost, took 170 to 245 s after the last without this, and 117 to 174 with it (five seeds).
  With no loss they take 1 s, so what is left is timeouts. The real transport resends a lost packet, and we added no rule for those.

Tests: `two_full_holders_do_not_keep`, `a_leaver_that_is_held_up`, `a_leaver_needs_only_one_more_proof`.

## Seen up to 0.4.0, and not mended

A leaver in a small section can wait for minutes for holders that have lately sent wrong bytes (`sim forgery`, seed 702050125 at 850ed2c).

The wait for lost messages has the expected failure `leavers_go_within_a_minute_although_one_message_in_twenty_is_lost`. No fix has been tried for either.
