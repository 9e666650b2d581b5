# On slow links `audit` failed a sound history, and passed a broken one

**P37. Partly fixed.** An audit said that no member gives an entry, although six elders had it and were running. Worse, it took such silence about an old entry for a sign
that nodes had dropped it, and passed. This file said "fixed" after the first attempt, [which was not true](#the-first-fix-was-not-enough-and-its-test-was-eased).
Those wrong verdicts are fixed, at [the third attempt](#the-third-fix) and after [the attacks on it](#the-third-attack).

Still open: a liar that alone has kept old entries can hold `audit` up for hours, by giving them one at a time. Expected to fail: `a_member_that_alone_has_kept_old_entries_does_not_set_the_pace`.
Also open, and a wrong verdict: [an open gap can be forgotten unread](#the-seventh-attack). Expected to fail: `an_open_gap_that_a_walk_has_passed_is_read_although_all_members_then_lack_a_later_entry`.

**How it showed.** In the outside check's `slow-wild` (seed 1002, at 2eb75a7), during a wave of leavers. Only elders on uplinks of 60 KB/s had the entry, and those links were full. The next audit, 25 s later, passed.

**The cause.** The audit always asked for the longest page, 128 KiB, and gave each member 15 s. A page goes last on a member's link, so a member with under 9 KB/s to spare could never give one, however often it was asked.
The record of that run does not show the requests, so it is an inference that this was its cause. A member that can spare nothing at all looks the same, and for that the audit's "audit again" is the right answer.

**The first fix** (`audit/fetch.rs`). Each round in vain leaves a quarter of the size, down to one entry, and the walk keeps the size that got through. A round is in vain only if no member at all has given the page, so a liar cannot shrink it.
Entries so old that nodes may have dropped them were still asked for once, and a miss there was reported as a gap.

**The test.** `members_that_are_too_slow_for_a_whole_page_still_give_the_history`.

**What it cost.** After a round in vain, the rest of that section's history comes in smaller pages.

**The attack.** Another developer found no wrong verdict, but the cost can be large, as the size never grows again. With 1,003 entries and 0.2 s for each request, an audit took 2 s.
If no member answered for the first 3 s it took 21 s, and after 7 s it took 210 s, at one entry a page. A liar can cause that only while it alone has an entry. Members with 300 B/s to spare still failed the audit, after 42 minutes.

## The first fix was not enough, and its test was eased

**How it showed.** The test at first counted all but the last 16 entries as old, and failed at 1,000 B/s with the fix. Its author changed it to the default retention, under which none of its entries is old, and it passed.
That is against the rule for fault tests. A later review found that the draft was right. With the default retention, 2,540 entries and one invalid among the old, an audit at 1,000 B/s said `INCOMPLETE`, said that nodes had
dropped the entries, and exited with 0. Before the first fix it had refused. A link that slowed down midway did the same with or without that fix. The bookmark moved on, so no later audit read the entry either.

**The cause.** The audit could not tell "I lack it" from no answer. For an old entry it asked only 16 members, once, and took any miss for a drop. A miss on an absorbed side was excused in the same way.

**The fix.** A gap is excused only if two thirds of the members have said that they lack the entry. Otherwise the audit fails with "no member gives entry", unless it finds a worse fault, and leaves its bookmark where it was.
Old entries are asked of all members, and in all rounds, with smaller pages in each. To demand every member's word would let one dead node or one liar fail every audit that reaches the dropped entries.

**The tests.** `members_that_are_too_slow_for_a_whole_page_still_give_the_history` has its first set-up again, beside the eased one. It fails without this fix, as do `no_link_is_so_slow_that_an_old_invalid_entry_passes`,
`an_audit_that_is_cut_off_among_old_entries_fails_and_the_next_reads_them`, `an_old_entry_is_read_whichever_member_alone_has_it` and `a_gap_is_excused_only_if_two_thirds_of_the_members_say_that_they_lack_the_entry`.
`silence_about_old_entries_hides_no_fork` guards against a side effect, and passed before.

**What it cost.** An audit that meets a gap fails while over a third of that section's members are silent. Each true gap costs a request to every member, and up to 83 s if one is silent (158 s if it lies), where it cost 16 requests and one timeout.

**The limits.** A link on which one entry takes over 15 s still fails the audit, which says to try again. An old entry that two thirds lack is reported as a gap, even if one of the silent rest has it.

## The second attack

Another developer attacked the second fix. The tests are in `audit/tests/silence.rs`, on made-up members and a paused clock.

**What held.** The case that first showed it now finds the invalid entry: the default retention and 2,540 entries, at 1,000 B/s, and on a link that slows to 4,000 B/s at three points on the way
(`an_old_invalid_entry_is_found_with_the_default_retention_whenever_the_link_slows_down`). No way was found for one liar to fail the histories of a section of three or more.

**Mended: the count of copies took silence for an empty list.** Without a link, a chunk that no name leads to is counted only if some member lists it. If all that had it were silent, or the auditor's link failed after the histories,
the audit passed, with "0 of 0 chunks" at worst. It now fails if five adults of one section are silent, or all of a smaller one, as fewer cannot be all the holders of a saved chunk
(`a_count_does_not_pass_if_all_holders_of_a_chunk_are_silent`, `an_audit_that_could_not_list_a_sections_chunks_fails`). The cost is that it then fails even if those five hold nothing.

**Mended: the fix let one liar hold each gap up for 21 minutes.** It took just under 15 s to say that it was busy, 16 times in each of five rounds. A member now has 30 s in a round
(`a_member_that_is_always_busy_does_not_hold_an_audit_up_at_a_gap`, which took 1,268 s). One that is truly busy on a slow link may need another round for that.

**Left open then,** each with an expected failure. The third fix ends all but the last.

- **An old entry that only silent members have is never read,** if they are a third or fewer and the rest lack it, as after a wave of newcomers. With six of 30 silent once, the audit passes with a gap and moves its bookmark, so the next passes
  too (`an_old_invalid_entry_is_found_although_the_few_that_have_it_were_silent_once`). `--from-start` would read it. By reading, the same holds for an absorbed side. To wait for all lets one dead node fail every audit, and to leave the bookmark
  behind a true gap stops all replay for good. A fix needs a bookmark that keeps such gaps, with the state before them, for later audits to try again.
- **A member's conflicting entry is missed on a slow link.** All members are asked for their latest entry at once, and once only. If the auditor's link has 4,000 B/s for 30 members, all those answers time out together, while the history still gets through
  (`a_member_on_a_conflicting_entry_is_heard_although_the_auditors_link_is_slow`). To fail would also fail every audit of a section that is mostly down, and to ask again in turn costs 15 s for each dead node.
- **A sound history still fails if it is the auditor's own link that is slow.** Another member is asked every half second, and their answers crowd each other out. At 4,000 B/s every round fails, although the largest entry would take 3 s alone
  (`a_sound_history_passes_although_the_auditors_link_is_slow`). At 16,000 B/s it passes. Before the second fix this test's audit passed, as its entries are old and silence excused them. The fixes' tests give each answer a link of its own, and so could not show this. A longer head start in later rounds should help, but each dead member then costs that too.
- **A liar that alone has kept old entries sets the pace.** It gives one at a time, just before the timeout: 371 entries took 92 minutes (`a_member_that_alone_has_kept_old_entries_does_not_set_the_pace`). Only an audit that reaches back beyond what the others keep
  meets this. Before the second fix only the 16 members that were asked could do it. It looks just like an honest member on a slow link, so a limit would leave more entries unread.

By reading, `steward withdraw --written-by` gets its chunks from the same lists (`audit::stored`), and leaves out without a word a chunk whose keepers are all silent. That too is mended below.

## The third fix

- **A gap stays open until every member has denied having the entry.** The bookmark moves on, so that new entries are replayed. A file beside it keeps the gap, the state before it, and the heads behind it.
  Each later audit asks for that entry, and if it gets it, replays the whole stretch. The report says how many gaps are open (`open_gaps`).
- **If the members' latest entries come late or not at all, the silent are asked again,** a quarter as many at a time, down to one. If they come quickly, dead nodes cost one timeout, as before. If no member answers at all, the audit fails.
- **The head start doubles whenever the pages shrink,** up to 8 s, so that answers no longer crowd each other out.
- **`withdraw --written-by` names each section whose lists it could not get,** as it does for chunks whose stamps it could not get, and says to run it again. It still withdraws what it has found, as that may be urgent.

**The tests.** The first three expected failures above pass, unchanged. New are `a_gap_stays_open_until_each_member_has_answered_and_new_entries_are_replayed_meanwhile`,
`an_audit_that_hears_no_member_fails_although_it_has_no_new_entry_to_read` and `a_list_of_all_chunks_names_the_sections_whose_members_are_silent`. The first and last use what the fix adds, so they do not build without it.

**What it cost.** One more file, with a copy of the bookmark for each audit that has left a gap open. Each open gap costs every audit a request to each member, and 83 s if one is silent; a liar can keep it open for good.
If all of 30 members are silent, the audit takes about eight minutes to fail. Entries that fill a gap late are judged, but `--keep` does not keep them.

**What is left.** The liar that sets the pace. And as [the command's description](../../docs/commands.md) says, only members that answer are compared: a link that fails for good while they are being asked hides the rest from that audit.

## The third attack

A third developer attacked the third fix. The tests are in `audit/tests/open_gaps.rs` and `silence.rs`. Each one that is named under "Mended" failed before its mend.

**Mended: a false `FORK`, with an alarm, after a merge, a split and a re-founding of the first half,** if all three came between two audits. This is older than P37, needs no gap, and is now [W30](false-fork-after-a-refounding.md). Heads are replayed in the order of their prefixes.
The re-founding threw away the bookmark's section of its prefix, through which the other half's history still led. Now it ends only sections that are no older than the split that made its prefix, and sections are kept by prefix and head
(`two_audits_of_a_sound_history_pass_wherever_the_first_ends`). A section that was re-founded beside its merge is still a fork (`a_section_that_was_both_refounded_and_merged_is_a_fork`, which passed before too).
It was found by `no_stretch_of_a_sound_history_is_faulted_when_it_is_replayed_late`, in which entries come and go at random, with `--keep`, `--from-start` and crashes before the bookmark is written.

**Mended: `--keep --from-start` said `FORK` of its own files,** after two audits in a row had crashed before the bookmark. The next wrote the first of their files again, and the second then followed nothing.
An audit now replays the kept files that lie beyond its bookmark, and so writes none twice (`kept_entries_still_replay_after_two_audits_have_crashed_before_the_bookmark`). This too is older than P37, and the random test found it, with 900 seeds.

**Mended: a damaged file of gaps failed every later audit,** with `--from-start` too. The audit now warns, keeps its bookmark, and reads all that lies before it once more
(`a_damaged_file_of_gaps_neither_fails_every_audit_nor_hides_an_entry`).

**Mended: one silent member made each `--from-start` 83 s slower than the last,** as each left a gap, and they were asked for in turn. Each gap is now asked for once and counted once, 32 at a time
(`a_silent_member_does_not_make_each_audit_from_the_start_slower_than_the_last`, `a_gap_that_several_audits_have_found_is_counted_once`). The file still grows with each such audit, and each 32 gaps cost 83 s, until that member answers or goes.

**Mended: one liar hid a conflicting entry on a slow link.** Its empty answer was the only one to arrive, and came quickly, so the silent were taken to be down. That now takes answers from over a third of the members
(`one_quick_liar_does_not_make_a_slow_link_look_fast`). The cost is some minutes more for an audit of a network of which two thirds are down.

**Mended: a liar that was too busy to show its latest entry held each audit up for 252 s.** It now has 30 s, as it has for a page (`a_member_that_is_too_busy_to_show_its_latest_entry_does_not_hold_an_audit_up`).

**What held.** No way was found for one liar to fail an audit. Nine dead members of 30 hide no conflicting entry on a slow link (`members_that_are_down_hide_no_conflicting_entry_on_a_slow_link`).
By reading, no test on real processes needs an audit to pass at once while five adults of a section are down: they wait until the dead are removed, or ask again.

## The fourth attack

A fourth developer attacked those mends. Two faults in the first are under [W30](false-fork-after-a-refounding.md). The others were only read, and nothing was found.

**Mended: an open gap was closed unread, although a member gave its entry.** A late replay walks back from the old heads, and stopped if all members lacked a later entry by then. So an invalid entry passed.
An open gap that this walk does not meet now gets a walk of its own (`an_open_gap_is_read_although_all_members_lack_a_later_entry_by_then`, which failed before). That is the whole cost, and no format has changed.

**The growing file of gaps breaks no promise,** by reading. While a member is silent, each `--from-start` adds one record, with the genesis and the heads that have a gap behind them. With `--keep` it adds none for old gaps, as it begins where the kept files end.
Records only add to what is asked for and replayed, so no verdict is lost. All of them go once that member denies the entries or is removed, as a dead one is. A liar can keep them, which costs that disk space, 83 s for each 32 different gaps,
and one replay for each record if it gives the entries at last. Nothing bounds an audit's time or its folder, and that a liar can slow an audit is P37's open case.

## The fifth attack

**Mended: an invalid entry still passed if its gap was filled in two goes,** by running. All members lack a later entry, so the gap gets its own walk. The member gives some entries, and falls silent again.
Only the new gap was noted, so the next walk began there, and the entries between the two were never replayed. Such a walk now notes where it began too
(`an_open_gap_that_is_filled_in_two_goes_is_read_although_all_members_lack_a_later_entry`, which failed before). Until the rest has come, each audit fetches that stretch again, and counts it as two open gaps.
No format has changed.

By reading, the loop over open gaps ends, as each turn takes one off the list. Each has a replay of its own, so a fork between the stretches behind two different gaps is not looked for.

## The sixth attack

A developer who wrote none of the code attacked that last mend, and changed no shipped code.

**Caused by the mend, and since fixed: the file of gaps and an audit's time could nearly double with each audit,** by running. A gap's own walk now leaves two gaps: where it began, and where it stopped.
If the next walk stops sooner, the older gap gets its own walk too, and each of the two leaves a record with two gaps. Records are never merged, not even equal ones, and are walked in turn.
It takes a stretch that only one member has, a later entry that all lack, and that member withholding different entries in each audit. It needs no `--from-start`, and no new entry.

| audit, with a third of 43 entries withheld | 1 | 5 | 10 | 15 |
|---|---|---|---|---|
| bytes in the file | 306 | 2,888 | 59,734 | 1,256,455 |
| seconds on the test's clock, on which silence takes no time | 8 | 96 | 1,848 | 38,736 |

The test is `a_member_that_withholds_other_entries_each_time_does_not_multiply_the_open_gaps`, which made ten audits then, and makes 15 now. Without the mend it passed, with 4,401 bytes and 8 s each time.
No verdict was wrong, so the mend stays: without it an invalid entry passes. By reading, the records go once that member gives or denies all the entries, or is removed.

**The fix** (`Unread::joined`). The records that such walks leave are joined if they have the same start, so that each entry is in them at most once. The test failed before, and passes unchanged. No format has changed.

**What held.** No false fault and no gap forgotten unread, in 20 histories of one section, half of them invalid, whose gap was filled in random pieces over five audits
(`an_open_gap_that_is_filled_in_random_pieces_is_judged_rightly_in_the_end`, which fails without the mend). Splits and merges within such a gap were only read.
By reading, no loop is endless: the gap that a walk notes goes into the next audit's list, and not into the one that is being worked off.

**The outside check on 24ea2aab,** which has the mend. Each scenario ran once, both at the same time and on four cores, which also compiled these tests. Neither is meant to fill a gap in two goes, so they show only that the mend broke nothing else there.

| scenario | seed | seconds | the machine's load | verdict |
|---|---|---|---|---|
| `slow-audit` | 1301 | 312 | 15 to 51 | no violation. Of its 18 audits on bad links, four passed, eight failed and six were stopped after 200 s. |
| `audit` | 1 | 145 | 30 to 51 | no violation |

## The seventh attack

A developer who wrote none of the code attacked `Unread::joined` (1ab0e902), and changed no shipped code.

**Open: an open gap can still be forgotten unread, so that an invalid entry passes,** by running. Only one member has a stretch. One audit's walk begins at A and stops at B. The next walk from A passes B, and stops at C.
Only A and C are noted, and nothing between them has been replayed. If all members then lack an entry between A and B, the walks from A and C close both gaps. Nobody asks for B, though the member gives it and all before it.
Expected to fail: `an_open_gap_that_a_walk_has_passed_is_read_although_all_members_then_lack_a_later_entry`. Of its six places for B, two show the bug: the gaps are walked in the order of their hashes, and B is kept if it comes first.
By reading, the join did not cause this: before it, A was always walked first. A run on the commit before did not compile in time. A liar gains nothing by it, as it could deny having the entries.
No fix was tried, for lack of time. One to try: a walk that ends at an open gap keeps the open gaps that it has passed.

**What held,** in tests that were not kept:

- No false fault or fork, and no gap left at the end, in 20 series of eight audits of a history with splits, a merge and a re-founding. Entries were withheld and lost at random, and every third audit was from the start.
- The right verdict in six histories, half of them invalid, whose gap was filled in random pieces over nine audits.
- Over 30 audits with a random third of the entries withheld, the file grew from 306 to at most 884 bytes (4,401 while it still had a head), and an audit from 8 to at most 144 s on the test's clock.
  Both were still rising slowly. By reading, they end at one gap and one walk for each entry.

The test of growth now makes 15 audits, as its draft did, and passes within four seconds.

**The outside check on 1ab0e902,** which has the join. Each scenario ran once, both at the same time and on four cores, which also compiled these tests. Neither is meant to make records that are joined.

| scenario | seed | seconds | the machine's load | verdict |
|---|---|---|---|---|
| `slow-audit` | 1301 | 325 | 10 to 59 | no violation |
| `audit` | 1 | 284 | up to 59 | no violation |

The two cases that the last attacks left open were closed when [the audit was rebuilt](../audit-rebuilt.md), and the file of open gaps is gone.
