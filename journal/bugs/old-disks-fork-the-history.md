# Elders with old disks forked the history

**L10. Partly fixed.** Elders that were restored from backups voted before they had caught up, so two publishers were each acknowledged for one version.

Snapshots, which a node cannot notice, are now met by [a wait after every start](../roll-call.md). Still open: more than a third of a section's elders restored in that way can fork it if over two thirds of its adults know of nothing later, as can two thirds of the elders restored from any backups if no member knows of their decision; and if restored, dead and lying elders together are over a third, liars can hide a vote or a decision from a restored elder, and one that has forgotten a later round's vote leaves its section waiting for the dead or for a re-founding; and a re-founded section waits for a dead elder if the others had been restored, were cleared to vote only after the last entry before the re-founding, and have restarted since their consents. Expected to fail: `snapshots_fork_nothing_although_over_two_thirds_of_the_adults_have_missed_the_entry`, `a_quorum_of_copies_forks_nothing_although_no_member_knows_what_they_decided`, `a_copy_that_its_section_cannot_do_without_contradicts_no_vote_that_only_a_liar_holds`, `liars_hide_no_decision_from_copies_although_its_only_witness_is_cut_off`, `a_section_goes_on_although_a_copy_that_it_needs_has_forgotten_a_later_round`, `so_it_does_if_they_have_restarted_since_their_consents`. A copy can also [be banned](#an-honest-copy-is-banned).

## How it showed

An outside check cut six elders of 19 off, decided an entry without them, and then started seven others beside them, from backups. Those 13 decided another entry in the same slot.
The founder alone did the same, from its folder as `steward init` had made it.

## The cause

A restarted elder asked for its own votes, and was content with any quorum's answers. That quorum could consist of elders that had forgotten with it, or of the founder alone.
An elder whose backup was from just before its handover did not even ask, as it took its "ready" to mean that it had seen its term begin.

## The fix

**Noticing** (`store/mark.rs`). The journal records the inode and the times of an empty file beside it, and that file's name counts the journal's votes and heads.
The journal's own inode would have missed the commonest restore, `cp -R backup/. node`, which writes over the files in place. A time of change would have raised an alarm at each `chown`.
The finding lasts through restarts.

**Waiting** (`node/copy_check.rs`). A node with a copy signs no vote and no confirmation until an entry is decided without it, every elder has answered, or its owner has run `node vouch`
([the second fix](#the-second-fix) has refined that). Two readings of that would have been unsound:

- An entry whose certificate lacks its signature may be an old one. So a quorum of the others must first confirm a generation in this run, and the entry must come after that.
- All elders may be copies, and answer each other. So if no quorum confirms, most of the other members must be at the same entry too, and a section's only elder waits for its owner.

A node without a seat is cleared by the confirmation alone. Otherwise false alarms would gather among the adults, and be seated together. Every new elder now asks for its votes.

A new key for each copy was rejected: a false alarm would then cost a seat, and a power cut among USB disks the quorum.

## The tests

`scenarios/old_disks.rs` has the fork, the founder, all elders at once, the false alarms and the three ways out. `a_journal_that_is_put_back_in_any_way…` restores real files in seven ways, and
`a_copy_of_the_founder_admits_nobody…` runs real processes.

## The second fix

The first left three cases that it need not have, and one of them was its own doing. The rule is now: **a copy votes in the open slot only if its section cannot do without it.**

- **A vote that only a liar holds.** A copy was cleared as soon as every elder had answered, so one liar could have it contradict itself, and be banned. If a quorum of the others confirms, it now asks them for an empty entry (`Message::Restored`)
  and waits for that. `a_copy_contradicts_no_vote_that_only_a_liar_holds` passes.
- **The stall.** With one elder dead and f restored, the copies waited for ever. The outside check's `movers` met that. But if more than f elders that are no copies confirm, one of them is in any quorum that could have decided. So the copy votes after a wait:
  45 s, doubled for each confirmation that a quorum lacks. With only f it never does (`no_wait_lets_f_elders_clear_a_copy`). `a_section_goes_on_after_one_elder_has_died…` passes, and so does `false_alarms_cost_no_quorum_for_good…`.
- **Two stalls behind that one.** A section without a quorum has a height running, so an elder that is restored then has forgotten a prevote, and abstained for good. It now casts that same prevote again. And its old prevote can
  make the others precommit, after which they confirm nothing. So more than f that have precommitted one value count as well. `copies_that_have_forgotten_a_prevote_cast_it_again` fails without either.
- **Most of a section at once.** Members that were copies themselves bore the elders out. Now most members must be originals at the same entry, or else every member must be there. `most_of_a_section_that_is_restored_together…` passes.
  The same is asked before a wait ends, so a decision that the members have heard of cannot be hidden (`liars_hide_no_decision_from_copies_if_the_members…`).
- **While it is needed, a copy only echoes.** That came of [the second attack](#the-second-attack).

**The wait has a price,** which the first fix did not have: see [below](#why-no-fix-is-possible). We pay it because the stall needed no liar, and random faults reached it. Its only way out was a re-founding, which drops a hidden decision just the same.

## What it cost

- The founder's folder needs `node vouch` once, after its move. So does its folder after any move or false alarm while it is the only elder.
- A false alarm, as on a disk whose inodes change with each mount, costs an elder a few seconds, and its section two empty entries. If the others are no quorum, it costs 5 s with every elder up, and otherwise from 90 s to 48 minutes, in which the section takes no writes.
- The section waits for the missing, or for owners to vouch, if it needs a copy's vote and half of its members without a seat are copies or gone, with at least one gone. So it does if an elder is gone and no more than f others are originals.
  The owners of real backups must not vouch, so for them that takes a re-founding.
- A new elder votes a round trip later, or up to 3 s if another is silent and not yet suspected.
- Each synced vote or head also renames a file, without a sync. The folder has one more file and the journal one more value. There is one new message, and one new record in the log of votes. A liar can use that message to have an empty entry decided every 1.2 s, as it could with a draft of its own.

## What is left

The four cases of the next section, and two more. **A copy that has forgotten a vote beyond the first prevote** abstains for that slot, as it may have lost a lock. If its section needs it, that waits for the dead or for a re-founding.
It takes a section that loses its quorum in the middle of a decision, and then has an elder restored. To let it vote [was tried, and forks](#a-fix-that-failed-forgotten-rounds). More than f of them [go on if every other elder votes](../roll-call.md#the-stall-of-the-forgetful).

**A copy did not take over another elder's lock.** By reading, if liars and copies are more than f, a few honest elders may have precommitted a value for which only liars hold the certificate. Those elders answer and do not confirm,
and a copy that its section needs then votes unlocked, which can fork that slot. That is the forgotten vote that only liars hold, as before the second fix, but here the copy has a sign of it. It takes a liar among those whom the copy echoes. To wait whenever an elder has precommitted would stall a section after a power cut with false alarms.
Those elders [now show the copy their polka](#the-polka).

A disk that keeps no numbers for its files, as FAT on Windows, cannot show a restore that keeps every time. Such a folder is bit for bit the old one, as after a snapshot. [A count outside it](copies-on-fat.md) now shows most such restores.

## Why no fix is possible

Each case is a pair of runs that look the same to the restored elders. The promises make them vote in the first, and voting does the harm in the second. They are for seven elders, so f is 2 and a quorum is 5.

**A file system that has itself gone back:** a snapshot of a machine, an image of a disk, or the original disk after its copy has run. In the first run, three elders were switched off at the time of the snapshot, two others were cut off from then on, and the last two and the other
members have died. Five honest elders reach each other, so they must go on. In the second, the three went on, decided an entry with the last two, and were rolled back, and those who know of the entry are cut off. The five have the same disks in both, bit for bit, and get the same messages. Their clocks are the same too.
To treat every restart as a restore would stop the second run, and the first with it: a section would not come back from a power cut in which one elder had died ([we tried it](#the-second-attack)). Such an elder still asks a quorum for its votes, catches up with any member that is further on, and counts among the f.
(This argument was wrong to demand the first run: [elders now wait for the adults](../roll-call.md).)
The same goes for a node whose owner vouches for a backup, and for a section of which every node is restored.

**A quorum of copies.** In the first run, five elders have false alarms, and one member without a seat has died. Every elder answers, so they must go on. In the second, the five had decided an entry by themselves, and told only that member, which is now cut off.
They are restored, and all disks and messages are the same. Nobody lies.
(An independent check found this argument wrong: no promise demands the first run, as no more than f elders are as they were. **A quorum of copies now waits for every member,** or for its owners' word, and
`a_quorum_of_copies_forks_nothing_although_only_a_silent_member_knows_what_they_decided` passes. That costs such a section its writes for as long as one member is away.
An entry that no member has heard of can still be decided anew. Only waiting for the owners would cover that, and then a section whose disks all give false alarms would not come back from a power cut.)

**A vote that only liars hold, where the section needs the copy.** In the first run, an elder has a false alarm, and two liars answer questions but cast no votes. It is one of only five honest elders, so it must vote. In the second it is a backup, which has forgotten a vote that reached only those two.
Its disk and its messages are the same. It may then vote otherwise, and be banned. A vote that only silent elders hold is the same case. While copies, liars and silent elders are at most f together, the others decide without it, and this does not arise.

**A decision that only liars and silent elders know of.** In the first run, one elder has died and two are restored. The other four confirm, and the copies must vote, or the quorum is lost for good. In the second, the copies had decided an entry with two of those four, which lie,
and with the silent one, which was cut off before the members heard of the entry. The copies get the same answers in both, for as long as the cut lasts. So a rule either stalls for good in the first run, or forks in the second, and can only choose how long the cut must last.
If k elders confirm, it takes k - f liars among them: among 19 with one too few, that is all six. If liars and copies are a quorum by themselves, no elder need be silent.

## The attack

A second developer found three more ways for an old disk to vote. Each test was seen to fail first.

- **The founder forked the history again.** It is the only elder until the first handover, and so needs nobody to go on. One member that had been switched off since the backup was "most of the members", and cleared it.
  Now only its owner can (`a_member_that_was_switched_off_does_not_clear_a_copy_of_the_founder`).
- **A backup from between `node key` and the first start** gave the node its key again, with a new journal that counted as an original. Such a journal now begins as a copy, and a node that really is new is cleared as it joins
  (`a_folder_that_is_put_back_from_before_its_first_start_is_a_copy`).
- **A backup that was written over a paused node** was not noticed: see [L15](paused-node-keeps-a-deleted-journal.md#the-attack).

Merges, seals, re-foundings and crashes around `node vouch` were only read, and nothing was found. A false alarm makes no elder abstain, as its log has all its votes.
On a file system without times of birth, a restore that keeps the times and gets the same inode again is not noticed.

**On Windows only the time of creation told files apart,** and backup tools restore that. The mark is now known by its number on NTFS and ReFS. `a_mark_that_is_put_back_with_all_its_times_is_another` failed under Wine before, and passes there now.
Wine also changes that time with each write, so that a journal passed for another file (`a_file_stays_the_same_when_it_is_written_and_renamed`). CI runs both on Linux only, where they always held. Neither has run on Windows itself.

Two tests with real files had never been seen to fail. `a_journal_that_is_put_back…` does if `Mark::find` takes any mark, and `a_copy_of_the_founder…` does with the program of 9196d54.

## The second attack

**The wait forked the history with no liar.** Three elders of seven precommit a value with its proposer, which is then cut off, and they are restored. The other three confirm, truthfully. One of those then
loses sight of the copies and reaches the proposer, whose votes make it precommit too: that is a certificate. Three minutes later the copies and the last two decide another entry. A confirmation says that nothing has been decided
so far, and promises nothing. `copies_fork_nothing_by_precommits_that_only_a_silent_elder_holds` failed with two certified entries.

Fresh confirmations would only have shortened the window. So a copy that is needed now **stays a copy until the slot is filled, and only echoes.** Its engine sees a proposal once more than f elders that are no copies have voted for it
in that round. If a quorum has precommitted a value, with old votes or new, at most f others are left, so no copy helps another value to a polka. It proposes nothing and confirms nothing, so no other copy takes it for an original.
It can still contradict a vote that only the silent hold, and be banned.

That costs one failed round for each copy whose turn it is to propose, in that one slot. A copy that restarts in it waits again, and if no more than f originals vote, so does the section.
The test, and the three in which a section needs its copies, also passed on six other seeds.

By reading, the transport answers "busy" in the caller's own tip, so a copy could take an overloaded node for one that is at its entry and no copy. It now ignores a refusal that comes before an elder's hold has run out. `a_copy_takes_no_overloaded_node_for_one_that_is_at_its_entry` fails without that.

**Every restart as a restore,** which would end the fork by snapshots, was tried again now that one dead elder no longer stalls the copies. Of the first 40 seeds of a sweep, which all pass otherwise, 13 then never calmed down, most with a dead member that nobody removed. We did not trace them one by one.
The wait needs more than f elders that have not restarted, and a power cut leaves none.

## The third attack

It broke the echo twice, with no liar. Each test failed before its fix.

**A copy echoed a round that one of its voters had left.** Three originals prevote a value in the first round, and two stay there. The third goes on to a second round, in which the copies precommit another value, and then they are restored.
If they hear nothing of the third but its confirmation, the two pass its old prevote on, which makes three. The copies decided the first value, and the third and a silent elder the second (`copies_echo_no_round_that_its_voters_have_left`).
A vote now counts only if its voter has sent it, in this run. An elder sends no prevote of a round that it has left, and a precommit only as a lock that it holds. So a copy needs a working link from more than f originals. (That was not enough: see [the fourth attack](#the-fourth-attack).)

**The copies waited for ever if only some originals had precommitted.** Those confirm nothing more in that slot, and the wait needed more than f that confirm, or more than f with one precommit. Two of each did not do,
and a false alarm in the middle of a slot was enough (`copies_go_on_although_only_some_of_the_others_have_precommitted`). What keeps a lock is the echo, and not the confirmation. So every elder now counts that is at the copy's entry and is no copy, and the rule about precommits is gone.

`copies_neither_fork_nor_stall_among_lost_votes_moving_partitions_and_restarts` restores f+1 of 7 or 10 elders at random, or gives them false alarms, with one elder cut off and, among 10, one mute. Before these fixes, 2 of 100 seeds stalled and none forked: the fork was found by reading. After them, those and 100 more pass.

## The fourth attack

A second developer tried to prove the echo safe, and three steps failed. None needs a liar. Each test failed before its fix.

- **A backup that holds a proposal forked the history.** The echo only kept proposals from the engine, and one in the backup's log was there already. The copies finished the first round with two elders that had stayed in it,
  though they had precommitted another value in the second (`copies_finish_no_round_that_their_backups_had_begun`, which ended with two certified entries). A copy now has a *floor*: it signs nil in place of a value in every round that it may have voted in before.
  That also covers the old prevote that an original sends in a polka when it proposes again, which the third attack had overlooked.
- **An elder that had confirmed counted as an original for good,** also after it was restored itself (`copies_echo_no_elder_that_has_since_become_a_copy`). A copy now keeps asking, and echoes an elder for 35 s after a question. A restored elder waits 45 s before it votes.
- **A copy was trusted one slot too soon.** If the originals have only answered "busy", the slot may have been filled before the restore, and the copy may have prevoted in the next.
  It now stays a copy there, unless more than f have confirmed (`copies_stay_copies_for_another_slot_unless_more_than_f_have_confirmed`).

The last two tests show the broken step, and no fork. **The cost:** a slot that needs its copies takes two more rounds, and in the third case the section waits a second time. A copy's nil votes contradict any forgotten vote for a value in those rounds,
so one that only a silent elder holds now gets it banned more surely. The log of votes has a new record, `Input::Floor`.

## The fifth attack

A third developer checked the argument below against the code and Malachite's rules. Its four steps held. The fourth attack's three tests each fail when their own rule is taken out.

**The other way out forked the history, with no liar.** Three elders of seven precommit with two more. Only one of the three gets all the precommits, and it tells one member, which is then cut off. The three are restored, and *every elder answers*.
The two hold only the copies' first prevotes, which a copy casts again. So the copies were trusted after 5 s, with no lock, and decided another entry with the last two elders
(`copies_that_every_elder_answers_keep_the_lock_of_those_that_have_precommitted` ended with two certified entries).

An answer now says whether it comes from a copy. If more than f do not, each of those elders must also have confirmed, which shows that no quorum had precommitted. Otherwise the copy echoes. With no more than f originals it is trusted as before: that is the
[quorum of copies](#why-no-fix-is-possible), which had no test.

**The floor believed messages from before the restore.** A note can be 5 s on its way, and name a round that its sender has since left. Now only those count that arrive after the wait. `a_copy_backs_no_value_until_two_rounds_after…` fails without that.
It also fails with a floor that is one round lower, or that believes a polka, which no test did. It shows the broken step, and no fork.

**The cost.** If false alarms strike more than f elders while an original has precommitted, the section waits 45 s and two rounds, where it waited 5 s. In 100 seeds of `false_alarms_in_the_middle_of_a_slot…`, with 4 to 19 elders, the entry came after at most 74 s, and none stalled.
If no more than f of those originals then vote, as the others lie or die, the section waits for them or for an owner's word. A copy's answer to `OwnVotes` ends in a `Message::Restored`.

**Random runs.** `copies_that_echo_certify_no_second_value…` restores up to four of seven voters, again and again, from any earlier moment, and hides their forgotten votes from them. It counts every precommit that was ever signed.
None of 8,000 seeds forked, and CI runs 50. With the echo taken out, 6 of 150 fork. With the floor taken out, none of 3,000 does, so only the directed tests and the argument stand behind that.

In the simulator, 60 new seeds of `copies_neither_fork_nor_stall…` passed. Another 204 runs restored up to 2f elders several times, in slots that lost most precommits, with delays, pauses, power cuts and partitions.
None forked, but nor did 38 without the echo and the floor, so that test was not kept. In 147 of the 204 the section ended with copies that abstain, which is [the open stall](#what-is-left).

**Not covered.** A copy that the old elders of a re-founded section clear, which has [since been fixed](#cleared-by-deposed-elders).
By reading, a copy whose process was paused handles one message with its old list of originals.

## The sixth attack

It read `CopyCheck::is_cleared` with `VoteRecovery`, ran nothing, and found no new fork and no new hang.

- "No more than f originals" does mean a quorum of copies, for any number of seats. An answer without the mark counts as an original's, which is the careful side.
- A liar that calls itself a copy can bring the originals down to f, and so skip the echo. That is the open case of liars who hide a decision.
- One that calls itself an original and never confirms keeps the node waiting. It could do so before, by not answering.
- An elder's answer is kept for the slot, also if it is restored afterwards. Those restored before it then wait for the echo. The last to be restored counts rightly, and once it is cleared it is an original for the others.

## Cleared by deposed elders

**How it showed.** The old elders of a re-founded section were only cut off. A new elder came back among them, with a backup from before the re-founding, and they cleared it. It then heard of the order,
and prevoted for a second value in a slot where it had voted. `copies_that_the_old_elders_of_a_re_founded_section_have_cleared_contradict_no_vote` shows it, with no liar.

**The cause.** Each way to be cleared shows how far the original got in one history. A re-founding starts another, of which the old elders know nothing.

**The fix.** The journal records the generation at which a copy was cleared. When that node moves past a re-founding of its address, it is a copy again, in the same write as the new head, and the new section must clear it.
It is spared if the order has its consent from a later slot than the original can have seen, as the order was then made after the restore. Without that, each re-founding would start with copies, as every key from `node key` has been one.
To remember having consented would not do: a consent names only its slot, so the original's is the same as the copy's.

**A sibling.** A node that was still a copy kept the old elders' confirmation, and took the re-founding for the entry that was decided without it. It now starts its check anew.

**The tests.** The one above, `a_re_founding_is_no_entry_that_was_decided_without_a_copy`, `former_copies_wait_in_a_re_founded_section_unless_its_order_is_younger_than_their_restore`,
and `a_journal_that_is_distrusted_is_a_copy_again…` with real files.

**The cost.** The journal has one more value. A former copy that the order does not seat, or that has seen no entry since it was cleared, pays for one more false alarm: see [above](#what-it-cost). If an order seats only such a node, its owner must vouch.
A node whose owner has vouched for it is taken at that word in every history.

**The attack.** A second developer found no contradicted vote. Forty runs cut the power while former copies took each of two orders, and while they were cleared again. No disk had the new head without the mark of a copy that it needed,
and every section went on (`former_copies_stay_copies_through_power_cuts…`).

**It did find a new stall.** Four nodes are cleared after their section's last entry, and an order seats them. One dies. The other three are copies again with no original among them, so they wait for it
(`a_re_founded_section_of_former_copies_goes_on_although_one_of_them_dies`, which goes on without the fix). The fix stays, as a contradicted vote is worse. An owner who knows that the folder is no backup can vouch for it.

**A random number in the consent** has since ended that stall. Nobody but its signer reads the slot that a consent names. So a node that was cleared in its present generation puts a number there,
in the place of the parent's hash, which it draws at each start. An order with that number was made after the restore. No format has changed, and 0.4.0 verifies such a consent. The test above now passes.
The number is not on disk, so a node that restarts between its consent and the order is a copy again, as before (`so_it_does_if_they_have_restarted_since_their_consents`, expected to fail). Gathering the consents anew avoids that.

## The polka

An elder that has precommitted on the latest polka now sends both to any elder that says that it is restored, at most every 3 s. A copy that echoes backs no other value while it holds such a pair from one of its originals.
A later polka lifts that, as it would a lock of its own. These are ordinary votes, so no message is new.

- **Why both.** A bare precommit would let one liar stall the section. A bare polka may be known to the copy alone, and then nobody would ever propose its value. An original that has precommitted does so in its turn.
- **What it closes.** Liars can no longer lead copies to a second value while an honest elder that holds the lock reaches them. If all such elders are silent, that is [the hidden decision](#why-no-fix-is-possible), as before.
- **The tests.** `a_copy_takes_over_the_lock_that_an_original_shows_it_with_its_polka` and `an_elder_shows_its_lock_to_one_that_is_restored…` each fail without their half. They drive one voter, and show the broken step and no fork.
- **The cost.** A polka of a later round may show a copy a forgotten vote, and it then abstains. A liar that shows a true polka and never proposes its value stalls a section that needs its copies.

## An honest copy is banned

**Open.** It takes no liar. A copy's forgotten prevote has reached only the proposer, which then falls silent. The section needs the copy, which prevotes nil in that round. The proposer returns with both votes,
and the copy is banned (`a_copy_that_its_section_needs_is_not_banned_for_a_vote_that_only_a_silent_elder_holds`, expected to fail). Nothing forks, and its owner needs a new invite.

| way out | verdict |
|---|---|
| Take no pair of votes as evidence if one is nil. By [step 1](#why-the-echo-is-safe), a copy contradicts itself in no other way unless liars help. | **Built and run,** as one condition in `Ballots::add`. The ban goes, and the scenarios in which liars are banned still pass. But a liar could then vote both for a value and nil in every round and keep its seat, where the promise is that elders who vote twice are banned. So it was taken out. |
| Spare only those who say that they are restored | By reasoning: any liar can say so. |
| Sign nothing below the floor | By reasoning: the others are no quorum, so they never get to the floor, and the section stalls. |
| Have the originals leap to the floor with the copy | By reasoning: a round could then begin without a quorum in the one before, which step 1 rests on. That would trade a ban for a possible fork. |

The first is a choice between two promises, and would be safe for the history, as nil votes make no polka and no certificate.

## A fix that failed: forgotten rounds

**The attempt.** A copy that is shown a forgotten vote beyond its first prevote was to echo, where it abstains. It cast again what it was shown, signed nothing in earlier rounds, and kept a lock that it was shown.
That ended the stall of `a_section_goes_on_although_a_copy_that_it_needs_has_forgotten_a_later_round`, and 1,500 random runs without a liar certified no second value.

**Why it was undone.** With one liar among four elders it forks, where abstaining only waits. A first round fails, and all see that. One honest elder and the members are then cut off, and the other three decide an entry.
One of those is restored, one lies, and the third is cut off in its turn. The honest elder shows the copy its precommit of the first round, and knows of no lock. It and the liar are f + 1 originals, so the copy echoes them, and a second entry is certified.
`liars_hide_no_decision_from_copies_that_are_shown_a_forgotten_round` ends in that fork with the attempt, and passes without it. Only liars count towards f, so the attempt had traded a stall for lost data.

Liars can do the same to a copy that is shown nothing, which is [still open](#why-no-fix-is-possible). But there the copy has no sign of danger. Another attempt must pass this test, in which the copy sees just what it would if the third elder had died and nobody lied.

## Why the echo is safe

This is an argument by hand, for any number of copies and no liar. Any f + 1 originals have a member in every quorum.

1. **No elder votes for values out of order.** A round begins only once a quorum has precommitted in the one before. The copy has heard f + 1 originals, since its restore, say which round they are in, in messages that arrived after its wait. So its forgotten votes
   are at most one round beyond the furthest of them, and its floor is the round after that. All its votes for values, old and new, are therefore in order, with one for each round and step. Nil votes make no polka and no certificate.
2. **So a round has at most one polka,** and a precommit for a value still rests on one. All that a copy can have lost is its lock.
3. **The lock holds without it.** Let a quorum precommit v in some round, and take the first later round with a polka for another value. The originals in that quorum are locked, and do not prevote it. At most f others are left,
   which is too few for a copy to echo. So the polka has at most the f elders outside the quorum, and a copy that is the round's proposer and proposes an old value again. That is no quorum.
4. **The next slot is clean.** If more than f have confirmed since the restore, this slot was open then, and the copy has forgotten nothing of the next. Otherwise it is a copy there too.

A restart in the slot replays the floor from the log, and the copy then waits and finds its floor anew. While liars and restored elders are at most f together, Tendermint's own proof holds whatever a copy does, with any number dead.
A liar gains nothing by "busy" that it would not by confirming. With more than f, liars can break steps 1 and 3, which is the open case above.

The argument takes an elder's word that it is an original. So it does not cover one that was restored and then trusted in the same slot, as its owner vouched or as every elder answered. It also needs 35 s on one clock to be less than 45 s on another.
