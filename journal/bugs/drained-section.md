# Leavers drained a section to four adults

**L8. Fixed.** While a section could not merge, leavers were let go until it had four adults, four copies of each chunk, and no writes.

**How it showed.** On real processes, ten of 14 adults left while the sibling had no quorum. All were told that they could delete their folders.

**Cause.** Four proofs need only four who stay. The elders asked for a merge, but nothing waited for it, and any request to leave made a valid entry.

**Fix.** An entry that lets an adult go is invalid unless five adults remain. That is a rule of the history, so no race between leavers and no old request gets round it. A leaver that
its section cannot spare stays open, goes on as a holder, and says that it waits for more nodes or a merge.

The rule goes by the signed state, and not by who says that it is leaving, or one liar could keep a small section's leavers for ever. A root section that has under five adults already
may still shrink, so that a volunteer can back out of a network that has not started. Any chunks still need their four proofs.

**Tests.** `leavers_drain_a_section`, `of_two_leavers_among_six_adults_one_waits_and_takes_writes_until_another_joins`, `no_batch_lets_an_adult_go_unless_five_remain_or_the_network_is_smaller_already`,
and on real processes `a_leaver_says_that_it_waits_for_more_nodes_and_goes_once_one_has_joined`.

**Cost.** A new rule for entries, so an older history that drained a section no longer verifies. The last leavers wait for as long as there is no merge and nobody joins.
A section of five still has only four elders.

## The attack

By reading: a leave in one batch with removals, demotions or other leaves, and a request that is decided late. The floor is checked on the state after the whole batch, so none gets round it.
It counts adults that are dead and not yet removed, so a section can still fall to four by their removal. In a root section of under five, only a node without chunks can go.
