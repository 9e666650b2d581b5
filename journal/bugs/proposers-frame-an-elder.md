# Lying proposers can have an honest elder ranked last

**Open.** An elder counts as silent once it has cast no vote in three heights in a row that span 15 s. An elder that gets no proposal learns of the entry before its wait for one ends, and so casts none.
Liars whose turns follow each other can therefore unseat it. It stays a member, and nothing forks.

With six such liars among 19 elders, that happened at 4 of 10 seeds under the rules of protocol 5, and at 3 of 10 under those of 6. So it is older than [the collector](../collector.md), whose tests found it.
Expected to fail: `proposers_that_send_an_elder_no_proposal_do_not_cost_it_its_seat`.

[Asking the elder whether it was fit to vote](../patches/collected-votes.patch) closed it, but then an elder whose votes never come in time kept its seat.
Not tried: an elder that sees a quorum's prevotes and has no proposal prevotes for no value at once.
