# A killed takedown with a long list closed the gateways

**Found** while [the same was fixed for short lists](killed-withdraw-closes-gateways.md). With over 4,095 chunks on a list, a command that was killed while it delivered left nodes with the notice and a part of the list.

**Cause.** Such a list does not fit one message, and a node kept no piece before it had the notice that names it.

**Fix.** The command first *offers* its notices, each time with a piece. The node checks the signatures, and keeps the pieces aside in memory, but neither obeys the notices nor passes them on. Only when it lacks
no piece does the command give the notice, which the node then takes together with the pieces. That holds for every list of the root's and the steward's, so for revocations too.

An offer is a swap that both pulls and gives, which no program sent before. A node of 0.4.0 obeys it at once, so the window stays open at those for long lists, and closed for short ones.

**The fix made a new bug,** found by reading it again. A node keeps the pieces of one offer. So a thief of the steward's key could displace the root's with offers of its own, and the command then gave up on that node.
It now delivers all the same, with the notice first, as before. `a_thiefs_offers_keep_no_notice_of_the_roots_from_a_node` failed without that.

**Rejected.** A node could have obeyed an offer by itself once its lists are whole. But a command must be able to deliver a notice that names a list which it lacks, as the root's does after a theft.

**Tests.** `a_node_never_has_the_stewards_notice_without_its_long_list`, which fails without the offers, and `a_purge_that_was_only_offered_never_takes_effect_and_holds_up_no_other`. The first takes the place
of an expected failure that asked for a long list in one message, which cannot be.
On real processes, with 9,000 chunks withdrawn, 80 more withdrawals were each killed around the moment of their delivery, and none left a notice without its list. Before the fix, the same search found such a moment.
The new command also withdrew a short and a long record in a network of 0.4.0.

**Cost.** One more round trip, and the notices again with each piece. A node keeps the pieces of one abandoned offer until it restarts or has a later notice.
