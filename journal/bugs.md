# Bugs that were fixed

Each bug here has its symptom, cause and fix, and the seed or test that showed it. Those that are still open are in
[docs/known-issues.md](../docs/known-issues.md). Some are in rules that have since been removed, such as the proved "not found".

A seed replays a failure only on the commit that had it, as any change to the protocol changes every trace. The seeds stay in
`seeds_that_once_failed` all the same, and where the situation can be built by hand it has a named test too.

## In the protocol

**A member that said it was full could have a neighbour's calls pile up.** Each time it named itself as a liar, the neighbour asked for eight more samples, which it never answered: 720 were open after 9 s.
At most eight are now. Test: `a_full_member_that_keeps_naming_itself`.

**Holders lacked chunks while spares took their room,** in a full section that had lost its quorum at night (`testing/check OUT 19000 full` at d038f33, a miss of promise 5). A node kept its spares
while it waited for a smaller radius, which never came. That exception is gone. Test: `spares_make_room_while_no_quorum`.

**A full node that restarted forgot that it was full** until a chunk next failed to fit, so readers did not look beyond it and got a 503. It now starts as full if it has no room for another chunk as
long as its longest. Test: `a_chunk_beyond_full_nodes_is_read`.

**Adults that filled up together counted on each other**, and a small disk stayed a holder of chunks that it had no room for (`s40_writes_go_on…` on real processes, two runs
of six at adc06a4; the chunks had five copies, on others). Each adult gives up only addresses that enough others cover, but several did so in one entry, or before they had
seen the last. Elders now grant a shrinking that leaves fewer than the planned copies only if its author had the last entry, and only as a batch's first. When 15 disks fill at once,
the least coverage over 24 seeds is 5 to 7, and was 2 to 5. Scenario 40 then passed ten runs of ten. That left a race, a lying elder, and three small disks over the same
addresses, so it is now [a rule of validity](radius.md#shrinking-together-and-below-five). Test: `adults_that_fill_up_together_do_not_count_on_each_other`. The figures for how far disks fill are from before this.

**A name went back after a re-founding and a merge, and four other faults** of notices and purges: [years-review.md](years-review.md#fixed).

**A lookup missed a rival that had ended the founder's term sooner** than the true history (`s46` on real processes, once, under load). It asked for steps only from
the earliest end of a term that it knew, and now asks from that term's start. Test: `a_lookup_finds_a_rival_that_has_ended_the_first_term_sooner`.

**Without a quorum, each death took longer to find than the one before**, until repair missed its 3 minutes (`SIM_SEED=105`, `s33_without_a_quorum…`, at f74e87c).
A node waits longer for a probe when many are open, as it may be the slow one itself. But the dead stay neighbours until an entry removes them, so their probes
stayed open for good. Now only undecided probes count. Over 24 seeds the fourth wave of three deaths is repaired in 35 to 98 s, where it took 87 to over 180.
Test: `without_a_quorum_the_dead_do_not_use_up_the_time_to_repair`.

**The second night fetched 11 to 14% of the first one's copies again**, with three sets of addresses in five (`s39_from_the_second_night…`, at 984984e). Those who
went to bed last fetched spares for those who went first, and the order differs each night. Now each adult that goes puts off the others' spares by 4 s, and by 20 s
at most. Holders' copies never wait. Over 13 seeds a later night fetches 0.6 to 9.6% of the first. The tables in [custody.md](custody.md) are from before this; they show no
cost even for a wait of 135 s.

**Two liars in another section kept a leaver waiting for good** (sweep seed 11101035, at 5adfa01). They held a chunk of that section which it had too. One sent
wrong proofs and the other none, and only a node's own neighbours are ever caught lying. Now a wrong proof makes way for the next adult, as a refusal already
did, so a liar gains nothing by it. Only the seed holds this one. By reading, two holders there that stay silent would still keep it waiting.

**One stale lead kept a leaver waiting for good** (sweep seed 1009900876, at 5885bff). It had chunks of another section, and each lookup of that
went to a banned node, which still gave its last state. Three of that state's five holders had left. The other two showed a later generation in every
reply, and the next lookup must now reach it. No chunk was at risk. Only the seed holds this one; it has no test built by hand.

**One child of a split never came to be** (sweep seed 22). A merge waited for ever for a section that did not know that
it existed. A power cut had kept every member of that child from hearing of the split, and the other child answered
their questions with leads back to themselves. Now a node gives the other child's first state to a member of it who is
still before the split. Test: `s04_a_child_that_hears_nothing_of_its_split_learns_of_it_later`.

**Dead elders left one entry at a time** (scenario 36). Twenty nodes that died together took five entries. Verdicts on
elders never waited for each other, and the proposer acted on the first to reach a quorum, milliseconds before the
next. Now a verdict on an elder waits for those on other elders that are nearly due.

**A handover let a flapping member back in** (scenario 17). It was admitted 16 times in a minute. The wait between
admissions lived only in each elder's memory, and one new elder's word was enough. A new elder now starts from the
departures that the state remembers.

**Demoted holders were promoted again within a second** (sweep seed 141). Two adults that refused to store blocked a
chunk for good. Their demotion caused a handover, and the new elder knew of no wait, just as above. A demotion now also
ranks the member last, which is how a new elder recognises it, and keeps it from taking a seat again.

**A merge was asked for and never answered** (sweep seeds 99, 248, 281). The small side had lost every member that the
other side's routes led to, so the elders who were asked could not look it up, although it was talking to them. They now
ask the sender of the request first.

**Elders that left took their last entry with them** (sweep seeds 163, 285, 327, 329). A section stopped for good. Its
elders were leaving; they decided the handover or seal, said that they had left, and were stopped before anyone else had
the entry. Too few remained to decide it again. Such an elder now stays until a quorum of its successors shows the new
generation, or the seal is absorbed. Test: `s16_elders_that_leave_stay_until_their_successors_know`.

**...and then one waited for ever** (sweep seeds 555, 1094, 1257, 1271). Its only successor had left too. A parting elder now also looks its
section up, and any later entry releases it.

**...and one did not wait at all** (sweep seed 1936). It decided a seal alone, and was asked to leave only afterwards.
Whether a node must stay now follows from who decided the last entry, and not from the moment at which its seat ends.

**One lost message held a survey up for 90 s** (sweep seeds 278, 844). With 5% loss, newcomers waited minutes for
promotion, and a chunk whose last copy was on one of them was not repaired in 180 s. Every list had the timeout of a full
page on a slow link. Short lists now have a short timeout.

**Three nodes lived on in a section that was gone** (sweep seed 844, once the above was fixed). They lost power together,
and every other member left meanwhile. Back again, they answered each other's probes, so none thought itself alone, and
their chunks were out of everyone's reach. A node that suspects most of those it watches now asks other sections for a
later generation. Test: `nodes_that_return_together_find_a_section_that_has_turned_over`.

**A section lost its way into half of the network for good** (sweep seed 99), and **a distant client could not confirm a
busy section**. See [maps.md](maps.md) and [confirmation.md](confirmation.md).

**A section of one never found the network again** (sweep seed 576). Its leads had all died, and it should have asked one
of its many callers the way. It did that only after two failed tries, and with no other member to ask it made none. That
now counts as a try.

**With no spares, nobody stood in for a holder that sends wrong bytes** (sweep seed 1046, at b169b05). There were only four
true copies after 180 s, as challenges were spent on neighbours that claim nothing. Now each goes to one that claims
something, and written chunks are challenged too. Built by hand, over 150 seeds, the fifth true copy came after a median of 31 s
and at worst 151 s without the fix, and always after 7 s with it. So only the sweep's seed broke the promise itself.
Test: `s32_a_liar_among_the_holders_of_a_lone_chunk_is_stood_in_for`, which allows 60 s and fails without the fix.

**A split could make a saved chunk "not found"** (by reading, then built by hand). Every copy was in the other half, and the
keepers had restarted or come since, so they asked nobody there. A split now waits until such chunks have crossed. See
[not-found.md](not-found.md). Tests: `s25_keepers_that_restart_around_a_split_never_deny_a_saved_chunk` and those beside it.

**A chunk under a revoked grant could not cross into another section,** and so stayed unreadable if a split had left its copies in the other half. Holders took such chunks only from
their own section's members. A node now shows its signed invite with each chunk that it hands over. Test: `a_chunk_crosses_although_its_grant_has_been_revoked`.

**Replacing the steward's key lifted all withdrawals for a moment, and so did a restart between a notice and its list.** See [withdrawal.md](withdrawal.md#decisions).
Test: `a_node_serves_nothing_withdrawn_while_it_waits_for_a_list`.

**A notice whose revocations were never announced stopped writes,** as new nodes asked only for the newest lists. Test: `nodes_that_join_while_a_list_is_nowhere`.

## In the sweep before 0.3.0

At d038f33, 47 of 87,730 seeds failed ([the runs](simulator.md#before-030)). None lost a chunk, forked or gave a wrong byte. The tests are in the scenarios' `found.rs`.

**A holder that lied only now and then was not replaced in 180 s** (13 seeds, such as 1700426074; all without spares). Others had caught it, but the adult that should stand in
must catch it for itself. It looked every 20 s, with one sample, and the forger passes about half of those. A look on another member's word now takes nine samples. We first took them
after every last chance, so also after a fetch that had timed out. That swamped a holder that was busy already (`nor_if_that_tenth…`). Test: `a_holder_that_lies_only_now_and_then_is_replaced_in_time`.

**Lost calls kept a leaver waiting for minutes** (seed 1700170102, 5% loss). Four of those ahead of it must say that they have an extra copy. One that had missed a call was not
asked for 20 s, even if only five were ahead, and so two were nearly always left out. They are now asked last. Meanwhile the leaver was a holder that fetched nothing, or did not stand
in for a liar. Test: `a_leaver_asks_those_who_have_missed_a_call_if_there_are_no_others`.

**Refusals kept a leaver waiting for good** (seed 700022162, and three of `sim names`). It sent an extra copy to an adult that was not its keeper. That one refused, and was passed over
for the chunks that it did hold, which then went to others that were not their keepers. Such a refusal now counts for nothing. We could not start that cycle by hand, so only the seed holds it.

**A leaver in the empty half of a large section waited for good** (four seeds, such as 1700030096). It shared chunks with more adults than the 112 that a node keeps in view, and asked for
proofs only from those whose lists it had seen. It now asks the others too. Test: `a_leaver_takes_proofs_from_next_holders_that_are_out_of_its_view`.

**Elders that were fetching old entries let nobody go for minutes** (seed 700364142). They gave up after twelve failures in a row, but a call to a departed node takes 20 s, and each success
began the count anew. They now also give up after 40 s. Test: `elders_that_are_slow_to_fetch_old_entries_do_not_keep_a_leaver_for_minutes`.

**A network merged and split 52 times** (seed 1700470183). After a merge, elders wait with a split until the leavers have spoken again. But a handover nearly always follows, and the new
elders knew nothing of that. Nor did a leaver count as one while its request was held for old entries. Both are mended. Test: `leavers_that_wait_for_their_elders_do_not_make_up_the_numbers_for_a_split`.

**A leaver spent two minutes sending copies to nodes that had left** (`sim names` seed 1701070013 at aa7ed80, a near miss). It went by their answers from before, and each call took 60 s,
four at a time. It now forgets those who have gone, and a short chunk gets less time. This has no test of its own.

**For some seconds after a merge, a new reader found no chunk of the absorbed side** (seeds 1700046477 and 1700332074). Only the elders had that side's contacts, and a reader asks
only those whose contacts came with its map. The elders now send them with the entry. Test: `any_member_can_lead_a_reader_to_the_side_that_has_just_been_absorbed`.

**An elder that was behind sent a forger its own forged votes back** (eight seeds, such as 1700108010). It keeps votes for later slots unchecked, and gave them to a restarted
elder that asked for its own. The asker checks them, so no harm could come of it, but the simulator demands that no honest node ever sends a forgery. They are now checked first.
Test: `a_recall_is_told_no_early_vote_that_the_asker_has_not_signed`, in the voter.

## In the deep sweep

The seeds from a billion on were first run with the harsher mix as a local patch, which was committed afterwards.

**Six lost fetches used up the 180 s** (sweep seed 11407, 5% loss). Each fetch of an 18 KB chunk had the 20 s that a whole
chunk gets, and every loss made the next wait longer. The least timeout now falls with the length, to 5 s. Test:
`a_run_of_lost_fetches_does_not_use_up_the_time_to_repair`.

**A holder that had found its copy rotten took 89 s to replace it** (sweep seed 21202, a near miss). It knew of no other
copy, and waited until a routine visit happened to reach a keeper. A round of visits can take longer than 180 s. It now
asks all its neighbours at once. Test: `a_holder_that_finds_rot_asks_its_neighbours_at_once`. Reading that code showed the
same wait for a holder that misses a write and its offers, so a lost offer is now repeated twice. Test:
`a_holder_that_was_deaf_for_a_moment_is_offered_its_chunks_again`.

**Two stale nodes hid their section for good** (sweep seed 1000003313). They came back after it had turned over, and were
the only nodes there that other sections still knew. Since they answered, no route counted as lost, so nobody asked the
real member the way. A node that has long heard nothing from half of those it watches now gives no leads. Test:
`nodes_that_have_outlived_their_section_do_not_hide_it`.

**...and two more hid a seal** (sweep seed 1000006965). Each watched the other and one dead node, which was not "most", so
neither looked outside. Half is now enough. And the members of a sealed side now tell the absorber, which then looks the
side up at the sender. Only the seed holds this one.

**A split waited up to 170 s** (sweep seeds 24298 and 1000005578, near misses with 5% loss). By our reading, each round of
waiting for repair doubled the timeout of the search for strays, so that one lost message cost 90 s. Now only a list that
does not come doubles it. No test holds this. Calm took over 110 s in seven of under 2,000 seeds before the change.

Sweep seeds 23123 and 1000005509 gave "not found" after a chunk's holders had been removed together, as real processes did.

**A departed elder kept its seat for good** (sweep seeds 1000143, 2002561 and 3006345). The section had exactly seven adults for
seven seats, and one of them never said "ready". Ranking it last changed nothing, as nobody else was there. A handover
now does without the word of up to f successors who have been found unfit in the present term. Dropping to four elders was
rejected without a trial: it lowers f while the liars stay. Test:
`s16_a_dead_elder_is_replaced_even_if_only_one_who_is_never_ready_can_fill_the_seat`. In seed 3003301 two such adults, with one seat between them, were ranked last in
turn for ever. The same change ends that. Test: `s16_two_who_are_never_ready_cannot_take_turns_to_keep_a_seat_empty`.

**In the sweep itself: calm was declared while nodes were still leaving** (seeds 1500087, 2012574). Their side then dwindled, and
rightly refused a write until it had merged. Calm now also needs every honest node that was asked to leave to have gone.

**In the sweep itself: a lone vote counted as an entry under way** (seeds 1200833 and 2007505). In the second, a roll call
had made one elder propose the empty entry, and a power cut made the rest forget the call. They ignore such a proposal on
purpose (`one_liar_starts_no_height_and_fills_no_memory`). Calm now overlooks a vote for nothing and a prevote for the empty
entry. Any other vote still counts.

## Forks and seats

Each test failed before its fix.

**A reader missed the fork alarm**, once in `two_founders_with_one_key_fork_the_history_and_readers_raise_the_alarm`. It took a shorter
rival for an old entry, and would even have followed some longer ones. See [forks.md](forks.md).

**A dead elder held up the replacement of another**, which cost a section its quorum in one run of the churn test. In the simulator, one
death every 6 s did so in every seed. See [elders.md](elders.md#deaths-that-add-up). Test: `s10_a_dead_elder_does_not_hold_up`.

**A handover ended up on no running node** (sweep seeds 1011200024 and 1011200714 at 4bd3815, 2 of 828). The others had only its header, from a proof.
In the first, its leaver stayed for 15 s, and we did not find out why nobody fetched it. But a quorum has voted on any entry, and so has had the draft. An elder that
gets a step's header now joins the two, also from its log after a restart. Test: `a_handover_outlives_its_only_decider`.
After it, one of 754 seeds from 1011200000 still lost entries (1011200309, four of them, not traced). So the sweep shows no gain yet.

**A section fell into two halves that had no address of each other** (sweep seed 1007100123, in a build that we did not keep), as all five members had moved
while others were down. Clients talked to both for minutes. Now whoever is given an old contact in a correction answers with the newer one.
Test: `two_halves_that_have_all_moved_while_apart`.

## Leaving, lying and denying

Each test failed before its fix.

**Leavers took chunks with them** when nearly a whole section asked to leave (sweep seeds 1310232 at 675d213, and 1472609 at
3c7861d). In the second, four went within a second of each other while reads of their chunks had been failing for half a minute.
See [leaving.md](leaving.md).

**A holder that withholds bytes was found by chance**, and nothing bounded that by 180 s. Sweep seed 1001111439 broke promise 5
at 675d213, seemingly so. It passed by the time we came to it, and was not traced again. See [repair.md](repair.md).

**A saved chunk was "not found"** once its holders had been away for 32 entries, and after a split that had given up on all of
them. Both had been known by reading, and both were reproduced. See [not-found.md](not-found.md).

After these fixes, `sim sweep --seed S --seeds 1000` from 7300000 and from 1007300000 broke no promise at f76034a. Repair took
over a minute in four of them, and never two.

**A saved chunk was "not found" where its keepers were full**, after the earlier ones had left, or had died in turn. See "Full keepers"
in [not-found.md](not-found.md).

**A saved chunk could be "not found" in eight more ways**, one of them with no failure at all: its keepers left before neighbours that were
leaving too. See "Leavers are vacancies" in [not-found.md](not-found.md). Tests: `bequests`.

**Two liars just before a dead adult on the ring kept it a member.** Now a neighbour that has found it silent for a minute tells an
elder, at each of its visits. That sends nothing while all answer. It keeps quiet if four are overdue, as after a lost quorum, so
well-placed liars can still keep four dead neighbours at once. A dead newcomer is nobody's neighbour, but holds nothing up. Test: `a_dead_adult_is_removed_although`.

**A newcomer whose disk stayed full fetched in vain**: 720 chunks in half an hour. It rightly stays a newcomer, as it would only
displace a holder that works. Now it tries one chunk at a time, at pauses that grow to five minutes. Test:
`a_newcomer_whose_disk_takes_nothing`.

## Found in a first review

A reviewer who wrote none of the code found these, two of them through new sweep seeds. Each test failed before its fix.

**One elder could stop every handover.** Valid work from any elder started a height at once, and an elder with one
accomplice can always make some up: a join, a leave, a join. Slots then lasted 150 ms, so the one-second tick that finds an
elder "not ready" never came. A dead elder still had its seat 120 s and 600 entries later. Work that only another elder has
now waits until the slot is 1.2 s old, unless it is that elder's turn to propose. Test:
`s16_an_elder_who_fills_every_slot_starves_neither_removals_nor_handovers`. Such a liar can still add about an entry a
second, and can undo a demotion, as the waits between admissions and promotions are policy and not validity.

**A merged side took its history with it** (first seen in sweep seed 844). Its members left straight after the absorb, while
the other side was still asking its own elders for the entries, so `audit` would have failed for ever. Now the absorbed
members are asked first, and an elder takes no request to leave while it is filling a gap. It gives up after twelve failures
in a row. Waiting for the history *before* the absorb was rejected without a trial: one lost entry would then stop a merge for
good. Some holes [remain](../README.md#known-issues). Test:
`the_history_of_an_absorbed_side_outlives_all_of_its_members`.

**One adult could keep its new neighbours from ever being promoted.** It offered chunks that do not exist, and was "busy"
whenever one was asked for, which no challenge catches. A newcomer waited for them, and so did every spare copy. Now nothing
waits for a chunk that fewer than four claim, if none of them has delivered anything for a minute. Test:
`chunks_that_do_not_exist_keep_no_newcomer_waiting_for_good`.

**One adult could make its neighbours "full".** It claimed a chunk of 4 GB, which did not fit a node with less room than
that. A claimed length now counts as one chunk at most. Test: `a_huge_chunk_that_does_not_exist_makes_nobody_full`.

**One stale or lying node could hide a seal for good** (sweep seed 5265, where the absorb took 58 s). The absorber's elders
asked the same lead each time, or whoever had last asked for a merge, and an old answer is as well signed as a new one. The
sealed side took no writes meanwhile. Every other look now goes to one of that side's elders, each in turn. Test:
`one_member_cannot_hide_a_seal_from_its_absorber`.

**The last members of a side left with its chunks** (sweep seed 5241: "not found" for a saved chunk). All who remained were
leaving, so each had nobody to wait for, and their requests were granted just after the merge that brought others. A merge
now voids those requests, and the handing over starts again. Test:
`a_side_that_leaves_at_once_merges_first`. That fix was too little, and [another](leaving.md) has replaced it.

## Found in a second review

A reviewer who wrote none of the code attacked the changes above, and re-founding. Each test failed before its fix.

**Two races gave "not found" for a saved chunk, and one liar could stop a split for good.** See [not-found.md](not-found.md).

**The steward alone could replace any history**, with the founder's key and a re-founding. See [refounding.md](refounding.md). Tests:
`retired_elders_cannot_date_a_re_founding_after_their_term`, `the_founders_term_cannot_be_re_founded`.

**One liar could break promise 5 with false doubts**, in a network without spares. A node looked into six doubts in 20 s, oldest first, and
believed the last teller about which chunk to ask for. Nobody stood in for the liar within 180 s. Now the tellers take turns, and it took
9 to 17 s in 12 seeds. Test: `s32_a_liar_cannot_drown_the_doubts_about_itself_in_false_ones`.

**A holder had too few wardens for minutes, or none**, in 11 of 30 seeds of a test that ran only one. If it heard the others' offers before
it made its own, it made none, and they never knew that it had the chunk. Test: `s32_every_holder_is_challenged_every_minute_by_several`.

**`audit` called a history sound of which it had replayed nothing.** A gap on the absorbing side left every later entry unjudged, for good,
and rivals of unjudged entries were ignored. Now only an absorbed side may have gaps. Test: `a_rival_is_a_fork_whichever_entry_is_withheld`.

**A handover left with the elder that alone had it** (sweep seeds 1009300207, 1009300338 and 1009300468, at a136e77). We had blamed such losses
on merges, but all five seeds that we read had lost a handover. Successors caught up by the proof, which has only the header, and the leaver took their marks for
the entry. Now a ping's answer says whether entries are still being fetched, and the leaver stays up to 15 s and is asked. Test:
`a_handover_outlives_the_leaver_that_alone_had_it`.

**A member that had moved while all its contacts did stayed lost** (sweep seed 1007100123). Only a fresh ticket can help, and the sweep gave
none to a node that was still a member. Now it does if no running node can reach it either. Test: `a_member_that_has_moved_while`.

## Found in a third review

Another reviewer who wrote none of the code attacked the protocol. Each test failed before its fix. The first three have one cause: every
liar that we had simulated refused all elders alike, but a finding needs a quorum, and a liar can **divide the elders between two findings**.

**One adult could stop every handover and split for good**, so that dead elders were never replaced. It was preferred for a seat, never said
"ready", and answered the probes of six elders in 13. Those found it unfit and the others unreachable. Now an elder that cannot reach an unready
successor reports both. Test: `s05_an_elder_to_be_that_answers_only_half`.

**So could two elders or successors**, if each said "ready" to another half of the elders. Nobody had both words, and no quorum missed either. Now
an elder passes a "ready" on to whoever reports its signer unfit. Test: `s05_two_elders_that_say_ready_to_different_halves`.

**One old adult could stop a split for good** by listing its strays to half of the elders: too few passed it, and too few gave up on it. One honest
search is enough, so an elder now also finds the chunks gathered if more than f others do. Test: `an_adult_that_lists_its_strays_to_only_half`.

**A stale node, or anyone, could raise a false fork alarm** with a true re-founding of a side that had been absorbed since. The merged section's
proof skips that step, so a map took it for a rival of the absorb, and refused writes from then on. A map now remembers what ended each term.
Test: `a_re_founding_that_is_shown_after_its_side_was_absorbed`.

**Liars could make a state too large for a message**, and then nobody can look the section up or join it. They only had to keep vacancies open: each
later death was then named in every blind spot. Among 50 adults, the state took 146 KB after 400 deaths with one liar, and 587 KB after 200 with four.
A message has 512 KiB. Blind spots that name over 4,096 keys now become one for the whole section. Test: `vacancies_that_a_liar_keeps_open`.

**A lying elder could keep out every applicant whose invite has no label**, unless some other entry came by chance. It named a false zone after all
others had named the true one, and the applicant believed the last. Now it believes the most. Test: `elders_that_lie_about_an_applicants_zone`.

**A few adults could slow every verdict down.** They told the elders to probe them and answered 3 s late, which the elders took for a slow network.
With four of them, a dead elder sat for 12 to 26 s in six seeds, and without for 7 to 8. Now only answers from a node's own rings count as lag, and it is
7 to 8 s again. The starved scenarios calm down as before in six seeds, though the longest wait after a cut rose by up to 0.2 s. Test: `adults_that_answer_late`.

## Losing touch

The tests are in `scenarios/stale.rs`, unless another is named. Each failed before its fix.

**Two sides lost each other, and their merge stalled** (sweep seed 1001373830). /0 had dwindled to one member, which then
restarted. It had stored three leads into /1, and called a dead one for ever, while /1 called only nodes that had left /0.
Every node had known all of the other side at the split, but kept that only in memory. Now each route keeps six more in reserve, on disk. A first version spent
every other try on them. Under heavy churn they were as dead as the lead, members were asked half as often, and
`one_contact_reaches_every_section_after_every_first_node_has_gone` failed. Now they share the tries that the silent lead had.
That is still a constant for each bit, and adds no call while the lead answers. Test:
`two_sides_that_have_each_lost_all_of_their_leads_still_merge`. The same change brought back the node of
`a_laptop_that_slept_for_hundreds_of_generations_rejoins_by_itself`, or the next one did: we made both at once.

**A stale node with nobody to probe** (sweep seed 1472609). In the last state that it saw it was the only member, and the elders
had left but still sat. Only members were on the ring, so nobody was ever silent, and it never asked outside. Now such elders
are on the ring too. Test: `the_last_member_of_a_side_notices_that_the_side_has_merged_without_it`.

**Stale nodes that were most of their section** kept each other content, as a node asked outside only if half of its watches
were silent. Now one is enough, once it has missed 15 probes, since a working section would have removed it by then. In any
stale state some member or elder is gone or ahead, and someone stale is before it on the ring. The price is a lookup every
3 s by the watchers of a silent member while a section has no quorum. Test: `stale_nodes_that_were_most_of_their_section_catch_up`.

**Two refusers blocked a small section's writes for good** (sweep seed 5000383). Both were holders of one chunk, in a section
of exactly the merge size, and no demotion was allowed to cause a merge. That rule protected nothing, as a liar can cause
the same merge by leaving. Now a demotion may take a section one under the merge size, and the root down to five adults. Test:
`two_refusers_do_not_block_writes_in_a_section_that_is_as_small_as_it_may_be`.

**The same symptom in seed 1001215531 at 675d213 was the sweep's own fault.** It declared calm while leavers had yet to go, and
they then took a section under five adults before its merge. The sweep had since learnt to wait for them.

**A node kept the steps of every section that it had ever looked up.** A proof leads back to the parent at a split and to the
0-child at an absorb, so only one chain for each bit of its prefix can ever be part of its own. It then kept only those. That was undone when
proofs came to lead [through both sides of a merge](bugs/unnoticed-fork-and-false-absorb.md#the-false-absorb).

**A seal left with its elders** (by its pattern, sweep seeds 1000500028 and 1000500121: one entry lost at a merge). Elders
that have left still decide the seal, and stopped as soon as it was absorbed. Members that had missed the push had only its
state, and nobody asked those elders. Now they stay 15 s longer, and are asked. Test:
`a_seal_outlives_elders_that_had_left_before_they_decided_it`.

**That fix stalled a section for good** (sweep seed 5160 at c268130, after 2,000 other seeds had passed). It kept a leaver's
farewell from one entry to the next, where each entry that the leaver decides must begin a new one. Three elders stopped 50 ms
after a handover that only they had. Now it is kept only for a seal. Test:
`elders_that_were_let_go_before_their_handover_still_wait_for_their_successors`.

**One lost entry failed `audit` for ever.** A missing entry of a side that has been absorbed is now a *gap*: the audit replays
all that does not follow from it, and says `INCOMPLETE`. Any other missing entry still fails it. Test:
`a_gap_in_an_absorbed_side_leaves_the_rest_to_be_replayed`, in the audit's own tests.

## Found in a review of lanes, relays and the gateway

All were found by reading, and reproduced before their fix. None lost data or gave wrong bytes.

**One stranger could get a gateway's readers refused**, by asking for links that it had made up. Each took its turns in the
queue until the network denied it, and an overload refused everyone alike. Tests:
`one_source_that_asks_for_junk_gets_nobody_else_refused`, and `lab flood`.

**Idle connections to the metrics port used up a node's files**, after which it could not write its status, nor open any other
file. Test: `idle_connections_for_metrics_do_not_use_up_a_nodes_files`.

**So could lanes, from a private address.** A lane's place was freed when its caller dropped it, but a call that had named it kept
the socket open, and there may be 2,048 calls. Test: `lanes_that_only_calls_still_hold_count_against_the_bound`.

**A stranger could get a node shut out of its relay.** Each relayed key made the node open a connection to ask for its source,
and the relay counted those against the node. It would then take the relay for dead. Test:
`strangers_cannot_make_us_ask_until_the_relay_shuts_us_out`.

**One unreadable manifest left all else in a denied folder served** by its own link, for as long as it stayed so. Test:
`one_manifest_that_cannot_be_read_leaves_the_rest_of_its_folder_denied`.

**Slow dials delayed finding a dead relay.** No test holds this one, as it is about speed. See [relays.md](relays.md).

## Found in a review of the disk, the gateway and `put`

Each was found by reading, and its test failed before the fix.

**A saved record could be "not found".** A reader who came after the upload's answer shared the fetch of one who had come before,
and got its verdict. Now it asks again. Test: `a_reader_does_not_inherit_a_not_found`.

**A receipt could be given for a file that was not durable.** A store that cannot sync its folder fails, but has named its file. A
request for a receipt or a proof that waited behind it then read that file. Now only what is in the catalog counts. The
test is on the shelf alone: `a_file_that_a_failed_store_has_left`.

**The path of a missing token file became the token,** so a guess at `/etc/...` could upload. A bare name still did, until the
[trials below](#found-by-trials-of-the-gateway-and-the-commands).

**`put` published a secret if a listed file was swapped for a link to it.** It noticed the other length only after sending all.
Now length, time and owner are compared before each chunk. Test: `a_file_that_is_swapped_for_a_link`.

**A listing that failed half way looked whole in HTTP/1.0,** which many proxies speak, and could be cached for a year. Now the
connection is reset. Test: `a_listing_that_is_cut_short`.

**A cached range of two bytes took 2.4 KB and was counted as 0.5,** so a stranger could swell the cache to several times its size.
Test: `a_verified_range_holds_no_more_memory`.

**A deny list that was replaced by one of the same length and time was not read,** nor was one that had become readable.
Test: `a_list_is_read_again_although`.

**`If-None-Match: *` gave 304 for a record that never was.** Test: `any_tag_matches_only_a_record_that_exists`.

## Found by the forging liar

**A holder whose receipts were forged was never demoted.** After a write, each holder asks the others for a receipt, and complains to the elders of any
that gives none. It took any bytes for one, so nobody looked into such a holder, and two of them blocked their chunks' writes for good. The receipt is
now verified. `a_holder_whose_receipts_are_forged_is_demoted`.

**An honest elder passed on forged contacts.** One that heard of an entry from another elder sent the contacts beside it on unchecked. It dialled the
newcomer where the forged contact said, and members, who take only the first contact for each key, missed the true one until their next swap. Nobody stored a
forged one. They are now verified first. `sim forgery` failed in 26 of its first 600 seeds, among them 27, 40, 41 and 115.

## In the simulator

**A node was expected to find a network of strangers** (sweep seed 968). It came back after every node that it had ever
heard of was gone. Only a fresh ticket helps then, so the sweep now gives one to exactly such nodes.

**More than f elders were at fault** (sweep seed 1562). A section stopped for good with two lost keys and one equivocator
among seven. The equivocator had been made honest and no longer counted, but it abstained from the slot in which it had
lied, as it must. A former liar now goes on counting.

**...and so they were after a power cut had erased a handover** (sweep seed 1008800354, at 0e7aeed). One of four elders was dead. Another decided
the handover that replaced it, and 4 ms later the whole section lost power, before any disk had the entry or anyone else had heard of it. The
sweep went by the new elders, and killed a second of the old four for good. No promise gives calm after that. Now it spares such an elder, which
it did once in the 400 seeds around that one. We first took the second death for a leaver that had gone too early; it was an ordinary fault.

**A removal was judged too late** (sweep seed 22, on a later commit). A node was down, its removal was proposed and
precommitted, and then the section was without a quorum for 50 s, in which the node came back. Locked elders must finish
their entry. Health is now judged when an entry is first proposed, so later trouble is no excuse any more either.

**A full disk came back for good** (sweep seeds 1000000843, 1000001104). A backup that was taken while the disk was full
restored the shortage too, after the fault had been undone. Test: `a_backup_of_a_full_disk_does_not_fill_it_again`.

**A joiner's last contact left after the faults had stopped** (sweep seed 25021). Its section was down until then. The
fresh ticket of seed 968 is now also given after each such leave.

**Calm was declared in the middle of an entry** (sweep seed 1000011138). A section of five got its quorum back and looked
calm, but then finished a removal that it had begun before, and rightly refused writes until it had five adults again. The
sweep's calm now also demands that no honest elder has voted for an undecided entry. At first any vote counted, which was
wrong (sweep seed 1000013063): an elder may repeat a lone vote for nothing every 5 s until the section has work.

**A banned node's copy counted** (sweep seed 119). Every holder and spare of a chunk left in one entry, and the checker
demanded repair from a copy that only a banned node had. A node that is out now counts as failed.

**Tickets that named nobody** (23 of the first 100 sweep seeds). A node that was added while every other was down got an
empty ticket, and could never join. A ticket now falls back on members that are down.

## On real processes

These were found with `lab`, on a 32-core machine that other work kept busy.

**Reads failed in a long repair storm** (680 of 3,030, with upload limits). BBR3's estimate of a holder's link sank to a quarter of
it. See [uplinks.md](uplinks.md). No test holds this one but `testing/lab/home-links.sh storm`.

**One hiccup let repair crowd readers out for good.** The gauge took a bunch of acknowledgments for a faster link, and never went below
half of that again. Reads took up to 20 s, and some failed. See [storms.md](storms.md). Test:
`acknowledgments_that_come_all_at_once_are_not_taken_for_a_faster_link`.

**A starved network talked itself to a standstill** (`lab storm`, while 1,000 nodes were joining). Two networks stopped at
about 530 and 690 adults, and one that then got some 8 cores did not recover in the minute that we watched. Every adult
made 30 calls and 9 dials a second, against about 1 and 0.1 when calm. Three things fed on the load:

1. Each suspect on the ring brought in two more watches, until a node probed its whole section, with a handshake for
   each. Now it watches at most eight. Test: `a_node_that_hears_nobody_does_not_probe_its_whole_section`.
2. `dev` let 256 nodes join at once. Now 48. With these two changes the network still stalled, at 820 adults, each making
   13 calls a second over 70 connections.
3. Doubts spread like an epidemic. A survey carries up to 16, and each made its receiver survey the doubted node with 16
   of its own. Now a node looks into 16 between two visits. With that, overloaded sections went back to one call a second.
   No test holds this one.

There was one run for each step, under changing load, so how much each change gives is not known. A trial with 250 nodes on
one shared core never got ready, with or without the first change. A network that shares too little CPU can still stall.

**1,000 nodes restarted at once did not calm down** (`lab storm`, when it brings the network back with its limits). `dev`
gave up after two minutes, in three runs of three. Two such networks shared about 18 cores, and each node had made some 700
dials. A peer that is silent for half a second is dialled again in case it has restarted, and a handshake was dropped after
4 s, so on a starved machine most handshakes were wasted and each caused more. Now a node has four dials under way at a time,
and both waits stretch with what its handshakes have lately taken (`net/peers/dialler.rs`). In the same setting that gave 140
dials for each node. **It was not enough.** The two networks still did not calm down in two minutes on 25 cores: doubts had
made every section a full mesh of 90 connections a node, and a few healthy nodes were removed. When we stopped one network,
the other was calm within half a minute. So a mass restart needs about 2% of a core for each node. See [starved.md](starved.md) for what followed.

**"Not found" for chunks whose holders were all cut off and removed** (the checker's seeds 5 and 8, and sweep seed 23123).
See [not-found.md](not-found.md).

**Steady deaths starved a split** (scenario 3). With one death a second among 40 nodes the test took from 27 to 256 s. A
split needs "ready" from all 14 elders-to-be, and the verdict on a dead one waited up to 11 s for other suspects, by which
time another had died. Now a member that a split waits for is judged as fast as an elder. Doing so for handovers too made
scenario 36 take five entries, and was dropped. Six runs afterwards took from 41 to 118 s.
The wait still grows exponentially with the rate of deaths, but is no matter at real rates ([simulator.md](simulator.md)).

**Honest joiners were told that their invite was in use** (209 of 1,000). They had asked again before seeing their own
admission. Test: `a_member_that_repeats_its_join_is_not_told_that_its_invite_is_in_use`.

**In a test:** scenario 26 found only 29 nodes that could die within the promises, before any fault. Picking them in the
order of their addresses falls short in about one network in thirty. It now falls back on a scattered choice.

**In a test:** scenario 26 on 80 nodes compared the mean wait of all chunks left with two copies and all left with four. It failed in 2
runs of 19, and passed in 6 of 8 with a random order planted. Those chunks mostly wait for different links. In the run that showed it,
136 chunks had their last copies on the same two nodes, which is 17 s of their uplinks, while 62 of the 88 with four copies came
from nodes that had nothing rarer to send. The order now has a test in which all share the same links:
`s26_chunks_with_two_copies_go_before_those_with_four`. See [repair.md](repair.md#testing-the-order).

**A busy client never heard its last endpoint.** Of several that had something, it always took the first. Writes went on
with the other holders and elders, and the unread replies piled up: `put` of 100,000 files grew to 1.1 GB. We first blamed the
allocator, and then QUIC's wakers; with one endpoint it was gone. They now take turns, and 30,000 files take 27 MiB instead
of 413. Test: `a_busy_endpoint_does_not_keep_another_from_being_heard`.

**A section's page lost its history when the section split** (`a_new_user_kills_a_node_and_watches_the_network_heal_and_split`, once in
four runs). It then showed only links to its heirs, to someone who had just been reading it. Now it goes on with an heir's history.

**`get` onto a disk that ignores case** (exFAT, most Macs) wrote names that differ only in case over each other, and still said "verified". It was
found by reading. Now each folder must list all of its names in the end, which needs no knowledge of the disk's rules. Test:
`two_names_that_end_up_as_one_are_an_error`, which only imitates such a disk.

**An overloaded gateway served a third of what it could**, and **a short range could hold a whole evicted chunk**: see
[overload.md](overload.md). For two early bugs of lanes, see [lanes.md](lanes.md#what-went-wrong).

**One dead relay stopped all relayed traffic** (`where_they_cannot_it_is_relayed_and_the_relays_can_all_be_replaced`), **a list
of only new relays could reach nobody**, and **a gateway never heard of a new list**. See [relays.md](relays.md).

**In the checker:** a stall and the join after it fell in one millisecond, so a vote without a sync passed. And storms of kills
could leave nothing decided, so a quorum of 4 in 7 passed. See [planted-bugs.md](planted-bugs.md#two-plants-that-got-through-later).

**A gateway's page kept it connected to most of the network** (`members_are_asked_only_while_someone_looks`, [page.md](page.md)), and **a new
gateway's reads waited for seconds behind its proofs** ([maps.md](maps.md#a-cold-start-on-real-machines)).

**A denied link got 503 and not 451 while its folder could not be read**, as the list was consulted only afterwards. Test:
`what_is_denied_is_refused_while_the_network_is_out_of_reach`.

**A node ended with "Address already in use" when it came back from a rest,** such as an unplugged disk or a deleted `chunks/` (7 times in one run of 60 nodes on a busy machine). We waited 200 ms
for iroh's `close`, which waits for every peer, and after that dropping the endpoint no longer aborts it. So the old socket outlived the rest, once by 24 s, and paused nodes still sent packets.
A node now retires its endpoint as it does for a replacement, and waits until the port is free (`a_node_that_closes_while_a_peer_is_silent`).

**A power cut undid `node resume`** (`upkeep.py`, seed 13 at 3d1c8d9). The file `paused` was removed without a sync of its folder, so the node came back paused, and stayed off.

## Found by trials of the gateway and the commands

**The deny list refused too much and too little.** One denied bag took `bagit.txt` from all others, and a stranger's folder that listed the collection took
it down. A listing gave out a denied link, a denied file with a byte added was served, and a wrong path denied nothing and lifted the line that it replaced.
[takedowns.md](takedowns.md) has the fix and the tests.

**`--token x` was accepted, a mistyped file name became the token, and guesses were neither slowed nor logged.** We had tried to tell which words look like
paths. Now a token has 32 characters, and only letters and digits unless it comes from a file. A source gets one guess a second. A lockout was rejected, as a
guesser who shares an uploader's address could then stop its uploads with a few requests. Tests: `neither_a_short_word_nor_the_name_of_a_missing_file`,
`a_source_gets_one_guess_at_the_token_a_second`, and the staff's guide for the log.

**A folder of five chunks took `audit` to 2.3 GB, and three chunks made `get` write millions of files.** Folders can share their manifests. `audit` kept a
record for each path, and now keeps each manifest once and streams its report. `get` kept every name, and now keeps them in a temporary file. Both refuse a link
of over 250,000 entries without `--max-files`. For a million files, the peak of `audit` went from 2,007 MiB to 28, and that of `get` from 152 to 87.
Tests: `the_memory_of_an_audit_does_not_grow`, `a_link_of_very_many_files_is_refused`.

**The guide's nginx block refused uploads over 1 MB, and left `/metrics` public.** Its test had only read through it. Test: `the_guide_leads_from_nothing`.

**205 slow downloads filled a gateway's buffers, and so did stalled readers and a flood of first reads**, and then even cached records were refused.
Each reserved all that it might read ahead. [slow-readers.md](slow-readers.md) has the trace, the fix and the tests.

**A link with a wrong length got a whole chunk fetched for one `HEAD`**, as its last chunk or as a manifest, and **a made-up link got four chunks searched
for at once**, time after time. Tests: `a_link_with_a_wrong_length`, `after_one_made_up_link`.

**A write was acknowledged with no copy on any disk**, as its holders were destroyed while it waited for a quorum. **A second `put` said "Saved" for
deleted files. Under overload most `put`s gave up. A publisher that could not reach a few nodes failed one write in seven, two holders that refused only
publishers blocked writes for ever, and refused writes filled the disks.** [write-path.md](write-path.md) has the fixes and the tests.

**Nodes aborted inside the QUIC library** once we asked peers for fewer acknowledgments (`lab run --seed 15106` at e4a449a). See [packets.md](packets.md).

**A restarted gateway served a denied folder's files by their own links,** until it had read the folder again. It now saves what each line covers. Test: `a_restarted_gateway_refuses`.

**A withdrawal hid shared files if a collection could not be read,** and `--json` dropped the warning. **`replace-key service` said "not delivered"** while a thief's steward's notice was in the network.
Tests: `a_withdrawal_is_refused_while`, `the_services_key_is_replaced_while`.

## Under attack

[hostile-input.md](hostile-input.md) has the details. All but the first two were found by reading.

**A flood got honest readers refused** (`lab flood`: 19 of 70 reads). Every bound was for one key, and keys are free.
Strangers now share by source. Tests: `floods` in the transport's tests and in the scenarios.

**Each refused request leaked 95 bytes** for as long as its connection lasted (`lab flood --seconds 150`). Test:
`a_connection_on_which_call_after_call_fails_is_closed`.

**A stranger could starve repair, or keep members from the history.** Tests:
`a_stranger_cannot_use_up_the_copies_that_a_node_promises_to_repair`, `a_stranger_cannot_keep_members_from_the_history`.

**One address could hold all of a gateway's connections.** Test: `one_source_that_holds_every_connection_shuts_nobody_out`.

**A captured section could stop any other section's writes, or freeze maps of it.** A header names new terms only by their ids. So it could
split, give one half another section's term, and absorb that half: a map then took the other section's term for ended. Ended terms are now
kept by prefix too. Test: `a_captured_section_cannot_end_another_sections_term`.

**A captured section could hang its neighbours' nodes**, by a step that claimed to install the founder's term: their proofs then went round in a loop
until memory ran out. Test: `a_captured_section_can_neither_spoil_anothers_proof_nor_make_it_endless`.

**A captured section could abort nodes with the largest generation.** Test: `not_even_a_quorum_can_claim_the_last_generation`.
