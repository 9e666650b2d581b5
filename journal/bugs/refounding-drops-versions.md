# A re-founding dropped acknowledged versions

**L12. A number no longer gets a second meaning. Versions can still stay out.** Versions that cut-off elders had acknowledged stayed lost after a re-founding, although the nodes that had them came back.
Their numbers were then given again. [A later section](#numbers-are-never-given-again) has the fix for that, and [the last](#always-skip) its limits today.

Still open: if a name gets a new version after a re-founding and before the old nodes are back, the versions that only they knew of stay out of its history, and so do such versions whose grant has since been revoked, or that follow one whose record is on no node. Their links still work, and their numbers give an error. Expected to fail: `versions_come_back_although_their_name_has_moved_on`, `versions_come_back_although_their_grant_has_since_been_revoked`, `a_version_comes_back_although_the_record_before_it_is_on_no_node`, `a_record_that_was_never_decided_is_not_brought_back`.

**How it showed.** An outside review built it in the simulator, with no liar. Ten minutes after every node was back, the name was at version 1 and not 2. One of our own tests asserted that.

**Cause.** A node that yielded to a re-founding replaced its state, and nothing sent the later versions again.

**Fix.** Such a node stores the hash of the head that it abandons, in the same write as the new head. It reads the entries behind that hash from its own disk, which have each version with its stamp.
It then sends the elders the versions that their names lack, in order, until they are taken. A restart begins that again. The elders judge them as any others, so one whose grant has since been revoked stays out.

**Versions that are older than the entries.** The first fix looked only in the entries, which nodes keep for about four weeks. The node now also stores the newest version of each name that was further on in the state that it abandons.
If it lacks the version that a name needs next, it fetches the newest record from its holders, and follows the pointers back, in log n steps. It checks each by its hash and its stamp.

**What is left.** A name that has moved on: see [below](#why-no-fix-is-possible). A [revoked grant](#a-grant-that-has-since-been-revoked) keeps its versions out, and [a record that is on no node](#a-record-that-is-on-no-node) the later ones.
In all three cases [the old nodes say so](#nobody-was-told), and the publisher can publish the links again.

**Tests.** `versions_come_back_with_the_nodes_that_have_decided_them` and `versions_come_back_although_those_nodes_restart_after_they_have_yielded`. `a_name_comes_back_although_its_versions_are_older_than_the_entries_that_are_kept` failed until the second fix.

**Cost.** A node reads its archive once after a re-founding. Its journal has a new value, `abandoned`, with up to 110 KB of names. Each old node asks five holders for each record that it lacks, for 16 names at a time.

## The attack

In the simulator, versions came back to both halves of a section that had split first, and to a section that had been replaced whole and had no names.
But they did not if the first missing version was older than the entries that nodes keep, which is now fixed. Nothing was tried on real processes.

A node saw only to the names of its own section. So if that had split since, a half without any of the old nodes never got its versions back (`versions_come_back_to_a_half_that_has_none_of_the_old_nodes`, seen to fail).
A node now follows such a name by a lookup in each round, and sends its versions to the elders there. The argument below was read again, and holds.
That also held with 20 names, and with 12 versions of one, when the old nodes restarted while cut off from that half, and it changed its elders meanwhile.

## Why no fix is possible

This is about a name that gets a new version before the old nodes are back. Say that it was at version 1, that the old elders have acknowledged a version 2, and that a publisher now offers the new elders another version 2.

1. **The new elders must take it.** Take a run in which the old elders died without deciding anything, and one in which they are cut off. The staff, the new elders and that publisher get the same messages in both.
   In the first, a section that waits for the old nodes never takes a version again, and a re-founding exists to end that wait. A limited wait only changes how long the cut must last.
2. **Then no chain holds both.** Each record is signed by its publisher, with its number and the address of the one before. Both say "I am version 2, and follow version 1", and a chain has one such record. To put the old one in the new one's place loses an acknowledged version just the same.
3. **No node can make a third record.** The lost content could come back as version 3, but that takes a signature and a stamp by a grant for the name, which no node has. If elders could make versions, they could publish under any name.
   And it would put the older content in front of the newer, so that the newest version lost the files of the other 2. Which of them should win is for the publisher to say.

So it takes a publisher, or names whose history may branch. The second would keep the version within a purge's sight, but `NAME@2` would still have been acknowledged for two contents.

A third reader checked this argument, and it holds. It does not cover the two lesser losses, which follow.

## A grant that has since been revoked

**No fix is possible** that keeps a thief out. The old entry's certificate was the obvious evidence, together with the number of the notices in the state that decided it, which is from before the revocation.
Take two runs in which a section is re-founded while its old elders are cut off.

| | first | then |
|---|---|---|
| honest | The publisher has the old elders decide version 2. | The steward revokes the grant, and the new section adopts that. |
| stolen | The steward revokes the grant, the new section adopts that, and the command reports success. | The thief has the old elders decide version 2. |

No message crosses the cut, so neither side can know which came first. `a_thiefs_version_that_cut_off_elders_have_decided_looks_like_an_honest_one_and_stays_out` makes both runs, with no liar. It asserts that the
old section ends with the same entry and state in both, and so does the new. A quorum has certified that entry in both, under the same old notices. So a rule that reads these takes both versions or neither.

Signed clocks do not help. A re-founding is also how a captured section is taken back, and its deposed elders can certify a thief's version for ever, with any date. A list that the steward signs with the revocation
does not either: the steward sees the same in both runs. So it takes a person who knows the content to be good, and that is to publish its link again under a new grant.

## A record that is on no node

**A fix was tried, and let a thief in.** A re-founded section took any version that points straight at its name's head, with all the pointers that the next version must have, or any version of a name that it lacks.
That keeps every decided version within reach. A node sent such a version once it had sought the record before it for two minutes.

`a_version_comes_back_although_the_record_before_it_is_on_no_node` then passed. But a version says no more of the one before it than its address, so the elders cannot see who has signed that. They took a live grant's
version 2 on top of a revoked grant's version 1, which thereby became `NAME@1`. No collusion is needed: an honest publisher behind the cut builds on whatever the old elders have decided, and anyone may send that on.
The thief's record can be stored afterwards, as a small file. And any publisher could give the skipped numbers to records that nobody has signed.
We took the rule out. `a_live_version_does_not_bring_a_revoked_grants_into_a_re_founded_history` failed with it, and stays as a guard.

The same holds for every rule that lets readers follow a pointer to a record which no elder has seen, as the elders get the same whether that is honest and lost, or a thief's and withheld. The old state's
certificate does not change that, for the reason above. Two other ways were only reasoned.

| way | why not |
|---|---|
| Nodes keep every version for good, and not just for the four weeks of their entries. | It would pass the test, but only by making more copies, on the nodes that were members at the time. Once those have gone the bug is as it was, and any publisher could fill their journals without limit. |
| The state lists the numbers that a name has skipped, and readers refuse those. | This could be sound, and is **the fix that is left to try**. But a record that is gone looks like one whose holders are not back yet, so elders must be able to fill a gap later, or versions would be lost that come back today. It changes the state, and every reader of versions: `get`, `log`, gateways, `audit` and purges. |

## Nobody was told

A node said nothing of a version that stayed out for either of these reasons, nor of a lost one whose name had passed its number. A purge after a re-founding refuses until the steward
has given `--spare` for what is missing, but the steward could not learn what that was.

- A node now warns of each name that is not back after four minutes without progress, and goes on trying. It warns again after a restart.
- If a name is past the undone number, the node follows the present records back to that number, in log n fetches, and warns if another version is there.
- The warning names the record. If `bring-back` fails for that, it lists the link of each version that stays out and can be read, for `cp` and `purge --spare`.

**A purge still does not spare them by itself.** Their nodes may not be back when it runs, so only the steward's `--after-refounding` can stand for that. And a warning is only in the logs of those nodes.

**Tests.** `owners_hear_of_versions_that_stay_out_as_their_grant_is_revoked`, `owners_hear_of_a_version_that_stays_out_behind_a_record_that_is_on_no_node`,
`owners_hear_of_a_lost_version_whose_name_is_past_its_number_and_of_no_other`, and on real processes `bring_back_lists_the_links_of_versions_that_stay_out`.

**Cost.** A node that yields late asks five holders for each of log n records, for each name that has moved on. No format has changed.

## The attack on the warnings

**A second re-founding could go untold.** A node warns in its ninth round without progress, and did not count anew when it passed another re-founding. So one whose warning was spent said nothing of the next name that stayed out.
It now counts anew (`owners_hear_of_versions_that_stay_out_after_a_second_re_founding_too`, seen to fail). That test also shows that the warning does not come again in an hour.
A second reader also saw it fail without the fix, and found no fault: the count begins anew only at a start or a re-founding, so the warning cannot be put off for good.

No false warning came for versions that return (`owners_hear_nothing_of_versions_that_come_back`), nor from a node that had only slept while 40 names moved on (`an_owner_whose_node_has_only_slept_through_a_re_founding_hears_of_no_version`).
By reading, a node that cannot fetch a record for four minutes warns of a version that may be in the history after all. The warning says only that it has not been seen, and `bring-back` lists no link that the history has.

**The argument about a revoked grant holds,** for a second reader. The twin runs show only that entries and states cannot tell the two versions apart. That clocks cannot either rests on the deposed elders being possible liars, which is reasoned and not run.
It does not cover a record that is on no node, for which a fix is left to try.

## Numbers are never given again

**The problem.** All of the above is about getting versions back. The wrong answer is another matter: a reader has cited `maps@2`, a cache keeps it for ever, and after a re-founding the same URL gave other bytes with a 200.
With no state left, that befell every number of every name. The aim here is less than a return: the same bytes, or an error.

**The fix that was left to try does not reach that.** To list a name's gaps helps only with a record that is on no node, where the old nodes are back and say which numbers are missing. A number is given twice while they are away,
and then nobody knows that there is a gap. It also needs a new field in the state, which takes two releases. What we kept of it is that numbers may be skipped. The skip has to come before anyone knows of a loss, and be wider than any loss can be.

| option | verdict |
|---|---|
| A hash in the citation, as in `maps@2-9f3c`. | Citations and caches that exist have none, and `/c/NAME@VERSION` is an interface. |
| Refuse every number that was first decided after a re-founding, unless it has such a suffix. | The chain stays dense, but plain numbers end for good, and a record does not say where it was decided. |
| Freeze names until the staff say that the old elders have decided nothing. | They cannot know. Dead elders may have acknowledged a version too. |
| Skip one number if the absent elders are no quorum, as they can be one entry ahead at most. | One liar makes that false. And it needs a second rule for the other case. See [the attack](#the-attack-on-the-skip) for when no number is skipped. |
| Skip a million. | A gateway that publishes every 30 s gets there in 347 days, and nothing bounds a later, faster release. |
| Skip to n thousand million, like generations. | That has 13 bits set, and a record has a pointer for each set bit of its number. By arithmetic it would soon pass its 1,024 bytes. |
| The order raises each head's number. | No new rule at all, and old elders would enforce it. But no version could come back, and a name without a head has nowhere to keep it. |
| Every name under a re-founded prefix skips. | The least code, but each name that is made years later would start at 1,073,741,825. So would registers, which nobody cites. |
| **The order marks each name that was ever granted. Those go on from n × 2^30 + 1.** | Chosen. |

**The rule** is in `history/numbering.rs`. An entry moves a name by one version at most, and elders cannot count a thousand million entries, so the numbers of two re-foundings never meet.
The order takes the names from the stopped states and from the steward's ledger. A state has no field for a mark, so the name's address goes among the banned, which follow splits, merges and later orders already.
No encoding has changed. An order of 0.3.0 marks nothing, and means what it did. A version that skips has the usual count of pointers, and all lead to the version before it.

**The attack on the plan** found four things.

- **A record does not show whether it is undone or new.** A `put` of 0.3.0, or one that began before the re-founding, signs a new version 2 that is as valid as the old one. To refuse all closed numbers would end the return of versions, which we promise.
  So both stay valid entries, and the request differs: elders refuse a closed number in `Publish`, and take it in `BringBack`.
- **A name whose every version is undone is in no state.** That is why the ledger is read.
- **Five places counted from 1 to the newest number:** `log`, `diff`, `bring-back`, a gateway's deny lines and a purge's search. They would have run for a thousand million rounds. They now follow pointers.
- **A returning node could fetch one record for ever,** if its undone version skips from a version that is no longer the newest. It now reports that one as lost.

**What it does not cover.** A number can still get a second meaning in these cases.

- Somebody runs `bring-back` for a record that was signed and never decided, such as the loser of a race, before the name has skipped (`a_record_that_was_never_decided_is_not_brought_back`). A lying elder can propose such a record too.
  Only the old certificate would tell the two apart, and that is on the nodes that are away.
- The name is in neither the stopped states nor the ledger when the order is signed, and is published to both the deposed elders and the new ones.
- The section is still under the rules of protocol 4. That takes a node of 0.3.0 among those that the order seats. An order starts on the newest rules that all of its nodes know,
  or a waiting publisher could get in before the new elders had moved on. We blamed two failed scenarios on that window, wrongly: their publisher had asked a node that lagged, and was rightly refused.
- A state of over 376 KB sheds bans, and marks with them.

**The cost.** Ugly numbers after a re-founding that may have undone something, and 32 bytes of state for each name. A name that was granted and had no version yet starts at 1,073,741,825. Each `put --into` makes one more lookup.
By reading, programs of 0.3.0 give errors for a marked name: `put` until a newer one has made the skip, and readers for the versions before the skip. Their nodes bring no versions back until they are upgraded.
No rule could be deleted: `node/undone.rs` stays, as versions must still come back by themselves.

**Tests.** `a_re_founding_gives_no_number_a_second_time` and `a_version_that_has_skipped_numbers_comes_back_after_a_second_re_founding` in the simulator, and `a_cited_version_never_leads_to_other_bytes_after_a_re_founding` on real processes.
The rule, the purge and the gateway have one each, with "skip" in their names.

**The checker's judge wants the numbers 1 to n,** and the lab's load counts through them. So `lab run --refound` cannot be given a `--name-rate` until both have learnt of skips. No run of `testing/check` has both.

## The attack on the skip

**A version that waited at an elder took a closed number.** Elders refuse a closed number when the request comes. But an old elder that kept its seat also kept the versions that it had taken during the stop, and proposed them after the order.
So `maps@2` got a second meaning with no liar, and it took only a `put` during the outage. An elder now drops those (`a_version_that_waits_at_an_elder_does_not_take_a_number_that_the_order_closes`, seen to fail).

**The skip came where nothing can have been lost.** In the commonest re-founding a few more than f elders are dead, and the rest are there. Users got numbers over a thousand million, programs of 0.3.0 broke, and D41 of `testing/promises` failed.
An elder's confirmation says that it is at the stopped generation and has precommitted nothing after it. With c of them, a later entry needs q − (n − c) liars among the c. Figures are for n = 19 and q = 13.

| design | 9 of 19 absent | liars that can hide a version | verdict |
|---|---|---|---|
| Always skip. | skips | none can | The first design (commit "names: give no version's number again after a re-founding"). Safest, and every re-founding pays. |
| Skip unless the absent are short of a quorum, by pings. | dense | 0: the dead may have seen one last entry decided | Wrong with no liar. |
| Skip unless over n − q confirm: 7. | dense | 1, if 12 are absent | Too thin. |
| **Skip unless half confirm: 10.** | dense | 4, and one more for each further confirmation | Chosen: the highest bar that the common case passes. |
| Skip unless over n − q + f confirm: 13. | skips | over f | That is a quorum, and such a section is not re-founded. It is the first design again. |
| Always close, and let new elders take a closed number once half of the old ones say that they had precommitted nothing when they yielded. | dense | 4 | It has no window, and would serve the offline steps. It needs a new statement, and a place in the state for it. Not built. |

**No dense design is safe against f liars.** In one run nine elders are dead. In the other they are cut off, and four liars have decided a version with them, and confirm all the same. The staff get the same messages in both.
So this is a trade, and "always skip" is stronger on that one point. Expected to fail: `liars_who_confirm_cannot_hide_a_version_that_they_have_decided_with_the_absent`, which is arithmetic and no run.

**A confirmation binds nobody.** If the absent return after it, the same elders vote again. So the offline steps always skip: a second check at delivery could only refuse the file, and two orders with one number would be a fork.
The single command asks twice, before it signs and just before it delivers, and an order that fails the second check never leaves the process. What remains is the time until the old elders hear of the order: a round trip, or longer if they are cut off just then.
The absent must return within it, and a version be decided. Nodes that yield then bring that version back, or warn that its name has moved on. This was reasoned, and not run.

The order also skips under `--force`, if a part of the prefix has no state or is sealed (its names go on under other elders), and if the steward has signed an order that the stopped state has not passed, which may be at work unseen.
That last test is crude: an earlier order for any other section trips it. A mark is never removed, so a name that was once closed skips at each later order.

**What held.** By reading, only joins, evidence of double votes, a node's own standing and the choice of candidates look among the banned, each for a node's address, and nothing shows or counts them. Shedding drops marks, as stated above.
`audit`, `diff` and `restore` cross a skip on real processes (`a_re_founding_skips_numbers_only_if_a_version_may_be_unknown`). The scenario `cited` of `testing/promises` has two sets of elders publish to two names at once.
Gateways gave 404 for an undone version once they had heard of the order. A gateway's cache, a purge and a deny line across a skip were only read, and have unit tests.

**Programs of 0.3.0,** run against names that had skipped, gave no wrong bytes. `get` and a gateway serve the newest version and those since the skip, and `put` goes on from them. Earlier numbers give errors that mislead ("no well-formed manifest", "taken down", 400 or 503), though a command first says that it is too old.
`log` stops at the skip, and `audit` fails.

## Always skip

**Who found it.** A review of this file: the trade above chose dense numbers over right bytes, under the defaults.

**Fix.** Every order closes the numbers of every name that it knows of. `steward refound` no longer asks whether the section has stood still, and that module is gone. So liars who confirm, and elders who return at the delivery, give no number a second meaning.

The state lists the skipped numbers without a new field: its re-foundings and a name's mark say that all up to n × 2³⁰ are closed. Elders and `audit` take a gap only if it ends there, and if the version points at the one before it.

**Tests.** `every_re_founding_skips_numbers`, which had asserted the dense number under another name. The judge of `testing/promises` wanted the numbers 1 to n for D41. It now accepts a gap only if it ends at the first number of a re-founding that a state has shown,
and no more gaps than the scenario has ordered. It compares a version after a gap with the one before the gap.

**Cost.** Numbers over a thousand million after every re-founding. Programs of 0.3.0 cannot open the earlier versions of such a name, nor be the first to publish to it, which breaks E84 for them: upgrade gateways and publishers first.

**What stayed open in 0.5.0.** [Protocol 6](../protocol-6.md) has closed the first two, and the last, as an order now seats only upgraded nodes.

| a number gets a second meaning if | attempt | expected to fail |
|---|---|---|
| the name is in no stopped state and not in the ledger, as when it is granted later, and both sets of elders take a version. | A rule that every name without a version skips. It needs [protocol 6](../protocol-6.md), and each new name there would begin above a thousand million. | `a_name_that_the_order_has_not_heard_of_skips_too` |
| a state of over 376 KB sheds its marks. | The same patch. | `a_state_that_sheds_bans_keeps_its_closed_numbers` |
| someone, or a lying elder, brings back a record that was never decided. | None is possible beside D63, that anyone can bring a version back. Let two records race behind the cut, and the old nodes be lost. Whichever has won, the new elders get the same messages. | `a_record_that_was_never_decided_is_not_brought_back` |
| the order seats a node of 0.3.0 in a section under its rules. | None. That node cannot judge a skip. | |

A list of gaps for [a record that is on no node](#a-record-that-is-on-no-node) was not built. Readers of 0.4.0 would ignore it, and follow the pointer to a thief's record. So it takes two releases.
