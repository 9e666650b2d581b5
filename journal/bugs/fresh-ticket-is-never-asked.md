# A node that had slept never asked its fresh ticket

**H23. Fixed,** by [one timer](#one-timer). A removed node that came back together with others never got in, even with a fresh ticket.

**How it showed.** Once `sim exodus` [gave no stable contact to all](judges-excuse-too-much.md), seeds 276001 and 276010 broke promise 5. Over a dozen nodes came back together, and stayed outside with the only copies of a chunk.

**Cause.** They told each other the last entry that any of them had, by which most had been removed. Those asked elders that had long gone to admit them, and looked their section up every ten seconds. But a lookup asks
the known members first, and was content with the first fellow sleeper's answer. Only a member that is cut off demanded something newer.

**Fix.** An applicant that no quorum of elders has answered five times in a row demands a later generation too, and begins each lookup at one of its ticket's peers.

**Test.** `a_fresh_ticket_gets_a_sleeper_in_although_others_that_have_slept_answer_it`, which fails without the fix. The fix alone mends seed 276001. In the other, the run had given only the first of the lost nodes a ticket,
and the rest rightly forgot that node. It now helps all that are lost.

**Cost.** While no quorum answers, each of an applicant's lookups asks about three nodes that answer, where it asked one. No format has changed.

## The attack

It was broken twice. Both are mended, and both tests fail without their fixes.

- **One elder's answer was enough** to keep the applicant from its ticket, and from the stable contacts too if it took the request. An elder that had slept with it did so for good, and a liar could.
  It now takes a quorum's answers (`a_fresh_ticket_gets_a_sleeper_in_although_an_elder_that_has_slept_answers_it`).
- **A sleeper that had not heard of its removal** was no applicant. If all whom it probed had slept with it, nothing seemed amiss, and it never looked anything up. To ask the ticket only when a member is overdue did not help.
  Now a member asks its ticket for news 30 s after a restart, and after twice the pause each time. It does not if the ticket names only members
  (`a_fresh_ticket_gets_a_sleeper_in_that_has_not_heard_of_its_removal`).

A second attack broke the second of those. The questions ended at the first entry after the first question. If that question was lost, and the entry was only the last that a later sleeper had,
the node stayed outside for good (`a_sleeper_goes_on_asking_its_ticket_although_a_later_sleeper_brings_an_entry`, which failed). Now no entry ends them. The count of a quorum's answers held, by reading.

That costs eleven lookups of about three nodes in the day after each restart, and twenty in the first year.

A third attack read the change and `Resolver::refresh`, ran nothing, and broke nothing. No entry or answer ends the questions, so a liar in the ticket costs only the question that it gets, and what it answers must be proved.
But the pause had no upper limit, so a sleeper that was cut off for a day after its restart could wait as long again. One that was cut off for 1,000 s got in 893 s later.

## A sleeper that is long cut off

A plain limit on the pause would have nearly every node that has ever restarted dial its old ticket that often, for good. What such a node has, and a sleeper lacks, is elders that answer.

**Fix.** The pause stays at a minute until the node has heard a quorum of its elders at its own tip, and doubles only then. With each question it pings three that it has not heard.
Fewer than a quorum would not do, as they may have slept with it.

**Tests.** `a_sleeper_that_was_long_cut_off_asks_its_ticket_within_three_minutes` was the expected failure. `a_node_that_restarts_in_a_live_section_soon_asks_its_old_ticket_seldom` guards the cost.

**Cost.** After a restart, a node whose ticket names an outsider pings about 15 of 19 elders, and makes about four more lookups. While its section has no quorum it makes one a minute. No format has changed.

## The fourth attack

**A quorum of old elders can still reassure a sleeper,** in two ways. In both expected failures it is cut off for 1,000 s, and gets in about 890 s later, as before the fix.

- They have voted for a handover, were stopped before they learned that it was decided, and do not decide it again in the sleeper's first minute. That kept 21 of 24 sleepers out for too long.
- The root has re-founded the section while they slept. This needs no unlucky moment.

No fix was tried. To want a new quorum after each handover would end the first. In the second the old elders go on deciding, so nothing within their section shows that it is deposed.
That leaves a plain limit on the pause, at the cost named above, or one that holds only until a newly given ticket has answered, which the node's disk would have to remember.

**The traffic is bounded.** In a section without a quorum, a node that watches a dead one made about 3,430 requests for its own section's map in an hour before its restart, and about 3,630 after it. In the second hour with the quorum back it made four
(`a_node_that_restarts_without_a_quorum_asks_once_a_minute_until_that_is_back`). That count does not show the pace of the questions, which `a_node_that_hears_no_quorum_doubts_its_start_once_a_minute` does. A sealed section was only read: its elders answer a ping at their tip, which ends the quick questions.

**Beside [a new party's wait](retired-founder.md#a-new-party-that-hears-of-no-checkpoint)** for its ticket's nodes, nothing changes, by reading. A node waits so only while its journal has no head, and doubts its start only if that has one.

## One timer

By then a node had three schedules: one for the stable contacts, the doubts after a restart with their count of elders, and an applicant's own use of its ticket. The count of elders asked the wrong party.
Nothing inside a deposed section shows that it is deposed, so only an outsider's answer can end the hurry.

**The rule.** A node asks the stable contacts and one of its ticket's nodes together. The pause is the shortest of these:

| while | pause |
|---|---|
| always | a day |
| after a restart as a member | the time since that restart, and 30 s at least |
| it is cut off, unheard, or a lookup finds nobody | 5 s, doubling to 10 minutes |
| it was started with `--ticket`, and neither that ticket nor a contact has answered | a minute |

The doubts, the count of elders, their pings and the applicant's rule are deleted. Both expected failures pass, and so do the two tests that guard the cost, with their old limits.

**Not chosen:** the minute's pause for every restart until an outsider answers. In a network without a contact, nearly every node would dial its dead ticket each minute for good.
**The price:** a node that is given a ticket, and restarted without it before anyone has answered, doubles its pause again. The contacts get twelve more questions in the day after each restart.

**H12 and H26 are limits.** A party that knows no live address at all cannot be helped by any rule. H26 needs a network without a contact too, or liars among most of the nodes that the contact names:
`a_stable_contact_lets_a_client_with_a_month_old_map_past_a_liar_in_its_ticket`.

## Lookups in a section that is stuck

The 3,430 requests an hour above were no small cost. Each answer is a whole state with its contacts, 17 KB among 60 members. In a simulated drop on uplinks of 10 KB/s they took 12 to 15% of each source's link, ahead of repair.
The pause between them now doubles from 3 s to a minute, until the next entry. A member that answers again still shows its tip at once, so only a node whose neighbours have all gone for good waits for that minute.

**A review** found that the questions after a restart counted as those of a lost node. A node that was cut off 16 minutes after its restart waited 320 s for its first question, and not 5 s. They no longer count.
