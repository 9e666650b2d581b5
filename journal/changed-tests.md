# Fault tests that were changed

When a fault test fails, the system is fixed. A test that is itself wrong is replaced with one as strict, and the change is
checked by a reviewer who did not write it. These are that reviewer's verdicts, from every commit that alters or removes a line
of a test, a checker or a harness. Commits that only add cases or follow an interface are left out.

## Loosened, and made strict again

| commit | change | verdict |
|---|---|---|
| 6e5d776 | The audit's test waited for five copies and not seven, and no longer demanded that no spare is missing. | The old test was right, and the commit's message does not mention the change. Restored. It passed five runs of five. |
| 05ba550 | Scenario 4 waited 60 s for the split, and no longer checked for two sections once calm. | The wait adds a limit, but the check was lost. Both are there now. |
| 04248f0 | Scenario 20 dropped its limit of ten payloads for a client, and forbade a second one to a node that had not refused. | Busy holders do make ten wrong, but nothing bounded the receivers any more. They are now ten at most. |
| 43f0f7c, 488447c | The churn test tried further seeds until one had a split that overlaps a handover. | One seed's overlap was luck, but this is rerunning until it passes. All three seeds now always run, the first among them. |
| 488447c, 07e264e | The sweep gave a fresh ticket to a node that knew no running member (seed 968). | Right in principle, but it also rescued nodes that could have found the way through others. Now only those that cannot. |

## Wrong, and replaced with one as strict

| commit | change | verdict |
|---|---|---|
| 7beb5ab | A saved chunk whose copies are all destroyed gives 503, not 404. | The old test demanded what the design forbids. The new one allows no waiting, and tests 404 on a chunk never saved. |
| cae9959, 04248f0 | Scenario 19 allows a lookup for each generation gained, and corrections within 2 s of an entry. | A calm section may decide an entry. Without one the limits are the old ones. Seed and workload are unchanged. |
| 0975e90 | Scenario 26 demands 100 missing copies of a run with three dead neighbours, and no longer of the random one with spares. | That demand was on the dice. Both old runs keep all their limits on the system, and a harder one is added. |
| 57bdeb5 | The storm's network grows in steps. | It changes the addresses drawn, not the storm, and did not help a test to pass. |
| b5d5b3b | A removal is judged when first proposed. | Locked elders must finish. The grace is the same 30 s, and trouble after the proposal no longer excuses a removal. |
| b5d5b3b | The random runs gain four seeds with an elder that is never ready. | The 24 old seeds still run with every checker. Only the demand that some run ranks a member last was luck. |
| 2eccd7d | A former liar goes on counting towards f (seed 1562). | The promises count keys that are ever misused, so the old run was outside them. |
| 9e68807 | The copy of a banned or departed node counts as failed (seed 119). | Nobody asks such a node. The loss behind the seed was fixed in the system too (ef7f7cc), with its own test. |
| 070f7c4 | A ticket may name members that are down. | It named nobody before, which no steward would hand out. |
| b0ded71 | Scenario 26 on real processes picks scattered victims if it cannot find 30 crowded ones. | It failed in its own setup. It still kills 30, and still fails unless some chunk is left with two copies. |
| 6e5d776 | Nodes leave by `node leave`, not by SIGTERM. | It follows the command's new meaning, and demands the same afterwards. |
| fdd9746 | The storm on real processes limits the links only after filling the disks. | The limits during the storm are the same. |
| f28322e | The transport's test of held room demands that an honest stranger is served, and no longer that it is refused. | The old one recorded a weakness. The new one is stricter. |
| b608108, 1785746 | The checkers get their own numbers and more checks, and one seed in four gets lasting shirkers. | They only add. Each seed's earlier phases are unchanged. |

## Not a fault test

d2315bc relaxed a count of round trips, from two for 16 MiB to three for 12 MiB, when transfers got a window that starts
small. That is a real cost of the change.

## The second review

Another reviewer, who wrote no code, checked the five repairs at the top and every change after fba1d20. This was by reading.

| commit | change | verdict |
|---|---|---|
| e2eab1e, 797d8cd, f452d76, dfeecef | The five repairs. | Each restores or adds a demand, and removes none. |
| 50ec037 | **Placement** counts a liar as a holder if its file is sound and its kind does not withhold chunks. | The old judge was wrong: no promise asks for a sixth copy beside an elder that lies only in its votes. A liar without the file still needs a stand-in. **Looser for two kinds:** `trickler` and `willing` now count too, though the simulator takes them for failed holders. The recorded runs of the final check use neither. A later commit makes both failed holders again (`Event::Unreliable`). |
| 04096d5 | An entry's votes cannot be older than its join or leave. | Stricter: more entries fall wholly within a fault. It takes the earliest such cause, so it accuses nobody falsely. |
| 1f33dfa, 39e365f | A stalled disk hits f+1 nodes, and a node then joins. | Stricter. It does change the faults that an old seed gives. |
| eb0b595 | The record that is doctored for **Authority** gets the founder's seat in another way. | It demands the same violation. |
| 45b2ce2 | A restored backup keeps the machine's present room. | The old plan brought back a fault after saying that all had stopped. A disk that is full now also stays full. |
| b4ae4aa | The test of lost fetches also drops complaints. | Stricter: it closes a second way to the chunk. The limits and the seed are the same. |
| 1c8c669 | The fresh ticket is also given after a late leaver (seed 25021). | The same rule as before, and the deadline does not move. The node knew nobody who ran. It is now a stated limit. |
| f28322e | The transport's test of held room. | Agreed: the same workload, and one more demand. |
| 7088046, a0adb40, 8be009e | Harsher seeds from a billion on, more counts, and tests of the checkers. | They only add. Lower seeds draw the same dice. |
| df00dfc, 4acaddb | Reads in the simulator and the checker pass their length. | As the real reader does. Workload and checks are the same. |
| 9ce003a, c627f6a | The sweep's calm also demands that no honest elder is voting, and nobody is still leaving (seeds 1000011138, 1500087). | The old sweep demanded writes of a network that was still changing. Service is now demanded later, but votes and leaves must end within the old deadline, and repair is still timed from the last fault. |
| 5da3c3e, 3c7861d | A vote for nothing, and a prevote for the empty entry, do not count as voting (seeds 1200833, 2007505). | They narrow the rule of 9ce003a, which contradicted `one_liar_starts_no_height`. All that was demanded before that rule still is. The lone elder's repeats are an open bug that the sweep no longer shows. |
| 524835f | The judge follows a handover in which some successors have not said "ready". | A change of type only. The judge never checked those signatures, so only the protocol's own tests hold that rule. |

## The third review

A reviewer who wrote none of the code read these changes to tests and judges, from 65ad896 to a09b958.

| commit | change | verdict |
|---|---|---|
| ddab132 | `audit` passes with a gap from before a merge. | **Loosened.** Without the first split's entry it replayed no entry at all and said "sound", and a rival beside a gap went unseen. 3a41742 allows a gap only on a side that a replayed entry absorbs, and finds rivals there. Such a gap can hide only an invalid entry that a quorum certified, on a side that has ended. It is printed, and shows no broken promise, so it exits with 0. |
| 7d0b679 | The last members of a side no longer go before the merge. | The old test demanded that one copy be left. The new one is stricter: four copies throughout, in four shapes. |
| 7d0b679 | A split need no longer give up on all old holders within 600 s. | The old test demanded what gave a wrong "not found". But it was also the only bound on how long seniors can hold a split up, and they then could for good. 559c37c adds two tests of that. |
| 7d0b679, e388514 | The churn test tried more seeds, and then did not. | Rightly withdrawn. |
| 3fa1517 | The churn test drives `sim scale`. | Harsher, but its lost zone can take a quorum by chance, and it then demands calm. Its ranged reads are gone; the sweep has those. |
| a22ed18 | A fixture grows until it has 16 sections. | It failed in its own setup. The demands are the same. |
| 4a9fdc4, d057462, 153458e, a09b958 | Tests that could not fail now can, or gain a case. | Stricter. |
| 1fd7d65 | The simulator's history accepts a re-founding. | Only the very entry that a scenario has ordered, and the abandoned branch is still judged. Any other is a fork, also for the checker. |
| d3c3ad9, 68189e2 | The judge is indexed for many machines, and checks more evidence. | The same demands, and more. A fork is named once, and a read of several chunks is excused only if one was lost within promise 1. |
| f497729, e85c67e | Faults on the wire also drop TCP, and lanes are counted. | Stricter. |
| 3bdb362, b1868c7, da1a813, dd42b63 | A folder's link, a format's number, the sample's chunks, a page's markup. | They follow deliberate changes, and are no fault tests. |

That reviewer changed these, so another must check them.

| commit | change |
|---|---|
| d46bc0c | The churn test stages a split that overlaps a handover, and demands one of every seed. It skips a kill that would leave more than f of a section's seats dead: seed 0 had lost 5 of 13, and no promise gives calm after that. |
| 95a39b2 | The sweep gives a fresh ticket to a member too, if it reaches no other member and no running node reaches it (seed 1007100123). |
| 3a41742, 6c3ea61 | Fewer entries may be gaps, and the test of wardens runs six seeds. Both only add demands. |

## The fourth review

Another reviewer, who wrote none of the code, checked those, and what came after them.

| commit | change | verdict |
|---|---|---|
| d46bc0c | The churn test stages its overlap, and skips a kill beyond f. | The overlap is stricter: every seed must have one. The old test was wrong to demand calm of a section that had lost its quorum for good. The new rule spares only the elder that would be one too many. At e29569b it spared none in the three seeds, and they also passed with it turned off. The failure of seed 0 was on an earlier tree, and was not replayed. |
| 95a39b2 | The sweep gives a fresh ticket to a member that is cut off in both directions. | The old sweep demanded what the documents exclude: such a node has outlived its contacts. One that any running node can reach still gets no help, and no deadline moves. The seed passes because the test changed, so the limit remains. |
| 3a41742, 6c3ea61 | Fewer entries may be gaps, and six seeds for one. | Stricter, and the old seed is still among them. Against the test before ddab132, two of nine missing entries still give `INCOMPLETE` and not a failure. The documents say so. |
| 559c37c | The test of blind spots draws novices too, and the judge passes over a vouch. | Without novices the demand is the old one. A vouch changes no member. |
| 1fd7d65 | The simulator's history accepts an ordered re-founding. | Agreed with the third review. No sweep orders one, and a test shows that an unordered one is a fork. |
| 33bab8a, 2d4ebbe | Three more kinds of stranger in the flood. | They only add. The limits and the timing are the same. |
| a09b958 | The test of stuck fetches reads a file of one chunk. | The old one could not fail. The demands are the same. |
| cc8356c | A fleet's kill that would cost a quorum is put off, and no longer left out. | Stricter: more kills happen. The test is unchanged. |

`one_source_that_asks_for_junk` was said to be unable to fail. It does fail if the gateway refuses in an overload without ending
the greedy source's requests. It passes if the gateway refuses nobody at that point, so it shows only who is refused.

## How a fleet's reads are counted

A reviewer who did not write it read 2442ea4, which times only the reads of records whose three chunks had been acknowledged.

**It is right, but it was not as strict.** The main job is about saved records, and a read is picked by its start and never by its answer.
The judge still sees every read. But the reads that were left out were counted nowhere, so a fill that failed or came late, or a lost host's
record, thinned the figures unseen. The small fleet's test had demanded bytes for half of all reads, and now passed with one.
Since 55671f9 each row has `reads_of_unsaved`, and the test makes its old demand again. Figures from before then do not say how many were left out.

## The fifth review

Another reviewer, who wrote none of the code, compared every test function, the judge, the sweep, the fuzzers and the plants with 3f693fa.

| commit | change | verdict |
|---|---|---|
| 48050bb | Scenario 26's storm on real processes no longer checks the order. Five nodes that lose copies evenly do. | The old check was wrong: a random order passed it 6 times in 8. The new one tells orders apart, but it was **not as strict**. Nothing checked the order after thirty deaths, and the storm no longer had to leave any last copies. The simulator now checks the first and the storm the second: see [repair.md](repair.md#testing-the-order). On real processes the order is still checked only without deaths. |
| 4bd3815 | The judge lets up to f successors who sit already be silent. | It follows a deliberate change of the rule, and is no wider than that. But no test held the judge to "at most f" or to "none in a split". One does now. |
| 89f1ec1, be2e2b2 | Three doctored records are doctored in another way. | Right: the old ones were not always violations. The same violations are demanded. |
| 92bd20d | `judge --lost`. | Without the flag it is stricter, as a record without an end now fails. With it, only the named host's disks go unchecked, for 180 s, and no loss or denial is excused. It rests on the user's word and exits with 0, so quote such a verdict with its `NOT CHECKED` lines. The run of 9,900 used it for two hosts that hung and were not lost; [scale.md](../docs/scale.md) gives both verdicts. |
| 3aaaad6, 55671f9 | Trials at the end of a run, and the small fleet's reads. | Stricter. The trials do not make up for an idle storm. |
| c12a218 | The fuzzers' lying elder never sat alone. | One liar of one elder is outside the promises. The assertions are the same. |
| 969c5d0 | A test no longer waits for a split while no copy can move. | The split must now wait, by design. The test demands it afterwards, with the bytes and a "not found". |
| 9e78a31, a0abc3e | Repair gets its bytes through after 2.0 to 2.2 s, not 1.7 to 1.9 s. The gauge's model has a buffer. | Not fault tests. The first is a real cost of yielding to readers, in as narrow a window. The gauge's limits are the same. |
| eb075ec, 511a748, 553c68b, 462e9c9, b082f21 | A wish's new shape, shared set-up and arguments, and how plants are built. | No limit, seed or demand changes. |

That reviewer changed these, so another must check them. The doctorings were found by reading: none had failed yet.

| test | the luck that it needed, and the change |
|---|---|
| "0 of 4 elders confirmed" | The first write may be confirmed by the founder alone. All doctorings of a write now take one after the calm. |
| "only 3 holders" | One of five receipts may be a displaced holder's. It now takes one from a proof with just four. |
| "the readiness" | A successor that was ranked last may be silent. It now picks one that never was. |
| "copies, none on" | The fullest disk may be a newcomer's. It now damages that of a node that signed a receipt. |
| "unavailable", "not found, but saved", a fleet's wrong bytes | A read of a chunk that was lost within promise 1, or one that was cut short, may be no violation. They now take reads that gave bytes, and the fleet's one that gave all. |
| "faults" | No luck, but the complaint about "entries under faults" also matched. It no longer does. |
| Scenario 26 | The two checks named above. They only add. |

## The sixth review

Another reviewer, who wrote none of the code, checked those at 0e7aeed. **Neither commit loosens a test, and we found no luck that matters.**

| commit | change | verdict |
|---|---|---|
| 971ae21 | The doctored records. | As strict, by reading each beside the judge. The same checks must object, in the same words or in more exact ones. The run, its seed and the verdict on its true record are untouched. They still need a proof with just four receipts, a successor who is new and fit, and a whole read. A write asks for confirmation at its fourth receipt, so nearly every proof will do; and a record without one of these fails the test. |
| 971ae21 | The judge's rule for silent successors. | It only adds, and its keys are fixed. It failed with each of three plants: f+1 may be silent, one may be in a split, and anyone may be once somebody is ranked last. It does not check that a rank ends with its term. |
| 433fb5a | The real storm must leave some chunk with two copies. | It only adds. The keys are new in each run, so we modelled the choice of victims: each of 31,782 random networks had thirty, and at least 95 such chunks. **It counts holders in the map, where the test before 48050bb counted files.** So it would not notice surplus copies that made the storm milder. |
| 433fb5a | The order after thirty deaths, in the simulator. | It only adds, is deterministic, and fails if there are no last copies. We got the same figures: 345 early copies where 611 may be, and 1,011 if sources ignore the need. It asks for "up to thirty" deaths and does not count them; each of its four seeds has thirty. Its limit comes from measurement, and from no promise. |

On real processes, the order after deaths is still unchecked.

## The sweep and an erased handover

A reviewer who did not write it checked 5885bff against every message of seed 1008800354.

**The old sweep was wrong, and the new one is as strict within the promises.** One of four elders died at 11.7 s. At 19.296 s one elder
decided the handover, and at 19.300 s the whole section lost power. Every member came back a generation earlier, and no message shows the
new one again. At 51.5 s the sweep killed a second of the old four for good. Two of four are no quorum, and promise 3 makes them refuse changes.
The last of the three precommits had arrived only 4 ms before the cut, so syncing before announcing would not have saved the entry.

The new run is the same up to that kill. The old elders then decide the same entry again, and the network calms and repairs. Of 300 seeds
(0 to 149, and 1008800255 to 1008800404), only this one's story differs between the two sweeps. No check or deadline changed.

- The rule is a little wider than its name: it also holds between a handover and its first sync, without a power cut. It changed none of the other 299.
- It does not count an old elder that is still lying, so it errs towards a false alarm.
- The seed passes because the test changed, so the limit remains, and [promises.md](../docs/known-issues.md#limits) now states it. The three elders
  were all up for 1.4 s before the kill, but a starting node waits up to 3 s for silent neighbours. That costs time, and none is promised.

## After 0.2.0

The sections from here on are their authors' own accounts. [The review](#the-review-of-the-changes-after-020) has the verdicts.

## The removal of TCP lanes

These checked only the lanes, and went with them:

- Five of the six tests in `net/tests/transport/lanes.rs`. The sixth, in which calls get their own bytes while others are cancelled,
  is now in `calls.rs` with the same workload, less the wait for a lane before each round.
- In `lab flood`, the strangers who filled or sat on a node's TCP port. A node no longer has one.
- The checker's partitions and loss drop only UDP, and no longer TCP to a port of the same number.
- The fuzzer's decoder of a lane's name. Those bytes are now a malformed header.

## Waits for repair hold promise 5

No workload or seed has changed, and no limit is looser.

| test | before | now |
|---|---|---|
| Every test that calls `Network::await_copies` | It waited 360 s, and again after each bit of progress. A wait for no chunk passed. | 180 s from the last kill, pause or start, whatever the test did in between; without churn, from the call. A success that is first seen later fails. So does a wait for no chunk. |
| The other waits for copies, in `network/{audit,dev,repair}.rs` and `system/{alerts,staff}.rs` | 360 s from the call | 180 s |
| `s26_chunks_with_two_copies_go_before_those_with_four` | If repair was over at its first look, it counted no early copy and passed. | It checks the damage first, watches the disks during the restart too, and fails unless it saw the last quarter of the repair. It then waits for all five copies. |
| `s33_a_section_without_quorum_stays_readable_and_copies_again` | Nothing showed that the victims held anything. | It fails unless their deaths leave chunks short. |

## `s31_full_disks_refuse_clearly_and_new_nodes_bring_writes_back`: the capacity has a new unit

The test gave each node `64 * 1024` bytes, for 64 chunks of 1,024. The capacity now counts what a chunk takes on disk, so the same number
holds 14, and the test failed: 5 of the 40 writes after the section had grown were refused as full. It now gives `64 * footprint(1024)`, which is
64 chunks again. Its seed, its workload and every assertion are as before.

`full_disks_refuse_a_write_clearly_and_keep_what_they_have` had the same cause: in whole blocks, the sample collection that `dev` saves no longer fits
in 100 kB, so the network did not start. Its nodes now have 200 kB. The file that must be refused is the same, and so is every assertion.

## One harness

The runs of `cli/tests/checker.rs` and of `testing/plants/run` moved from `checker` to `lab` with every limit, time, seed and
random draw as it was. Their chunks have the same lengths, but take their bytes from the lab's generator. Node keys are new in each run,
so no run ever depended on those bytes. A listing of a node's chunks now fails on an unexpected error, where it used to skip the file.

## Upload tokens must now have 32 characters

The gateways of the checker, of `system/village.rs` and of `lab/home-fleet.sh` had short tokens, and now have long ones. Nothing else in them has changed.
`the_path_of_a_missing_file_does_not_become_the_token` demanded that `secret` be accepted. It is now
`neither_a_short_word_nor_the_name_of_a_missing_file_becomes_the_token`, which refuses the same five paths and more. The staff's guide has only gained checks.

## A stalled reader no longer holds 4 MiB

Two tests of the gateway filled its buffers with one or two stalled readers, which was the fault that [slow-readers.md](slow-readers.md) mends.
`stalled_readers_hold_a_bounded_share_and_then_others_are_refused` demanded that the third reader of a budget of 9 MiB be refused. It now adds readers until one
is, and demands that this be after 50 and before 145; its bound on the bytes fetched and all else are as before. `a_stalled_reader_is_cut_off_when_another_needs_its_room`
has the least budget in place of 4 MiB, so that its one reader still fills it. The tests' `body` now drops each piece before it takes the next, as a socket does.

## A quorum's "ready" seats a new set

The specification has changed ([ready.md](ready.md)), and these tested the old rule.

- `s16_an_elder_who_fills_every_slot_starves_neither_removals_nor_handovers` asserted that the liar, a sitting elder that is never ready, loses its seat. Its
  "ready" is no longer waited for. What the test guards is that a verdict which takes four ticks is reached although the liar ends each slot early. So it now has
  a successor that is never ready, who must be ranked last within 60 s and never seated, before the same removal as before. With `HEARSAY_WAITS` at zero it
  fails, as the old test did. A first replacement did not, and was thrown away.
- `a_handover_goes_without_up_to_f_who_sit_already_or_are_unfit` is now `a_handover_needs_a_quorum_of_the_new_elders`, beside
  `a_split_needs_a_quorum_of_each_childs_elders`. In `a_handover_or_split_is_refused_if_a_ready_is_altered`, the unsigned case leaves out f + 1 signatures and not one.
- The checker's judge demands more than two thirds of each new set, and its test says so.

## The second custody (`d8d2519`)

The specification changed: nothing says "not found", a copy is deleted only to make room and on any five proofs from ahead, spares are
refilled at once, and a split does not wait for chunks. These tests changed with it. `git show d8d2519 -- testing/sim` has each.

| test | change |
|---|---|
| `denials.rs` (now `displaced.rs`), `bequests.rs` (now `successors.rs`), `strays.rs`, one in `leaving.rs`, `sim exodus` | "Is not denied" became "is read", where a running member has a copy, and "is on five holders within 180 s" once the faults stop. "Is not found" became "costs at most 20 calls". |
| `a_request_to_leave_lapses…` | The replayed wish may be granted now. The node must not say that it has left, and the chunk must return. |
| `a_split_that_waits_for_chunks…`, `an_adult_that_lies_about_strays…` | The split must now happen at once. |
| `an_adult_that_lists_its_strays_to_only_half…`, `one_adult_that_keeps_vacancies_open…`, the unit tests of `losses.rs`, `a_quorum_of_stale_elders_gets_a_saved_chunk_denied` | Deleted with the messages and the check that they were about. |
| `s27` (both) | A node must be short of room to delete. The second now mutes all but four provers, where it muted one holder. |
| `s31` | Members' roles must not change. Their radii may. |
| `s32_two_holders_that_will_not_store…` | A holder with no capacity may shrink instead of being demoted. |
| `s37`, `a_split_moves_nothing`, `is_placed` | Extra copies may stay. Stand-ins fetch each missing spare once, and nothing at a second absence. |
| `a_dead_neighbour_does_not_hold_a_newcomer_up` | The newcomer must have each chunk that it holds, and no longer its spares. |
| `a_write_says_what_stops_it` | The two full holders now have no copy that they could delete. |
| the sweep | A new fault, `LowerCapacity`, which gives every seed another run. |
| the judge's check for a vacuous run | It demands reads that were "unavailable", where it demanded "not found". |

## The judge and the radius

This follows the change of the specification in [custody.md](../docs/custody.md). No run's limits, times, workload or seed changed.

| check | before | now |
|---|---|---|
| Receipts, Placement | The five closest adults. | The first five in the order that the signed radii give. |
| Deletion | All five holders must have been able to prove the chunk. | Any five adults ahead of the node, which is looser, as the rule now is. But a node with room may no longer delete a chunk of its own section at all. |
| Authority | Any petition that its member had signed. | It must name the member's last change, and no radius below the floor. |

## A blindfold that leaked

`nodes_that_have_outlived_their_section_do_not_hide_it` means one section to hear of no newcomer in the other, and
asserts that two stale nodes cannot come back meanwhile. But it dropped only calls *to* newcomers, and let through answers that *named* them. Once
[silent nodes made way for their replacements](tables.md), the section passed those names on, the stale nodes came back early, and that assertion failed.

The test now also drops answers to that section which name a newcomer. Its seed, times and assertions are the same. With its bug put back
(a node that has long been cut off still answers `FindNode`), it fails in 40 seeds of 40, at the wait of 180 s; without, it passes all 40.

## Spares that were any two keepers

`spares_that_wait_for_their_copies_do_not_draw_the_stripes` damaged the last two of `World::keepers`, which is not in
the order of distance. So it mostly damaged holders, and failed in 10 seeds of 40 on 0.2.0's client; a change to the routing table moved its own seed among
those. It now damages the two spares, and asserts that there are two. Its seed, workload and limit are the same. But that limit alone
is met without the rule, so it now also bounds the calls to the spares. We first
[changed the system instead](tables.md#speeds), which made reads slower.

## The simulator's checks of deletions and receipts

No seed, workload or limit of an existing test has changed: `sim sweep` runs each seed as before, and then once more with forgers.

| check | before | now |
|---|---|---|
| `check/deletions.rs` | Any reply of the kind "proof" counted, from any node that was closer to the chunk, in any generation. | A proof counts only if the prover's disk had a sound copy, and a liar's only if it is the true slice. Five must be from adults ahead of the node in the chunk's order, all of one generation that the node had not left when they arrived. |
| The same, for a node that is no adult in the chunk's section | The five had to be closer than it. | It is behind all adults, as the rule for deleting says. **This alone is looser.** |
| The same, for a file whose stamp is forged | No scenario had one. | It is no sound copy, and may go without proofs. |
| `check/writes.rs` | Any reply of the kind "receipt" counted. | Only one with a genuine signature for that nonce. |

The runs with forgers are new, and have changed twice since they were first committed, never because one failed. They gained the fault `LowerCapacity`, at the same
rate as all their other faults together, and the forger gained attacks. So a seed of `sim forgery` replays only on its own commit, as any seed does.

## Writes ask for room first, and have a way round

No seed, limit or workload has changed.

| test | change | why |
|---|---|---|
| `a_write_says_what_stops_it` | In its last case two holders get no write from anyone. Before, they only got nothing from the client. It demands the same error. | The old case now succeeds through a go-between, as it should: `a_publisher_that_cannot_reach_some_nodes_saves_everything` demands that. |
| `s28_a_torn_file_is_never_acknowledged_or_served_and_is_replaced` | It accepts `Lacks` where it accepted `Absent`. | That is the new name of the answer to a write without bytes. |
| The simulator's disk | Asking for the free space takes no time, even on a slow disk. | The request is new. At first it waited behind reads, on real nodes too, and scenario 28 failed because five holders no longer wrote at the same moment. Real nodes now answer it apart from all reads and writes, and the simulator follows. |
| The simulator's check of acknowledgments | A receipt that a go-between hands the writer counts, if the holder's signature on it is good. | Before, a receipt could only come from its holder. |

## A run that could decide nothing

`a_run_under_faults_keeps_the_promises_and_no_doctored_record_does` failed once in three runs with `there are no "entries under faults"`.
Its record shows no fault of the system. The keys had made two sections. One was blacked out from 7 s into the storm to its end. The other lost its quorum
6 s after its first death, which is less than a removal takes, and nobody joined. So the run was rightly refused as showing nothing, and whether it shows anything
depended on the keys. It now has a second round after the same first one, with the same seed, times and checks, so that joins get their turn.

The same test doctored a handover by silencing one new successor. Since a quorum of the new set is enough ([ready.md](ready.md)), that is valid, and the
test failed in four runs of four. It now silences two of four, which is the least that the new rule refuses.

## Two mistakes of the sweep's own

| test | change | why |
|---|---|---|
| `check/deletions.rs` | A proof on its way is filed under its call and its generation. Before, it was filed under its call alone. | The network had duplicated a call, and the prover answered it twice, in generations 90 and 91. The second answer overwrote the first while that was on its way. So the check counted four proofs where the node had rightly counted five. It still demands five true proofs of one generation. |
| `random_faults_break_no_promise_and_reach_the_rare_paths` | Four more runs, in which an elder of each section is silent. The 28 runs before them are as they were. | It demands that some run ranks a member last, and planted elders who are never ready for that. Since [a quorum of the new set is enough](ready.md), one such elder holds nothing up, and the path was reached only by luck. |

## The review of the changes after 0.2.0

A reviewer who wrote none of them went through the diff of every test, checker, liar and wait from 53fe7d7 to 7a026e5.

### Loosened without need, and made strict again

| test | what had been lost | now |
|---|---|---|
| `sim exodus` | It started four reads at each step and no longer looked at any. | A read must succeed if an adult within a reader's reach has the chunk. |
| The simulator's check of repair | It took the order of adults, which now has radii, from the protocol. | It uses the checkers' own. |
| `not_found_takes_every_copy_and_a_quorum` | It had become the same assertion three times, and passed without the walk outward. | `a_missing_chunk_takes_no_quorum…` demands who is asked: a few, or all if a keeper is silent. |
| Five tests in `successors.rs` | They showed that the chunk returns, but not that it stays readable. | They read it while a running member has it. |
| `a_leaver_stays_if…` | "Nobody says that it has left" was checked at one moment. | After every event. Granting the late wish is allowed, as a wish no longer names who has the chunks. |
| `pages_of_strays…` | Its guard against vacuity had gone, and with it every test of more than one page of chunks in the wrong half. | `a_split_does_not_wait_for_proofs` has 60 s for 300, and `s44_more_than_a_page…` is new. |
| `any_number_of_adults_that…` | It kept 1,200 s for a split that no longer waits. | 180 s. |
| `s32_two_holders_that_will_not_store…` | Any node's shrinking passed for a demotion, in all three cases. | Only a refuser may shrink, and only the case with no capacity may do without a demotion. |
| `is_placed` | "And nowhere else" went for all its callers. | It is back where nobody stands in. |
| `s37` | Its guard that four absences leave chunks short, and two do not. | Back, and the second absence must end in removal too. |
| `a_dead_neighbour_does_not_hold_a_newcomer_up` | The count of 50 files. | Back, since newcomers fetch their spares again. |
| `a_write_says_what_stops_it` | Its full holders were chosen to have no files. | The old case passes, and is back. |
| The plant `unproved-deletion` | The sweep no longer had to catch it. | It must, and does. |

Names that spoke of heirs, novices, witnesses, strays or denial have been changed too.

### As strict as before, or as the new specification allows

| tests | verdict |
|---|---|
| The rest of `displaced.rs`, `successors.rs`, `strays.rs`, `leaving.rs` and `refounding.rs` | Same seeds and faults. Each chunk that has a copy must be on its holders within 180 s, and be read. No read is demanded while the only copies are in the other half of a split. |
| The deleted tests of lanes, vacancies, witnesses, lists of strays and the check of "not found" | What they tested is gone. The test of cancelled calls has kept its workload. |
| `s27`, `s31`, `a_split_moves_nothing`, `full_disks_refuse…`, `neighbours_that_agree…`, `s28`, and 503 for 404 in the gateway's and client's tests | They follow the new rules, units and names. |
| `s16`, the judge's and history's tests of "ready", the doctored handover | They follow the new rule, at its edge. |
| The checks of deletions and receipts, in the simulator and the judge | Stricter, but for the rule's own "any five ahead". Filing a proof under its generation counts no false one. |
| The waits for repair, `s26` and `s33` on real processes, the token's and the staff's tests | Stricter. |
| The move into `lab` | No limit, time, default or seed changed. Later, 9bc78ff made a fleet's plan draw again if a host has no node left to hit, which can only add faults. |
| The stalled readers, the blindfold, the spares that draw stripes, the hidden holders of `a_write_says…` | Each was wrong or described the old fault, and its replacement demands as much. |
| Asking a simulated disk for its free space takes no time | It was changed after `s28` failed, but the request is new, and real nodes do answer it on a thread of its own. |
| The checker's second storm, and the sweep's four runs with silent elders | They add to the old runs, which keep every check. Only the demands against vacuity can now be met by the additions. |
| The sweep's new faults, `ReadError` and `LowerCapacity` | They give every seed another run, so `seeds_that_once_failed` is now 55 more random seeds. `found.rs` keeps the cases. |

To see that the converted tests can fail, bugs were planted. Sending nothing in `custody/handoff.rs` fails 11 of them, no walk outward 9, a walk through
the whole section 5, and deleting without proofs both of `s27` and the sweep.

### Still weak

- **`sim exodus --seed 24` breaks promise 5**, as 1 seed in 300 does. The chunk's only copies are on running nodes that were off for 90 generations, and every
  node that they knew has gone. The test runs only seeds 0 to 3, which pass without handing over and without the walk outward. Of 32 seeds, one or two fail without each, so it
  should run those once this is mended. *Since then: [stable contacts](notice.md#stranded-nodes) mend it. The test still runs seeds 0 to 3.*
- **"Stays readable" ends at a reader's reach.** If all say "not here", it asks three members beyond the spares, and four former holders. In exodus seed 220 a read
  failed while the next member had the chunk, and copies were held back. That is the price of 20 calls.
- **The simulator's check of repair excuses any node whose files fill its disk,** though some may now be copies that it could delete. Counting only the others
  fails `s41_a_section_that_fills_up`: after 180 s a stand-in with 200 files of 200, one of which five adults ahead of it have, still lacks a chunk. That
  chunk has five copies, one of them farther out. The stricter check is not in the code.
- **The default is four spares, but scenarios and network tests are held to two**, which keeps their workloads, and the sweep draws at most two.
  With three in every run, 150 seeds of 150 passed.
- **5,000 slow readers.** The test's bound, 1 GiB and 16 MiB a core, was set after its result. The process took 968 MiB, and must now stay under 1 GiB; each reader must
  also get bytes. With the kernel's 219 MiB it is over 1 GiB. And it reads at a tenth of 0.9 Mbit/s, without a cache: at full speed [the only runs failed](slow-readers.md#measurements).
- **No planted bug reaches the judge's check of deletions** on real processes any more, as nodes with room delete nothing. Only doctored records show that it can fail.

## Re-founding without a majority

The rule changed on purpose ([refounding.md](refounding.md)), so the tests of the old rule went with it.

| test | change |
|---|---|
| `history::tests::refounding`, `map::tests::refounding`, five tests in `map::tests::refusals`, and one in `forgery` with its planted bug | They demanded most adults, a trusted parent, at most 64 abandoned entries, and an alarm otherwise. The new ones demand the root, a full set of consents and a higher number. |
| `a_generation_that_leaves_no_room_to_count_on_is_refused` | The bound is now the next thousand million, and was half of all numbers. |
| `the_checkers_reject_a_re_founding_that_the_scenario_has_not_ordered` | It is still rejected, as a fork and no longer for its missing votes. |
| The simulator's check of a mandate | It demands each seat's consent in the place of most adults', and the root's key in the place of the steward's. |

## Checkpoints in the notice

A ticket no longer names a checkpoint, and a checkpoint no longer moves a map that proofs can reach ([checkpoints.md](checkpoints.md)).

| test | change |
|---|---|
| `a_client_never_falls_back_from_its_checkpoint_to_the_genesis` | It named a chunk that does not exist. Now the founder offers a past from the genesis, which must be refused. |
| The simulator's `s23` | It no longer checks that a saved checkpoint is not fetched again, as none is fetched. |
| `a_checkpoint_replaces_a_rival_of_its_own_generation…` | Removed with that rule: a thief's checkpoint could have moved any map. `map::tests::checkpoints` demands the opposite. |
| Three tests in `map::tests::proofs` and `refusals` | They skip by the new call. A checkpoint that would take one half back now moves neither. |
| `s46` on real processes | Its first assertion now prints what it has seen. It had failed once, for a fault in the system ([bugs.md](bugs.md#in-the-protocol)). |
| `a_running_service_lets_readers…` | Stricter: its readers must fetch the map too, and it goes on to replace the key. |
| `a_network_is_founded_joined_and_outlives_its_founder`, `a_map_from_an_old_disk…` | They run `checkpoint --once --key` in the place of `checkpoint --grant`. |

## Nineteen elders by default

The default changed on purpose ([nineteen-elders.md](nineteen-elders.md)). No test's network, limits or seed did.

| test | change |
|---|---|
| `a_section_is_as_well_as_its_members_say`, the simulator's storms, the forgers' run of the sweep, and scenario 26 on real processes | They took the default, and now name the 13 that they had. |
| `a_young_network_has_1_4_7_…`, `parameters_that_cannot_work_are_refused` | They spell out the default, and follow it. |

## Two tests that read old output

| test | change |
|---|---|
| `a_gateway_reports_a_lost_quorum_and_missing_copies` | It keeps `/network` open. `/` has become the collection's page, which does not hurry the count of members. |
| `a_volunteer_follows_the_guide` | It still waits until the node stores megabytes. That line of `node status` now goes on with the default capacity. |

## Names

`serve_behind_https` in `cli/tests/system/staff.rs` now waits until the listing has its entry, where it demanded that of the first answer. The guide now asks for
the listing by name, and a gateway that has just started answers that with a redirect until a quorum has confirmed the name.

## Stable contacts and revocation

| test | change |
|---|---|
| `sim exodus` | The root names a stable contact once the faults have stopped, as `steward init` now does from the start. The faults, the reads among them and the 180 s are as they were. Without it, seed 296 fails ([notice.md](notice.md#stranded-nodes)). |
| The staff's guide | It also founds with a contact, puts the root key away, reads with a ticket that names no live node, revokes, and replaces the steward's key before the quorum is lost. Nothing was taken out. |
| Three new tests in `revocation`, before they first passed | One killed two of four elders at once, and now kills them in turn. One dropped all of an honest holder's answers, for which it was rightly demoted, and now drops only its fetches. The thief who is meant to destroy a record now aims its junk. |

## The review of the changes for names and years

A reviewer who wrote none of them checked the six sections above, and every removed or changed line of a test, checker, liar or fuzz target from 7a026e5 to e7ce45b. This was by reading.

### Loosened, and made strict again

| test | what had been lost | now |
|---|---|---|
| `sim exodus` | The stable contact is the system's own cure, and rightly there. But every seed got it, so no run showed any more that nodes find each other without one. | The test runs its four seeds both ways. **Without a contact the system still fails about one seed in 300.** |
| The judge of real processes (not listed above) | It took any removal that a quorum called a revocation, and did not count it as that of a healthy node. No run revokes anything. | That is a violation. |
| The simulator's check of removals (not listed) | The same. | It is one unless the section's notices revoke something. |
| `a_listing_gives_out_no_denied_link` (not listed) | The browser's page was no longer asked for with its old tag, nor checked for `immutable`. | Both are back. |
| The fuzz targets `relay_list` and `checkpoint` (not listed) | The first no longer demanded that the signed notice is taken. The second no longer gave its checkpoint to a map. | Both do. |
| The fuzzers' liars (not listed) | Any signature passed as the new root's or service's, so a liar could sign anything that those keys do. | Those keys are honest, as the steward's is. |

### As strict as before, or as the new specification allows

| tests | verdict |
|---|---|
| Re-founding without a majority | Each removed demand is one that the new rule drops. What replaces it is tested at its edge, and the steward's key must now be refused. "No room to count on" needs no test, as the number has 32 bits. |
| Checkpoints in the notice | They follow the new rule. The client that must not fall back now faces a real attack. |
| Nineteen elders | True: the checker's runs name their elders, and 14 nodes seat 13 either way. So no storm among the tests runs with the default. |
| Two tests that read old output; the README's, the browser's and the gateway's tests | They follow new routes and words, and demand the same of them. |
| `serve_behind_https` | It would now let a wrong listing pass before the right one. The design allows a redirect there, and the bytes are still compared at once. |
| The staff's guide; the three new tests in `revocation` | The guide only gains. The three never passed in their first form, and the faults that were changed lay outside the promises or missed their aim. |
| The tests of the list of relays (not listed) | They have moved to `notice::tests`, with the same limits and forgeries. |
| The checks of copies and deletions (not listed) | They excuse a chunk only once the scenario has said that it is purged. |
| The forger, `signature_checks`, `s24`, the store's and the transport's tests, `lab` | They follow interfaces, or add demands. The forger has one more attack, so its seeds take other paths. |

## A list that nobody has

| test | change |
|---|---|
| `a_list_that_nobody_has_is_never_adopted…` | It demanded that a write fails while the list is missing. That was the fault ([years-review.md](years-review.md#fixed)), and the write must now succeed. The last write is of a new chunk. |
| The simulator's check of copies | A purged chunk does not count as saved again when nodes that have yet to hear acknowledge it. |

## An audit's count of entries

`an_audit_resumes_reports_a_gap_and_keeps_what_nodes_drop` compared the entries that its audits had read with a map taken afterwards, and once found 39 and 40:
the section had made another entry in between. It now audits once more between two equal generations, and demands the same equality.

## The last review of names and years

A reviewer who wrote none of them checked the two sections above, cc58413, and the lines of tests and checkers that were removed or changed from 3e5455c to adc06a4. This was by reading.
No fault test's limit, timing or seed changed. The only changes of workload are the new chunk and the further audit above, and what the tests gained.

### Rightly changed, but not as strict

`a_list_that_nobody_has_is_never_adopted…` (c4056c3) demanded the fault, so it had to change. But its failing write showed two more things, and no other test was found that does:

- **A node that has neither list refuses a write** (`None` in `check_grant`). If it took any genuine grant, a revoked one too, this test and its new neighbour would pass.
- **The root's new key brings back writes that a missing list has stopped.** They no longer stop, so the last write would succeed without it. `SECURITY.md` cites the test for this.

The repair is a further case: after the notice without a list, add nodes until a chunk's holders are newcomers with neither list. Demand that they give no receipt under
the revoked grant, and that an honest write fails, and succeeds once the key is replaced. It is now `holders_that_have_neither_list_take_no_write…`.

### As strict as before, or stricter

| test | verdict |
|---|---|
| The simulator's check of copies (f7e2546) | The old one called a purge a loss if a late node had acknowledged the chunk again. Only chunks that the scenario itself names as purged are excused. |
| `an_audit_resumes…` (adc06a4) | The old test raced with the section. The equality is still exact, and fails the first time that it is wrong: only a changed generation repeats the audit. The loop has no deadline, so a section that never rests would hang the test and not fail it. |
| cc58413 | Each change adds a demand, and exodus keeps its four seeds and runs them both ways. The liars lose only the root's and the service's keys, which no promise gives them. The simulator still excuses the revocation of any member once the notices revoke anything. |
| `a_volunteer_follows_the_guide` (3e5455c, e7c140d) | Only the line of what is stored can match the new words, and still only with megabytes. Its failure on a small disk was fixed in the program. It gains five steps. |
| `a_section_is_as_well_as_its_members_say` (90e4f57) | It names the 13 elders that it had, and demands the same. |
| `a_running_service_lets_readers…`, `s46`, the staff's guide, `the_questions_withstand…` | They gain steps, a demand or a message. |
| The sweep's `Extra`, the gauge's `trains`, the client's `with_chunks_of`, the lab's `--data-seed` (not listed above) | Options for new tests. The old ones keep their values and their dice. |
| The browser's `rebound.example`, `dist/test`, two plants, the fuzz target `deny_list`, the cache's test of free space (not listed) | They add a case or follow code that moved. |

## Faults of tests on a busy machine

| test | change |
|---|---|
| `an_allowance_is_never_passed…` | It took each file in `chunks/` for 1 MiB, also the sample collection's of 3 kB, and once found 44 MB "fetched" with 39.5 MB used. It now counts whole mebibytes. |
| `a_volunteer_answers_questions…` | Its terminal starts with the default action for SIGHUP. Under `nohup` the node inherited "ignore", and outlived its window. And its stand-in for `systemctl stop` now really waits for the node's end: it looked at open files, which another user namespace cannot see. |
| The lab's `every_lie_is_a_violation` | Its lying gateway yields once before it cuts a reply, so that the lie is always sent. |
| `an_audit_resumes…` | Its loop has a deadline. |
| `the_months_count_is_no_less…` | It saves 48 MiB and not 20. By its address the home keeps as little as half, and once moved less than the 10 MB that the test demands. |

Someone who wrote none of these has read them, without running them, and finds each as strict as before. No assertion or limit has changed. The allowance's test now leaves out only bytes that were
never fetched. With 48 MiB, the count of a home's traffic has less idle traffic in it, but the same bounds. The same reader accepts the new `holders_that_have_neither_list…`: the honest write that fails
is the one that succeeds after the change of key, so the refusal has no other cause.

## `outside.py` took a lost quorum for a fork

It compared all that `status` says of a generation, and that now includes `confirmed`. With seed 21 it so reported four forks, in which only that flag differed. It now leaves that one field out, and
`doctor` has a fork that it must catch. The same record then has no violation. Someone else has read and accepted the change.

## `a_node_joins_comes_back…` took the joiner's rank for granted

Two adults have one seat, and it goes to the one whose address ranks first. An address is a hash that covers the genesis, so any change to the
parameters tossed a coin. If the joiner won, it rightly became the elder, and the test waited in vain for the standing `Adult`. The system was right.
The test now picks an invite that loses, with the same assertions and limit. A second test runs the same steps with one that wins, and demands `Elder`.

## Withdrawals, a capacity and rubbish

`the_last_whole_list_counts…` ended by demanding that nothing is withdrawn between the replacement of the steward's key and the new key's list. That was the bug which `upkeep.py` found. It now demands that the old
list holds until then, and that only the new one does afterwards. The simulator's check of an entry's notices reads four more empty lists at their end.

`a_flag_wins_over_a_variable…` writes its capacity of 1,000 bytes as `1kB`, since a small number without a unit is now refused. It demands the same.

`two_sources_that_send_rubbish…` recorded a weakness, and is now `eight_sources…`: it demands that one, two and seven such sources leave readers something. A hundred take 50 hours, and not 49, to make a node step aside.

`the_thief_of_the_stewards_key_can_destroy…` shows that an attack works. Its thief gave up on a disk of 60 chunks after 60 writes, and needed 57 or 58 for most. So it failed on three of four other seeds, and on its own
once messages had grown by some bytes. He now goes on until the copy has gone, for up to 240. The seed and the demand that no honest copy is left are the same.

## The judge asked for the impossible in two new runs

Both rules were a few minutes old, and both records were judged again without a new run.

- **`notices`** wanted "taken down" from the library's read of one chunk. No document promises that: `get` and the gateway add it, and the library says "unavailable" when all nodes refuse.
  That answer is now right for a chunk that is withdrawn, and for no other. Bytes are still a violation, and so is any error from a gateway, or after an undo.
- **`full`** wanted more copies on some holders than their capacity takes, after a section that was full had lost 26 of its 60 nodes and its quorum. [Promise 5](../docs/promises.md) then means the first five that can serve.
  A node now counts as unable only while a fault beyond a night lasts, and only if it would be full without every copy that it may delete. That left 108 of 426 complaints, which were [the system's](checker.md#the-first-run-of-the-whole-check).

## The lab gave up early, and killed two leavers

- **A calm ended as soon as two more censuses would not fit.** On a starved machine one took 70 s, so the judge was given disks from 2 s after the last fault, and failed them.
  The lab now goes on until the three minutes are over, records the last census that ended within them, and counts at a higher priority. The judge and its limit are unchanged.
- **The signal to leave could hit a process that had not yet set its handler.** The lab now waits until the node has written its status.
- **`homes`** has a fault every 6 s and not every 2.5, as almost no write was acknowledged in its storms. So it is held to show handovers, and no longer merges.

## Two tests of an old disk share their set-up

`stale_map.rs` is now part of `old_disk.rs`. Both tests keep their names, steps, assertions and limits.

## A test that passed by luck

`random_faults_break_no_promise_and_reach_the_rare_paths` demands that some run ranks an elder last, which one seed in twenty does. After a change to leaving none did, with no promise broken.
Its 32 runs and its assertions are as before. In a 33rd, the faults begin only once a silent elder has been ranked last.

## `s47_one_command_restarts…` raced with `dev`'s ticket

Its comment said that the ticket names the founder. But `dev`'s ticket names 16 running nodes, and is renewed every 250 ms. The test kills all but two nodes, and
could read the old ticket. In the run that failed, the survivors came 24th and 27th of 30 in its order, and the command rightly said that no node answers. The test now
waits until the ticket names the survivors. No assertion, limit or fault has changed.

## Tests that `cargo test` leaves to `.ci/run`

The slowest tests are marked `#[ignore = "slow: .ci/run runs it"]`, and their bodies are untouched. The runs of the checker have moved into the binary `network`. More
networks run at once than before, two for each core at most. See [test-time.md](test-time.md).

## A new test that could not fail

`two_full_holders_do_not_keep_a_leaver_in_a_section…` passed on the code before its fix too, as the two holders made room by deleting a spare. They now get no proofs, and the test checks that
they lack the chunk. On the old code it then fails on six seeds of six, and on the new on none.

## `losing_the_journal_loses_the_key_but_not_the_chunks` expects a new error

It expected `NoInvite`, which an empty folder gives too. It now expects `LostJournal`, which names the cause. Nothing else in it has changed. Both reviews below accept it.

## The review before 0.3.0

A reviewer who wrote none of these read every commit from 05ba736 to 4911497 that alters or removes a line of a test, a checker or a harness. For the renames and
the move to `testing/`, the numbers, comparisons and assertions were counted before and after, and none had changed.

**Loosened, and made strict again**

| commit | change | verdict |
|---|---|---|
| 3ed74f3, ceb63cb | `homes` got fewer faults, and no longer had to show a merge. `homes-at-night` got fewer too, which was not listed. | `homes` had failed, also for lack of a merge, so this changed a failing test's workload and demand. Both are as they were, and the calmer run is added as `calmer-homes`. **`homes` has never passed.** |
| d3b80e3 (not listed before) | A write may be refused after the faults if two of its holders are 80% full. | A full section must refuse. But small disks are always that full, of extra copies, so this loosened the runs on unequal disks too. The section as a whole must now be as full. In the one record of `full` its disks averaged 87 to 91%. |
| 6ea9db0 | The judge asks no copy of a crammed disk. | The old rule did ask for the impossible. But any lasting fault, in any section, gave the excuse. Now the node's own section must lack a quorum. Its 90% is an estimate, as a census has no lengths. |
| 6ea9db0 | The library's read of a withdrawn chunk may fail. | The old rule was wrong. But any error passed, and not only "unavailable". Now only that does, and a doctored record has another. |
| aa7ed80 (0e2f92e is the same) | A 33rd random run waits for a ranking before its faults. | The old demand was luck. But the new run meets it by itself, so nothing demanded a ranking under faults. The 300 seeds of `.ci/run` now must have one. |

**Accepted**

| commit | verdict |
|---|---|
| 0a2ed0d | A limit was raised after a failure, from 60 writes to 240. But the test shows that an attack works, no document bounds the thief's writes, and more of them are harder on the system. Seed and assertion are the same. |
| 93e098b | The old test demanded the result of a coin. The new one has the same steps for both results, so it is stricter. |
| ceb63cb, the calm and the leavers | Faults of the lab. The judge still refuses a census that ends after three minutes. The runs that it cut short count as neither passed nor failed by the system, and must be made again. |
| 1036040 | The old assertion demanded the bug. The new one demands more, and the check of an entry's notices demands that the new fields are empty. |
| 4bb3cb5 | Both of its figures record a weakness, both have moved in the defender's favour, and both are still exact. |
| 1c5743e | A race in the set-up. The added wait is before the command under test. |
| 4faefda, 89da188 | No body has changed, `.ci/run` runs every ignored test, and no plant names one without saying so. The slow readers now run alone, which spares them other tests' load, but their own is the same. The libraries' debug assertions are now off. |
| ba0ebc9, ce2da3a | Every step and assertion is there. |
| f59ebbe, 25093a0 (not listed before) | The three independent copies of a chunk's order follow the new rule, and none calls the protocol's. The test of trims follows its rule, and is exact on both sides of the limit. |
| d3b80e3's other changes | The judge now lets pass an ordered re-founding and the loss of a purged chunk. No earlier run had either, and each comes with a new check. |
| f64e02e, f959275 | Both are stricter: one now checks its own premise, and the other demands an error that names the cause. |
| e76cad9, fbc4c2c, aa7ed80's other changes | They follow an interface, or only add. |

## The memory of an audit

`the_memory_of_an_audit_does_not_grow…` failed once in `.ci/run` at `6b07de1`: 32 MiB for 200,000 files, against 17 for one. In twelve further runs that printed their
figures, both took 32 to 34 MiB. So the 17 was wrong: the test looks at a process every 10 ms, and the short audit had grown and ended between two looks.
It now takes the median of five short audits. The limit of 10 MiB and the large audits are unchanged.

## The review of the last changes

A reviewer who wrote none of these read them, and ran nothing. None is looser than what it replaced, and no limit, timing, workload or seed was changed to get a pass.

- **The audit's memory (a946805).** The old baseline was wrong: a look at the kernel's high-water mark can be too low, but never too high. So the median of five is still no more than a short audit
  really took. Five always run, and the large audits still get one try each, against the same 10 MiB. That the 17 MiB was a missed peak is inferred from the twelve runs, and was not reproduced.
- **The lost journal (f959275).** The old test was right for the old error, and follows a deliberate change. It demands one exact error as before, and a folder that never held a node must still give `NoInvite`.
- **f123631 only tightens.** `homes` and `homes-at-night` have their first options and demands again, and `calmer-homes` comes last, so no run's seed moves. Both excuses of the judge gain a condition.
  A crammed disk is excused in a sealed section too, and not only in one without a quorum. The sweep's new demand can fail `.ci/run`; at 6b07de1 its count was 12.
- **138548c only tightens.** It keeps the two full holders and adds the full section. But it still counts extra copies as used room, so it would excuse a wrong refusal in a section whose disks
  are together 80% full of those. Neither this condition nor the one on crammed disks gained a doctored record.

No other entry was marked as unreviewed.

## The last round

Tests and judges that were changed while the bugs of 9196d54 were fixed.

| test | change, and why | verdict |
|---|---|---|
| `eight_sources_that_send_rubbish…` | It asserted a bug as if it were right. What holds is now `a_few_sources_of_rubbish…`, and what does not is in two expected failures. | Sound. The three counts and the month with two sources are demanded as before, and the rest was the bug. |
| `a_side_that_has_been_absorbed_is_re_founded_only_as_part_of_its_parent`, and the simulator's check for false alarms | The first demanded that such an order raise no alarm, which was bug W1. It now demands the alarm, the same anchors, and that the parent's order clears it. The simulator allows an alarm only about a re-founding that the scenario has ordered. | The test is as strict, and the old one demanded the bug. The simulator's check was looser, as it let any alarm about an ordered re-founding pass. It now allows that only while no node has obeyed the order. |
| `retired_elders_can_neither_go_on…`, `a_merge_commit_cannot_undo_its_siblings_entries…` | Each demanded that a map ignore a rival entry of an ended term, and the second that it take a commit without a seal. That was bug W18. They now demand the alarm, and that the true entry is ignored. The second's sibling has sealed. | Stricter: an alarm where there was none, and the true entry is still ignored. |
| `a_header_is_refused_unless_it_keeps_splits_or_absorbs…`, `a_captured_section_cannot_end_another_sections_term` | Their set-ups had a commit without a seal. The first's sibling now seals, and its cases are the same. The second's false commit is now refused, so a re-founding ends the stolen term instead. | As strict. The sixteen cases are the same, and the second still ends the stolen term and then follows the victim. |
| `a_node_keeps_only_the_steps_that_can_prove_its_own_section`, now `a_node_keeps_the_steps_of_the_side…` | It demanded that the 0-side keep none of the absorbed side's steps, which a proof now needs (W18). It demands exactly those steps, once each and in order. | Right. A proof needs those steps, and it pins them exactly. |
| `a_split_leaves_each_child_only_its_own…` | A term's origin now covers the change as well as the parent (W18), so it expects that hash. | As strict: still an exact value. |
| `s46_without_a_service_a_fork_is_only_logged…` | Its rival entry was the founder's, so it demanded bug S16's alarm. The rival is now by four elders. It pins the same limit from both sides. | As strict: 4,095 and 4,096 are both still pinned. |
| `the_guide_leads_from_nothing…`, `the_founders_key_alone_stops_no_writes_once_its_term_has_ended` | The first runs the guide's one new command. The second shares its steps with a new test, and is otherwise the same. | As strict. Only steps were added. |
| `a_change_that_would_not_fit_a_message_is_invalid` | Its oversized state now sheds its bans when it seals (H4), so the set-up adds them afterwards and certifies that. It demands the same. | As strict: the same size, and the same refusal. |
| The set-up of `refound_after_a_merge` | It waited for a ticket with five peers, which can be five of the dead. It now waits for the five that run. Nothing else has changed. | Stricter: it compares the keys, and not their number. |
| `two_prevotes_still_meet_15_entries_or_ten_minutes_later`, now `…a_thousand_entries_later` | It demanded that a double vote be missed after 16 entries and ten minutes (P16). It pins the new limit of 1,024 entries from both sides. | Stricter, and pinned from both sides. |
| The simulator's meter (`count_traffic`) | It follows the transport's new rule for a node's own calls. | Sound. It is a model and no judge, and excuses no more than the transport does. |
| `a_write_says_what_stops_it` | On 2 of 20 seeds one of its two full holders had a spare copy, rightly deleted it, and took the write. It now draws a chunk whose first two holders have none. It passes seeds 101 to 120. | Sound. A holder that can make room is not full. The assertion is the same, and it passed six more seeds. |
| `with_any_tenth_of_all_nodes_run_low…`, `nor_if_that_tenth…` | The two nodes that die were chosen by their distance from one chunk. On 6 and 1 of 20 seeds they shared too little with the low nodes, and on 3 one was a chunk's only keeper that was not low. They are now those that share the most, short of that. Both pass seeds 101 to 130. | Sound, and no easier: the low nodes have more to repair. A chunk whose running keepers are all low is refused to readers by design. No assertion changed. |
| `s49_two_publishers…` | It once ended before the two had raced. They now go on until they have, for 100 more rounds at most. Every round is judged as before. | Sound, by reading. It still fails if there was no race, and only adds rounds. |
| `skipped_chunks_are_not_written_and_the_link_is_the_same` | Removed with `Publisher::skipping`, which was the bug (L6). `a_link_is_put_again_only_if_each_of_its_chunks_is_acknowledged` stands in its place. | Right: the function was the bug. The new test fails each chunk in turn, on both sides. |
| The simulator's judge: `check/copies.rs`, `world/settle.rs`, `load.rs` | Stricter, as it was blind to leavers and excused every full disk ([J1](bugs/blind-sweep.md)). Its unit tests were rewritten with it. | Stricter. Its one new excuse, a write that is refused as full, applies only while a capacity is set, as in the new `sim cramped`. |
| The simulator's judge of removals, `world/watch.rs` | A valid draft is judged when it is first proposed, also if a liar proposes it. It raised a false alarm ([J4](bugs/removal-judged-late.md)). | As strict. The old alarm was false, and an invalid draft still gets no verdict. |
| `a_chunk_comes_back_if_the_only_adult_that_was_to_stay_fails`, now `…only_adults_that_were_to_stay_fail` | Its set-up was the bug [L7](bugs/last-stayers.md): leavers that go with one copy left. Five stay now, and all five fail. What it demands is the same. | As strict. The old set-up can no longer be built. |
| `versions_that_a_re_founding_has_undone_are_brought_back_one_by_one` | It asserted that the versions stay undone when their nodes come back, which was bug L12. Those nodes now stay away, and the rest is as it was. | Sound. The old assertion was the bug. Bringing versions back by hand is judged as before, and the case with the nodes back has tests of its own. |
| The checker's Placement (J3) | It no longer excuses a node at its capacity in a section without a quorum, which hid 610 chunks with four copies. Only stricter, with a doctored record ([journal](bugs/checker-excused-crammed-disks.md)). | Only stricter. The old record of `full` was judged again, and has the 1,308 violations. |
| The checker's Survival (J4) | A chunk may be missing from one census if four holders failed in one window, some by being off and not all for a night, and the first census after their return has it. The old rule failed what promise 1 allows. Five doctored records ([journal](bugs/checker-failed-sound-runs.md)). | The old rule was wrong, and by reading the new one excuses no loss. It shares the old rule's long repair windows ([X5](bugs/judges-excuse-too-much.md)). |
| The checker's Durability and Quorum, for certificates (J4) | The votes must be older than the acceptance by the node that gave the certificate, and the observer prefers the first node to accept. The old rule dated one node's certificate by another's acceptance. Two doctored records ([journal](bugs/checker-failed-sound-runs.md)). | The old rule was wrong, but the new one was weaker: with a late certificate, it passed an entry that no quorum can have made. That is mended. It is still weaker for a single early vote, if the first node does not give its certificate. The old record of `nights` still fails. |
| `testing/promises`: the recorder's leavers | A node whose `node leave` gave up, and that then left and ended by itself, is now recorded as gone. It was taken to be running, so a calm lasted its full 200 s, and the judge could overrate a quorum. | Right, and stricter, as that folder no longer counts. It did not count the copies that such a leaver left behind (D22), and now does. |
| `testing/promises`: the doctor's record for B7 | It was missed when nodes were still leaving in the clean record, as that puts the three minutes off. The doctor now takes those out. The judge is unchanged. | Right. But what it had missed was a real gap: a leaver that went over 20 s into a calm of 200 s left B7 unjudged. That is mended in the recorder. |
| `testing/promises`: B1 and the logs, among liars | New with the scenario `liars`, whose first run failed without it: a liar counts as having a copy, since its receipt cannot be checked. What a liar logs, and its ending, do not count. A run without liars is judged as before. | The old rule was wrong, but the new one was far weaker: six liars of any kind made up the four copies of any chunk, and a liar's panic passed. Five doctored records got past it. Made strict again. |
| `a_gateway_that_was_killed_serves_from_its_disk_while_no_node_runs`, now `…_what_no_node_has` | It demanded what W10 forbids: records served by a gateway that hears from no node. At the point where it killed the nodes, it now deletes every copy of all eight chunks. So the bytes can still come only from the cache. The rest is unchanged. | As strict: no copy is left that could hide a miss, before or after the restart. |
| `a_gateway_serves_from_the_committed_cache_while_no_node_runs`, now `…_what_no_node_has` | The same. The committed node runs, with all its chunks deleted, and the gateway must have fetched no byte. | As strict, and it also counts the fetched bytes. |
| `a_line_holds_before_it_has_been_followed` | It demanded 200 for a file beside a line that had not been followed, which is W13: that file may be a copy of the denied one. It now demands 503 then, and 200 once the line is followed. | Right: the old 200 was the bug. It still demands 451 at once, and 200 in the end. |
| `nothing_is_read_ahead_without_a_cache_or_for_a_head_or_if_it_is_denied` | Its set-up now lets the gateway follow the deny list first, as nothing is served before that (W13). The requests and the count of reads are the same. | As strict: the count begins after the set-up. |
| `a_leaver_does_not_leave_an_extra_copy_to_three_that_may_all_lie` | It cuts two holders off from `Prove` as well as from `Has`, as a leaver now needs proofs of its extra copies ([L1](bugs/leavers-in-a-cycle.md)). It demands the same. | As strict: three holders answer, and the leaver must wait. |
| `the_last_member_of_a_side_notices…`, `a_seal_outlives_elders_that_had_left…` | Their set-ups had leavers drain a section below five adults, which was the bug [L8](bugs/drained-section.md). The elders still leave, and the other adults fail. They demand the same. | As strict. Only the set-ups have changed. |
| `a_batch_of_more_than_128_changes_is_refused` | Its section has ten adults where it had eight, as its batch takes five away and five must remain ([L8](bugs/drained-section.md)). | As strict. The limit is tested on both sides, as before. |
| `s48_the_root_undoes_false_relays…`, and `replace_steward` in `upkeep.py` | `replace-key steward` now needs `--lift` to end a thief's withdrawal. The test also checks that it is refused without. | Sound, and stricter by the refusal. `upkeep.py` was read and not run. |
| `a_member_can_still_hand_on…`, `a_used_invite_lets_a_thief…`, `a_section_that_the_thief_has_captured…`, `a_replaced_key_can_still…`, `s48_a_false_checkpoint_misleads…` | Each asserted a bug as if it were right. That assertion is now an expected failure of its own, and the rest of each test stays. The thief of an invite gets its 120 s in full. `s48` still needs a misled reader, in order to show the cure. | Sound. Every assertion that was right is kept. The simulator's expected failures failed as stated on six more seeds. |
| `a_wrong_key_or_notice_is_refused…`, and the staff's guide in `system/staff.rs` | The root key is now in `steward.root-key`. Only the path has changed. | Sound. |
| the dialogue in `system/joining.rs` | The browser is given a file that leads to the page, so the test looks for the address in that file. | Sound, by reading. `page_secret_in_arguments` follows that file in a browser. |
| `testing/promises`: D1 and D6 | Whether a section had a quorum to remove its dead is now asked just before the last census, and not up to its end. `drained` starts its dead elders in the same millisecond, and so failed for a section that had had no quorum. The rule gains its first doctored record. | As strict. Both rules let one section's lost quorum excuse all the others, which is mended. |
| `testing/promises`: liars, D1 and D6, and the length of a calm | Only a holder whose present lie gives false receipts counts as a copy, and a liar may end only for its ban. A lost quorum excuses only its own section. A calm that does not settle lasts 200 s from its last leaver. Six more doctored records, which the judge had missed. | Stricter, by reading: each excuse is a part of the one before, and a calm is only made longer, while the judge's three minutes stay. A second reviewer ran it: the old judge misses exactly those six records, this one catches all 73, and `liars` passes twice. Accepted, with three gaps. A forger counts as a copy, though its receipts are true or invalid (both runs pass without that excuse). Only the time after the last leaver is judged, so a leaver that goes in the added time can erase a miss that the old rule would have reported. And a leaver whose command was ended after 400 s is not seen to go, which failed `slow-wild`. |
| The checker's Durability and Quorum, at the first acceptance | Some quorum must have been able to vote by then, whichever certificate the record has. An innocent record in `a_run_under_faults…` forbade any violation of Quorum, and now only the one about signers, as its partition can also cut an earlier term of two or three elders. | Sound. The new check only adds objections, and the doctored records still demand the old ones by their words. The innocent record does cut the quorum of an early term, and `an_entry_that_no_quorum_can_have_made…` demands no objection at all to one that does not. |
| The checker's `lacks_room`, and the simulator's judge of revocations | Only stricter ([X4 and X10](bugs/judges-excuse-too-much.md)). | Only stricter: `lacks_room` counts no more bytes than before, and the judge of revocations accepts only some of what it did. |
| `two_founders_with_one_key_fork…`, the twins of `years.rs`, `a_node_starts_from_the_committed_folder…`, the staff's guide, and the lab's founder | Each starts a copy of a lone elder's folder, which no longer votes. Their set-up now runs `node vouch` on it. No assertion changed. | Sound. Each starts a copy on purpose, and no assertion changed. |
| The sweep's fault "old disk" | Every other node now notices that its journal is a copy. It counts among the f as before, and the dice are the same. | Sound. Half of the nodes still do not notice, so both paths are swept. |
| `a_book_refuses_a_contact_that_is_forged_or_no_newer` | It demanded that the first of two contacts with one version stays, which was the bug. Now the one with the greater signature does, and the other is refused. | Sound, and as strict. |
| `a_map_from_an_old_disk_is_never_shown_as_current` | It took the old map from a lone restored node, which now gives none. It asserts that, and then restores a second node, so that the two give the old map. All earlier assertions follow. | Sound, and stricter. |
| `ways_to_read` in the simulator's `takedowns.rs` | It counted the refusal "still catching up" as getting bytes. A node that has just restarted now says that to reads. Its proofs and fetches must still be refused. | Weaker: it took "still catching up" for a refusal of any of the four requests, so a restarted node's stored list went unchecked for reads. Made strict again: see its next row. |
| `rings` in the simulator's `successors.rs` | Its set-up failed if one of the first nodes, which may be an elder, happened to lie among the rings. It now draws a chunk with none so near. | Sound. Only the set-up changed. |
| `the_thief_of_the_stewards_key_can_destroy_a_record…`, now `a_record_outlasts_a_thief_who_surrounds_it…` | It asserted the loss as if that were right. It now demands an honest copy, and is expected to fail. Its steps are the same. | Sound: the same run, with the assertion turned round. It fails on three other seeds too. |
| `ways_to_read`, again | It asks again while the answer is "still catching up", and then demands "not here", as it did at first. | Stricter: "still catching up" no longer passes for a refusal, and a node that says it a hundred times fails the test. |
| `a_node_serves_nothing_withdrawn_while_it_waits_for_a_list…` | On 3 of 12 seeds the founder did not keep the second chunk. It now takes a node that holds both. | Sound: two sets of five holders among eight nodes always share one, and the assertions are the same. |
| `a_node_with_an_old_disk_gives_no_map_and_no_record_but_refuses_no_repair`, now `…gives_a_stranger_no_map_and_no_record` | It demanded that a *stranger's* fetch is served, which was part of W3. It now demands a refusal, and `…refuses_a_member_no_repair` has a member fetch. | Sound: the old test demanded the leak. The new one shows that the node is still catching up when it serves the member. |
| `s49_two_publishers…` (real processes), and the lab's load on names | Their commands get the hidden `--no-wait`. A command now waits 5 s before it announces a version (W8), which would have thinned out their races. With the flag, their pace and their judges are as before. | As strict: the flag gives the timing that they had. `new_version_gives_404` tests the wait. |
| The made-up nodes in `audit::tests` (`count`) | They also answer the request for a stamp, which an audit now makes before each proof (W5). The one with other bytes gives it too, so the proof must still find it out. The assertions are unchanged. | As strict: the false claim is still found by its proof alone. |
| `a_purged_chunk_is_not_refused_between_a_later_withdrawal_and_the_purges_list` | It asserted W10's gap as if it were right. `a_purged_chunk_stays_refused_while_the_purges_list_is_on_its_way` takes the same steps and more, and demands a refusal at each. | Sound. The old test demanded the bug, and the new one demands more at each step. |
| An outside review's test of L13 with a purge, not adopted | It had the root sign a version's record away without the command. `what_could_be_a_versions_record_is_never_purged` shows that the command never does. | Sound for the command, with the record saved and unsaved. Elders still vote for such a version if the root signs that by other means. |
| `written_by_one_answer` | It passed without the rule of four holders. A second part now needs that rule, and the first is as it was. | Stricter. The first part demands what it did, and in the second only the rule of four holders stands between the spares' stamps and a withdrawal. |
| `a_proof_counts_only_while_its_prover_stays` | On some seeds its leaver was an elder, whose request the set-up cannot hold back. Its chunk now has no elder among its keepers. It demands the same. | As strict: only the choice of the chunk has changed. |
| `a_leaver_does_not_wait_for_ever_for_a_copy_whose_bytes_are_wrong`, now `a_leaver_waits_for_a_last_copy_that_reads_wrong…` | It demanded that a leaver go with a last copy that reads as corrupt, which may be sound ([L9](bugs/leaver-skips-unreadable-copies.md)). It now demands that it wait, and go once others have the chunk. | The old one demanded that a possibly sound last copy be given up. The new one is stricter on keeping it, and has the same 180 s for leaving once others have the chunk. |
| `two_prevotes_still_meet_15_entries_later`, now `…15_entries_or_ten_minutes_later` | It asserted that a double vote is missed after 17 entries in no time, which was bug P16. Those two cases now have a minute between entries, and two more try the limit of ten minutes. | Sound, and stricter: it pins both limits from both sides. |
| `s47_one_command_restarts_two_sections…` | It re-founds two stopped siblings, which the command cannot tell from bug W1 and now refuses. Its command line has gained `--unmerged`. Nothing else has changed. | Sound. It is still one command, and no assertion changed. `refound_after_a_merge` demands the refusal without the flag. |
| `root_notice_rolled_back` | Seven commands from a backup had to be refused with "undo a purge". A notice with more purges is now the later one. So the two `announce`s must be refused as too old, also from a backup that has replaced a key, and the five that sign must succeed and keep the purge. The purged bytes must still be refused at the end. | As strict: the refusals were a means to keep the purge, and each command must now keep it, in the folder and on the network. |
| The set-ups of `s47_one_command…` and `refound_after_a_merge` | They added nodes at random until the root split. Now and then one half was so large that it split again, and s47 then waited in vain for a third section to die. Each half now gets the same number, which makes the 24 and 20 nodes that they began with. No assertion or limit changed. | Sound: the sizes and parameters are the same, and five adults are killed, as they were in a half of ten. |
| `an_audit_without_a_link_notices_a_lost_record` | It passes now, so it is no longer expected to fail. Its steps are the same. A twin for a record under no name is expected to fail. | As strict: the same steps and assertion, which must now hold. |
| `filled` and `assert_full_nodes_make_room` in the simulator's `full.rs` | They take a seed, so that expected failures can try several. | Sound: the tests that used them keep their seeds and assertions. |
| `a_full_disk_refuses_the_chunk_and_harms_no_other` | It put a chunk that was already there, and demanded "full". Such a chunk now needs no room ([L14](bugs/sound-copy-never-served.md#the-attack)). It demands "full" for a new chunk, and still that the old one is unharmed by both. | As strict. It also demands that the refused chunk leaves no file. The one that needs no room is hashed whole and synced before `put` succeeds. |
| `two_holders_that_have_each_other_cleared…`, `four_neighbours_that_invent_chunks_do_not_shrink_a_newcomer…`, `every_holder_of_a_full_section…` | Expected failures. The first two passed on some seeds: the first's liars now stagger their complaints, and the second tries twelve seeds. The third is no longer left out as slow. No assertion changed. | As strict. The liars are stronger, more seeds are tried, and the limit of 900 s and the assertions are the same. |
| The set-ups of the lab's flood, and of `s33_a_section_without_quorum…` | Both demand that no entry at all follows, and the flood once failed on an empty one. It came 6.03 s after the set-up's last entry: the heartbeat that is due when an elder has missed a vote (`SUSPECT_GAP`). They now begin once no entry has come for 10 s. What they demand is the same. | As strict. The old set-up could end with an entry due, which the design asks for and the assertion forbids. The flood's load and length, and the comparison of the whole map, are the same, and so an entry that the flood causes still fails it. Neither form has a section vote during the flood on purpose. |
| The ports of `lab run`, and `free_port` in the tests | Two runs at once could draw the same block of ports, and one then took the port of the other's node while that was down. That failed the storm with liars in `.ci/run`. Each run now reserves its block, and the tests' own ports lie above those. No limit, timing, workload or seed changes. | As strict: a node that cannot listen is still a crash. The cause is confirmed: `a_run_on_unequal_disks…` failed in the same `.ci/run`, in the same block. Three runs at once got three blocks. A run of over 500 nodes still spills into the next block, and `free_port` still reserves nothing, so two test programs could, rarely, pick one port. |
| The ports of the three plans for a fleet (`play`) | They began at a port that the system had handed out, so any socket could take that of a node which was off. That failed `a_planted_fleet_of_homes…` in `.ci/run`. They now reserve a block as `lab run` does. Nothing else changes. | As strict: the plans and assertions are the same, and the largest needs under 100 ports. With this change the three passed side by side, each in a block of its own. |
| `a_purge_that_was_never_signed_does_not_ride_on_the_next` | Its set-up moved a withdrawn file with `mv`, which now refuses that. It publishes the same tree as a publisher's own program would. The assertions are the same. | As strict. It publishes the tree that `mv` made, and no assertion differs. |
| `the_ticket_of_a_backup_that_has_signed_offline…` | As an expected failure it waited for the revoked grant to write, which now takes the whole six minutes. It asks instead whether a node would take anything from that ticket, and then tries one write. | As strict. A ticket from which no node takes anything can lift nothing however long one waits, and the old bug fails that at once. |
| `Replaced::new` in the history's tests, and `replace_key` in the scenarios | They build the root's list by hand, and now add the terms as the command does. No assertion has changed. | As strict. The list now has the terms under another name and node than the thief's, and a new test shows that the true ones pass. |
| `a_client_that_was_suspended_for_a_month…`, `a_new_client_gets_in_just_after…` | As their comments foresaw, the first now tells the client how long it has slept, as a driver does, and the second announces the first checkpoint with the key, as the command does. The assertions are the same. | As strict for the protocol. But they now do the drivers' and the command's part themselves: the command has its own test, and no test shows that a driver tells the time asleep. |
| `a_wrong_key_or_notice_is_refused…`, `the_services_key_is_replaced_while_a_thief…`, `all_three` in the notices' tests, and the sample of a notice | The first two took offline notices from the folder's ticket, which no longer has them. One now reads the file `notice`, and the other makes the thief's ticket from it. The last two sign with a minor step, and so keep their numbers and bytes. No assertion has changed. | As strict. The same notices reach the same assertions. |
| `written_by_one_answer` | Its set-up drew chunks until the one elder was the second to fifth holder. If the elder is alone in its half of the addresses, as in one network of 64, no such chunk exists and the test never ended. After 200 draws it now starts another network. Nothing after the set-up changes. | As strict, by reading. It starts anew only before any write, fault or assertion. |
| `s47_one_command_restarts_two_sections…` | It kills 22 of 24 nodes, which destroys chunks of the sample collection. `audit` now looks for those if the name has survived, and rightly fails; it used to see only chunks that had a copy. The test now lets it miss chunks of which the census after the deaths found no copy, and nothing else. | The old test was wrong. The first replacement also excused records that were saved after the census. It no longer does, on which condition it was approved, by reading. |
| The simulator's transport, and `one_elder_cannot_stop_a_section_on_slow_links_with_a_large_entry` | The simulator now gives a note up when the transport would ([H17](bugs/large-notes-never-arrived.md)), and counts answers and stored uploads against an allowance as the transport does ([S17](bugs/rubbish-uses-up-an-allowance.md)). The test's body has become a function of the uplink's speed, and is otherwise as it was. | As strict, by reading: the test keeps its speed and its assertions, and the simulator now drops more notes, by the transport's own function. It shuts sources out by the transport's rules, but counts an upload only once all of it has come. |
| `what_the_machine_has_is_not_evicted_and_what_is_evicted_does_not_reach_it` | Its one source gave seven eighths of the quota to the machine, which is [no longer allowed](bugs/places-that-one-source-could-hold.md). A third source now has one of those eighths. The assertions are as they were. | As strict, by reading: seven eighths are still with the machine, one claim is still evicted, and it still cannot settle. |
| `a_copy_contradicts_no_vote_that_only_a_liar_holds` | It was an expected failure, with four seats and 30 s. That case is kept, and seven seats for 600 s are added. The honest elders' votes are now held for the first 10 s, so that the slot is open when the copy is back, and after that an entry without the copy ends the test. Four seats for 600 s still fail, as `a_copy_that_its_section_cannot_do_without…`. | Sound. It covers less than the old name promised, but the rest is kept as an expected failure. |
| `testing/promises`: the set-up of `undone` and `came-back` | It built its case only if the founder happened to be no elder, and so was among the nine survivors. Otherwise no ticket or gateway named a running node, `steward refound` said that too few answer, and the run broke off. Now the founder always survives. Where it is no elder, nothing has changed, and the judge is the same. | As strict. The nine still sleep through both versions, and the judge is the same. Where the founder is an elder, one old elder now survives, and six of seven are still lost. That case has since run twice, and passed. No scenario now tries a re-founding for which no ticket or gateway names a running node. |
| `testing/promises`: a partition of nobody | If every elder of the chosen section was hit already, the recorder cut off an empty group, `nft` refused that, and the run broke off. That turn is now skipped, as for the other kinds of fault. The same random numbers are drawn before it. | As strict, by reading. Only a cut of nobody is skipped, after the same draws, and such a run had no verdict before. |
| `testing/promises`: the watcher's address in `greedy` | The recorder's `status`, about once a second, came from the address of the readers that are judged. With no greedy reader at all it moved 2.6 MB at some nodes in 90 s, and a `put` from that address then failed. So a failure did not show that one source had stopped another. The watcher now has its own address. The greedy reader, the allowances, the reads and the judge are the same. | As strict. D65 is about one source stopping another, and the watcher shared the victim's source. Its answers are still judged. With this change the scenario still failed before the fix of P27, and passed after it. |
| `testing/promises`: eleven keepers | The default is now six spares. So `ghosts` moves eleven keepers and not nine, or two would have stayed readable. `drops`, `worst-drops` and `hoods` wait for eleven copies of each chunk before their faults, as they did for nine, and for at most the same 90 s. | Right for `ghosts`, and the waits are as they were. But it was not enough: six neighbours then left five copies, so `worst-drops` repaired nothing (see the row after the next). `hoods` still takes eight neighbours, which leaves three copies where it left one. It still tests repair, and `last-copy` tests the last copy. |
| `testing/promises`: wget in `mirrored` | Its command follows the readers' guide, which has gained `--no-iri --content-disposition` for W26. It also mirrors two more files, `x%41` and `xA`. The guide's old command still fails. | As strict for the documented command, whose options it has, and two files more. Whoever keeps the old command still loses such a file, as with any web server. |
| `testing/promises`: seven neighbours in `worst-drops` | With six spares, the loss of six neighbours left five copies of every chunk, so the run passed with nothing to repair. It now takes seven, the same six and the next, which is still under 5% of 150. The links, the limits, the seed and the judge are the same. | Stricter, by reading: one more death, and nothing else has changed. It now fails, by P9. |
| `a_members_probes_do_not_pass_an_upload_limit` | It was an expected failure. Now that the limit holds, its 6,000 answers would take over ten minutes, so it stops after 14 s. The assertion is as it was, and without the fix it fails within a second. | As strict, by reading, on a machine that makes 160 round trips a second on loopback. On a slower one it would pass without the fix, and never fail with it. |
| `a_huge_chunk_that_does_not_exist_makes_nobody_full` | The answer to an offer now also has the node's room. The test demands `full: false` as before, and ignores the new field. | As strict: the field is new, and the old one is still demanded. |
| `demand_service` in the simulator | It excuses a write that is refused for full disks, if some disk has a limit. That error is now two, `Full` and `FullInOutage`, which arise in the same cases as the one did. It excuses both. | As strict: `FullInOutage` arises only where `Full` did. |
| `a_publisher_that_writes_to_single_holders…` and `a_publisher_that_poses_as_a_node…` | Some fifteen of their 600 chunks had room on four holders, so anyone may save them. Those alone leave saved chunks short on one seed in twelve, also after an honest publisher ([the numbers](bugs/room-for-repair.md)). Now all 600 are chunks for which two holders have no room. The seeds, faults and assertion are the same. | Less strict. The old workload fails on its seed 45, and lets in a few chunks that an honest publisher would keep back. It is back as an expected failure, `a_publisher_that_sends_any_chunks…`. The two narrower tests stay, and fail without the fix. |
| `s38_a_provider_of_many_ranges…` | It demands exactly as many seats for the provider as a zone may have. That is one fewer [now](bugs/zone-and-one-more.md). | As strict: it still demands one exact number, and the old one was the bug. |
| `a_section_survives_the_loss_of_its_largest_zone_and_one_more_elder` | It passes now, and shares its set-up and its assertion with a second test, through two functions. The steps are the same. | Stricter: the same twelve sections, steps and assertion, and now all must pass. |
| `last_copy_on_a_revoked_node`, the set-up of L17's three tests | Its network now has a stable contact. Without one, the expected failure failed under a live grant too, as the node found no section. Seeds, faults and assertions are the same. | The expected failure did need it. But the two tests that passed had shown a hand-over without a contact, and no longer did. They have their old set-up back, and only the expected failure and its control have the contact. |
| `an_audit_without_a_link_notices_a_nameless_record_that_every_node_has_forgotten`, `…_a_lost_record_of_an_earlier_version` | Both need nodes that have forgotten the record, so they now delete each [index](bugs/far-copies.md#after-a-restart) too. The first one's old steps pass, as `…_that_was_lost_before_a_restart`. | As strict. With the index, the second would pass without any walk of the versions. The first one's old steps are kept, with the same assertion. |
| `World::delete_file` | It went through the node's own deletion. Now the simulated index keeps the chunk, as the real one does. | As strict, and nearer to a real disk. The judge is told of the loss as before. |
| `one_elder_cannot_undo_a_demotion` | It passes now, and shares its set-up and its assertion with a second test, through two functions. The steps are the same. | As strict: the same steps and assertion. |
| `short_reads_at_every_keeper_do_not_stop_get…`, `gaps_on_many_paths_do_not_make…` | Each shares a part of its set-up with a new test, through a function. The steps and assertions are the same. | **As strict.** A second developer compared both with their old bodies: lines have only moved. |
| The 5,000 slow readers at their full speed | A second test beside the first, and one more figure in the measurement. | **Stricter.** A second developer read it: the first test is untouched, and wrong bytes and every other status than 503 count as wrong. The new one would pass if all were refused, but the first would not. |
| `many_sources_that_each_write_one_chunk_slowly…` | It was an expected failure, whose writer differed in nothing from the flood. That now has a grant, as every real writer does. The node answers pings while it fills, as a second test shares the set-up. The flood and the assertion are the same. | As strict, by a second developer. No real client uploads without a grant, and the flood, the 12 refusals and the time limit are the same. It no longer covers a writer that has none, which is another section's repair, and the journal says so. Four more uploads at once were added. |
| The disk in `power_loss.rs` | After a folder's sync is lost, what it names is kept open. Otherwise a folder that was removed and made anew got the same inode, and was taken for unchanged, which no real disk does. | As strict, by a second developer's reading. A name that is left alone after the lost sync keeps its inode, and is still lost. Only one that is made anew now counts as changed. |
| `uploads_that_are_not_stored_use_the_hours_trust_up…` | It passes one more argument, for a source without a grant. | As strict, by a second developer's reading: the numbers and the assertions are the same. |
| `a_pass_has_its_committed_bytes…` | Its fixture was signed for the default network, which then got six spares, so it failed. It now has parameters of its own, like the protocol's fixtures, and was written afresh. Only the two signatures differ. | As strict, by reading: only the parameters are fixed, and the bytes are still compared. |
| `a_late_proposal_has_all_but_the_joins_and_versions` | It demanded such a proposal after any f+1 failed rounds, which [shut slow sections](bugs/revoked-grant-writes.md). Its elder now first ignores a revoked proposal. The assertion is the same. | As strict about what is left out. The case that it gave up was a bug, and `a_section_whose_proposals_are_always_late…` demands the opposite there. |
| `versions_come_back_to_both_halves_of_a_section_that_has_split_meanwhile` | Its body has become a function that a second test shares. Its steps and its assertion are the same. | As strict: with no side lost, the function kills nobody, and the seed and the steps are the same. |
| `testing/promises`: a forger's receipts | A holder that lies as `forger` counted as a copy for B1, though its receipts are either true or invalid. It no longer does. The old judge misses the new doctored record. | **Stricter.** A second developer read the forger: it only tampers with its node's own reply, or signs for another network, so none of its false receipts verifies. With the change taken back, the judge misses the doctored record. A clean record of `smoke` passes. |
| `testing/promises`: leavers that take over 400 s | The recorder ended `node leave` then, and never saw that node go. So it counted as running, and the three minutes began while nodes were still leaving. The command still ends at 400 s and is judged as before (D22), but the node is watched until the run ends, and its departure is recorded. This puts the three minutes off, as every other departure does. The doctor has a record that must fail 181 s after such a departure, and one that must pass at 176 s, which the old judge fails. | **As strict as B7, which the old judge overstated:** a departure is churn. A second developer saw the record at 181 s caught, and the one at 176 s pass, which fails with the change taken back. Only an exit with 0 counts as a departure, and the recorder ends nodes with SIGKILL alone, so no fault can pass for one. The wait for a slow leaver is no excuse, by the next row, and D22 is judged as before. |
| `testing/promises`: a miss of B7 before a late leaver | Only the time after a calm's last departure was judged. Now each stretch of over 180 s without one is. The old judge misses the new doctored record. | **Stricter.** It only adds checks. A second developer took it back, and the judge then missed the doctored record. |
| `testing/promises`: a gateway's lag behind a name | A lag of under 5 s behind an announced version was only a note, outside `name-lag`. The documents now promise none (D80), so it fails every scenario. The rules for 5 s stay. | **Stricter.** A note became a violation, and both older rules are as they were. A second developer took it back, and the judge then missed the doctored record. With all four changes it catches 117 of 117. |
| The checker: repair windows, rot, removals and withdrawals | Four exemptions [are gone](bugs/judges-excuse-too-much.md). Their four expected failures in `made_up.rs` now pass, and each has gained innocent twins. That of the window has also gained a first look at all five holders, without which nobody can know that it has closed. | Accepted, by reading: each rule is stricter than the one before ([the attack](bugs/judges-excuse-too-much.md#the-attack)). |
| `lab run`: a look at the disks | It lists the nodes' files before each fault that destroys copies, which puts that fault off by the time that this takes. The plan's draws are as they were. | Accepted, by reading. The look draws nothing, and bears with files that go meanwhile. |
| The simulator: rot, and tries | No reader shows a node its damaged files any more. After the faults each read and write has one try, also among liars. A lossy network must first pass the old demand, and then the new one without loss. `the_sweep_demands_that_a_calm_network…` was an expected failure, and now expects the judge to object. | Accepted. The old demand is still made first. A doctored run now shows the rule for rot, and passes the sweep if the reader is put back. |
| `sim exodus` | Far copies bind a read unless messages are held back. The stable contact for all has become a fresh ticket for those who know nobody, given after the dead have restarted. The faults of a seed are as they were. A second run, without held messages, has the contact. | Accepted. It also helps all who are lost at once, which was changed after seed 276010 had failed. That is [still stricter](bugs/judges-excuse-too-much.md#the-attack) than the contact for all. |
| The two runs of `slow_readers.rs` | They take turns. CI gave them two threads, so the new one filled the machine beside the one that had always run alone. Workloads and assertions are the same. | As strict, by reading: the lock only orders them, and each network is stopped before the lock is let go. |
| `repair_is_in_time_after_six_neighbours_have_gone_at_once` | It passes with the new default of six spares. Its steps are the same, in a function that it shares with a new expected failure for eight, which also checks that a quorum is left. | The steps and the limit are the same. But six of eleven keepers leave five copies, so it now shows the spares and asks little of the links. Seven of 48 passed when run once by hand. |
| `sections_too_small_for_all_spares_take_as_many_as_fit`, `a_made_up_chunk_costs_at_most_20_calls…` | Both also cover six spares. With a `--merge-at` of 10, five now fit. | As strict. The one changed value is the intended change, and the limit of 20 calls stands. |
| `four_neighbours_that_invent_chunks_do_not_shrink_a_newcomer_with_room` | It passes, so it runs all twelve sections and is marked slow. | As strict. Only the marker has changed, and CI runs the slow tests. |
| `every_holder_of_a_full_section_has_its_chunks_after_a_third_have_gone`, `all_get_below_their_capacity` | They were expected failures. They now run through all their seeds, and so are marked as slow. Nothing else has changed. | As strict: the diff changes only the marker, and CI runs the slow tests. |
| `a_few_lost_messages_do_not_keep_a_full_node_from_making_room` | It was an expected failure. It now runs through all its 40 seeds, and so is marked as slow. Nothing else has changed. | As strict: the diff changes only the marker, and CI runs the slow tests. |
| `chunks_of_failed_writes_do_not_keep_saved_ones_short_of_copies` | It was an expected failure. Its steps are the same, in a function that a second test shares. That one has a new publisher for each ten writes, and is the expected failure now. | As strict: the first test keeps its one publisher, its seed and its assertion. |
| `audit_says_when_a_holder_has_no_room` | It waits until the node has taken up its lowered capacity, as the `put` could get in first, and then nothing was short. | As strict, by reading: the set-up was wrong, and the assertion is the same. |
| `the_readers_guide_works_and_wget_and_rclone_mirror_a_collection` | It has three more files, with `%` in their names or beside one ([W26](bugs/wget-and-percent-signs.md)), and runs the guide's `wget` with its two new flags. The assertions are the same. | Stricter, by a second developer's reading. No file is gone, each copy is still compared whole by `diff -r`, and the flags come from the guide's own line. |
| `a_put_is_refused_if_the_sync_of_another_has_lost_its_name` | Its set-up loses a deletion's sync of the folder. That is now the second sync, as the index comes first. The set-up still demands that the deletion fails, and the assertions are the same. | As strict, by reading. A lost sync of the index only warns, so the demanded failure can only be the folder's. |
| The record of power cuts (`lab host`, `lab healed`) | A fault from outside named no node and had no length. So the newer check of removals took nodes without power for healthy: 17 times in a trial of 80 s (seed 1, at 8f69dae). It now names the host's nodes, from their last log line or from the start of the cut. The judge is unchanged. `the_checker_objects_to_the_removal_of_a_healthy_node` has three more records: such a fault excuses no other node, and no later removal. | As strict for lost chunks, by reading: such a fault is no failure in a repair window. The judge now also takes the named nodes for away during the fault, as it does for a kill. A cut is dated from the host's last log line, so after a quiet spell a wrong removal of that host's nodes just before the cut would be excused. |
| `restoring_a_withdrawn_version_whose_top_is_spared_gives_no_chunk_a_new_path` | This expected failure demanded that `restore` refuse. [The fix](bugs/purge-takes-earlier-versions.md#withdrawals-that-a-publisher-cannot-see) is in the purge, so `a_withdrawn_version_that_can_still_be_restored_spares` has the same set-up, purges, restores, and demands the record's bytes. The test of a part shares that set-up and keeps its assertions. | As strict, by a second developer's reading. The old test named one way to keep the record, and the new one demands that it is not purged and can be read after the `restore`. |
| `s49_two_publishers…` (real processes) | It demanded that the gateway had moved on by the time of the split. Once that came under 2 s after the gateway's start, and a gateway may lag by 5 s. It is now watched until 5 s after the last version, and must then give exactly that one. | Stricter, by reading. The old assertions all stay, and the last version is now demanded, after the lag that is promised. |
| The checker's Placement, for a full holder without a quorum | It asked the impossible in `nights` (seed 179511, at 8f69dae). A disk of 4 MB stood in for dead elders, was a holder of all its 260 files, had 105 kB free and lacked 518 kB. Only a quorum can grant a smaller radius, and the seven chunks had ten copies or more. Promise 5 then means "the first five that can serve". Such a node is now passed over, if it has no spare or extra copy, what it lacks does not fit, and the next five do have the chunk. So unlike the excuse of [J3](bugs/checker-excused-crammed-disks.md) it cannot hide a chunk with four copies. `the_checker_passes_over_a_full_holder_only_if…` has five doctored records. The record of `full` of that day keeps 1,337 of its 1,374 violations. J3's own record is in an older format, and was not judged again. | The old rule was wrong there, and the new one hides no chunk with under five copies, by reading. It is wider than needed: a node is passed over if all that it lacks does not fit together, even if much of it would. That holds only while lasting faults keep its section from deciding. |
| `a_list_is_not_held_up_by_peers_that_have_fallen_silent` | A node now goes through its peers from its own key on, so the set-up sorts them that way. The one with the list still comes last, and the limit is the same. | As strict, by reading. The order is that of `sources`, and five waits of 10 s would still break the limit. |
| `quorum`, in `testing/promises` | At seed 901 a handover unseated one of its seven victims 0.4 s before the kill, so the quorum stayed, and the gateway rightly showed no lost one. The set-up now looks again, and kills elders until seven of those who sit are dead. The judge is the same. | As strict, by reading. The old set-up could leave the quorum in place. The new one kills no fewer, and no more than seven who sit. |
| `a_version_that_is_being_decided_as_its_grant_is_revoked_is_not_called_refused` | It drops all votes, and not only precommits. As first written it passed without its fix, and now it fails. The assertions are the same. | As strict, by a second developer's reading of the diff: only the filter has changed. That it fails without the fix was not run again. |
| `lab run --notices`, in a calm without a quorum | It waited for the steward's last order before it gave the quorum back. But a withdrawal and a purge now need every section's quorum, so `notices` (seed 179513, at 8f69dae) hung in round 3. After 45 s it now goes on, and waits for that order once the quorum is back. Faults, censuses and the judge are the same. Only the one chunk whose order is under way has no read that must succeed or fail in that calm, and the later rounds have those. An order that never ends still fails the run, after 720 s and not 360. | The old wait was wrong, and no judge has changed, by reading. The excused reads are those of one seed, from its withdrawal until the next one or the end of the orders. The doubled wait for an order also holds in rounds that keep their quorum, where it was not needed. |
| `a_full_member_that_keeps_naming_itself_does_not_pile_up_samples` | It demanded 8 to 16 open samples. They are now asked for one at a time ([P29](bugs/repair-stalls-on-slow-uplinks.md)), so it demands 1 to 5. The upper bound is the one that it is about. | As strict, by reading. The upper bound has fallen, the 90 namings are the same, and the lower bound still shows that a sample is taken. |
| `lab run --collude` | The coalition is of one zone, and since [P13](bugs/zone-and-one-more.md) a zone gets five seats of 19. So `colluding-elders` (seed 179505, at 8f69dae's system) broke no promise, but failed for want of an entry with f liars seated. One more liar now joins from another zone, which gives its section six. More would exceed f after a merge. The demand for that figure is the same. | Stricter, by reading: it has one more liar, no section gets over f, and the judge is the same. |
| `the_readers_guide_works_and_wget_and_rclone_mirror_a_collection`, again | It mirrors one more file, with a long name that is not ASCII. | Stricter, by reading: one more file, and nothing else has changed. |
| `a_tight_section_recovers_from_each_night` | It is no longer [expected to fail](bugs/full-section-deadlock.md#the-mornings). Its 16 seeds now all run, so they are spread over three tests. The set-up and the assertions are the same. | Stricter, by reading: the same 16 seeds must now pass. As before, a seed whose chunks are off their holders before the first night has no night, and passes unseen. A second reader agrees. |
| `a_tight_section_recovers_from_each_night`, again | The steps of one night have moved, unchanged, into `assert_recovery`, which a new test shares. | As strict, by reading: the same steps, sleepers, seeds and assertion. |
| The checker's Placement, for a full holder without a quorum, again | Promise 5 passes over a disk that stays full. The rule above added up all that a node lacked, and so also passed over an empty disk that had fetched nothing. Now the chunk itself must not fit, with 400 bytes counted for each file's inode and name, as the node does. That explains the 105 kB that seemed free beside 260 files. The test has that record too. `nights` still has no violation of Placement, and `full` its 1,337. | Stricter than the rule before it, by reading. It needs a lost quorum, a disk that holds only a holder's copies, no room for that chunk, and five copies on the next who can serve. Promise 5 grants that. |
| `of_two_copies_that_sign_at_once_one_says_that_a_withdrawal_is_lost` | It was [W11](bugs/withdrawal-reported-but-lost.md)'s expected failure, and is now a regression test with the same set-up. It demands that the first command ends well, that the held-up one fails and says why, and that its advice brings back the lost withdrawal. The same race without a quorum is the new expected failure. | Stricter, by reading: it names the command that must fail, and demands both withdrawals in the end. The new expected failure shows only that both end well, and no longer looks whether a withdrawal is lost. |
| `lab run --notices`, the turns of the orders | Each storm began again with a purge, and revoked a grant only as its third order. Orders now wait for quorums, so `notices` (seed 179513, at 153dc39) broke no promise, but failed for want of a revocation. The turns now go on from storm to storm. The demand for all three is the same. | As strict, by reading: no judge or demand has changed. Each turn adds one withdrawal, so their count is the right place to go on from. |
| `scattered`, in `testing/promises` | Its set-up gave up once, before any fault, as 130 addresses had made only nine sections. It now adds nodes until there are ten, and still demands that. Nothing else has changed. | As strict, by reading. It only adds nodes before any fault, and ten sections are still demanded. |
| The recorder's packet filter, in `testing/promises` | In `liars` 1001 an upload had no answer in 100 s. The recorder's own connection could inherit the mark of a cut-off node's failed call to the same gateway, and was then dropped as that node's. A side experiment shows this, and that it ends once the recorder's packets set their own mark. No party's packets, and no rule of the judge, have changed. | As strict, by reading: it changes only the mark of connections that the recorder itself opens, and those were never to be cut. That this caused the failure is likely, and not proved. |
| The recorder's `leave`, in `testing/promises` | In `smoke` 1001 it ran `node leave` 22 ms after it had started that node, and the command ended before the node's first line of log. It said that no node runs, so the node was never asked. The recorder now waits until the node's `status.json` names the new process, but only until that is 5 s old, and then runs the command once, as before. The judge and the plan of faults are the same. Of six leaves straight after a start, five failed before, and none now. | As strict, by reading. No node runs before its status is written, so the command was right. It still runs once, and a node that is not found 5 s after its start still fails. |
| The set-up of `an_elder_with_an_old_disk_confirms_nothing_until_it_has_caught_up` and `a_map_from_an_old_disk_is_never_shown_as_current`; `grow_halves` in `refound.rs`, and `grow` in `history.rs` | The first failed in CI, and then in 9 of 96 runs: it waited six minutes for a confirmation from a node that had no seat. It chose its elder as soon as the eighth node was an adult, and in all nine the next entry was the handover that gave that node the chosen one's seat. These set-ups now wait until no handover or split is due (`Network::settle_seats`), as `dev` does at its start. Faults, limits and demands are the same. It then passed 96 of 96. | As strict, by reading. The diagnosis fits: a promotion and its handover are two entries. The wait asks the signed state what is due, at the very hash that the map shows, so a handover that never comes now fails the test too. The elder still gets its old disk, and the same demands follow. |
| The end of a fleet's plan, where one process plays several shares | On overloaded cores all three of the fleets' tests failed: reads were "unavailable" and writes found no elders, all after the plan's last second. Each host killed its nodes once its own work was done, and recorded no fault, while another share's last reads and writes were still under way. The nodes now run until every share has finished. The phases, the load, each request's own time limit and the judge are the same. Nine runs on crowded cores then passed. | As strict, by reading. The deaths were the harness's own and in no record. No request gets more time, and a share that fails or panics does not hold the others. Shares in separate processes still end by themselves, so a real fleet can still meet this. |
| `a_publisher_that_cannot_reach_the_elders_saves_through_other_members` | Before it was first committed, it failed and was eased: the nodes were cut off before any write, and no longer after one. It stays as it is. The harder case is now `a_publisher_that_loses_the_elders_after_it_has_written_saves_through_other_members`, and [the system is fixed](bugs/no-elder-in-reach.md#nodes-that-have-just-dropped-out-of-reach) for it. | Stricter. The new test has the same seeds, cuts and demands, with writes before the cut, and the eased one stays. The test as first written was never committed, so it could not be compared. |
| `a_publisher_that_cannot_reach_the_elders_publishes_through_other_members`, and `returns_to_a_section_without_names` | The first was P31's expected failure, and is now a regression test with the same body. The second can now let records rot, and its two old callers ask for none. | As strict. The first has lost only its mark and its comment. With no rotten record the second does what it did. |
| `forge_a_version`, in `every_signature_check_refuses_something` | It failed, as it should, once a forwarder checked a version's signature and no forger reached that check. The same forged version now also goes to a forwarder. | Stricter. The elder gets the same forgery and must give the same refusal, and now the forwarder must too. |
| `without_a_quorum_one_of_two_copies_that_sign_at_once_says_that_a_withdrawal_is_lost`, `without_a_quorum_a_notice_gets_through_and_the_command_says_what_it_could_not_check` | The first was [W11](bugs/withdrawal-reported-but-lost.md)'s expected failure, and is now a regression test with the same set-up. Both demand an error where there was a warning. `sign_at_once` takes the command to hold up. Tests' shells give a steward's command 360 s for its confirmation. | Stricter, by reading. The set-up is the same, and both now demand a failure with its text, the first also that the advice finds the lost withdrawal. The 360 s bound only a wait that used to end in a pass after 20 s. |
| `revoked_grant_without_quorum`, `the_services_key_is_replaced_while_a_thief_has_the_stewards`, `refound_seats_revoked_nodes`, `nothing_is_published_that_was_withdrawn_while_its_version_waited_to_be_saved`, `written_by_one_answer`, and four tests in `years.rs` | They run a steward's command where the first section may be unable to confirm it. They took its warning, and now take the error that has replaced that, and no other (`Shell::delivers`). So do the lab's load of notices and the recorder of promises, which still demand that the notice takes effect. | As strict, by reading. They take two errors, for no confirmation and for entries that cannot be read, and each was that warning before. An undone notice still fails them. The recorder counts such a command as done, so the judge demands its effect as before. Neither then nor now does it judge a command that goes unconfirmed although there is a quorum. |
| `section_with_notices` in `scenarios/sizes.rs` | It needs a notice that the section has not adopted. Sections now adopt every notice (W11), so the running members are not told of that one. The assertions are unchanged. | As strict, while no member asks the stable contact for that notice. If one did, both tests would pass with no padding tried, so the set-up now asserts that the section has not adopted it. |
| `passes_without_a_forgotten_record`, the made-up nodes in `audit::tests::liars`, and the tests in `store/src/index.rs` | The first takes the number of nodes that keep their index, and does not judge a report that fails with no short chunk. Honest made-up nodes answer that they have lost nothing. The index's tests give stamps ([W5](bugs/audit-passes-rotten-copies.md)). | Stricter, by reading. An audit that fails for another reason no longer counts as having noticed the loss. The index's tests keep their assertions, and one also checks the stamps. |
| The lab's `Victims::draw`, and `s03_a_split_happens_amid_handovers_and_a_death_every_second` | It failed once in five runs on busy cores, with four of seven elders alive. The harness is to leave every section a quorum. Two elders were dead, and it killed a node that by its map had no seat, within a quarter of a second of the handover that seated it. While f elders are down, a hit that falls on a node without a seat now goes to the one that ranks last for one. The test also looks at the map after its joins, and not before. As many nodes die, as often, and elders die by the same rule. | The old harness broke its own rule, by reading, and no promise holds without a quorum. As many die, and an elder is passed over exactly as before. It is a little narrower: while f are down, no successor dies any more, also where the quorum would have stayed. With fewer down one still can. |
| `a_half_stops_although_its_map_has_only_the_steps_of_a_0_half_that_is_past_the_order`, its last assertion; the simulator's check of an order's signature | It demanded that a half go on if a higher order has replaced the new elders of the 0-side. That left two owners (W1): `a_half_stops_although_its_map_has_obeyed_a_later_order_for_the_0_side_first` has such a history. It now demands that the half stop. The root's signature now also covers the order's list of re-foundings, and the simulator checks it so. | Stricter for safety, by reading: one case that had to go on must now stop, and the checks that a forged order stops nobody are unchanged. It costs that half its writes until the root re-founds it. The simulator's check follows the new format, and covers more. |
| `behead` and `a_merged_section_stops…` in `refound.rs`; `the_guide_leads_from_nothing_to_an_archive…` | They chose elders just after a node's return or a merge, when a handover is due. A victim that was unseated meanwhile left the quorum in place. The first two now wait for the handover. The guide's test kills three who also sat before the restart. The numbers of victims and the assertions are the same. Found by reading. | As strict, by reading: the same number die, and they now surely sit. The guide's test has at least six to choose its four from. `refound_keeps_every_chunk…` hung once without this change, straight after its second `behead`, which fits. |
| `a_withdrawal_is_refused_while_a_collection_cannot_be_read…`, `a_restarted_gateway_refuses_a_denied_folders_files…` | They deleted a manifest's copies without waiting for the fifth, from which repair could bring it back. They now wait for all five, and delete until none is left. Found by reading. | As strict, by reading. Both networks have five nodes, so no later copy can come. The wait for five takes the place of the check that something was deleted, and demands more. |
| The three tests that start 32 nodes and need a split | One draw of addresses in 1,900 leaves a half with under seven. Such a network is now started anew before the test begins. That depends on the addresses alone, so a split that is due and does not come still fails. | As strict, by reading. The odds are right (1 in 1,869), and only the addresses decide a new start, so no failure of the system is tried again. |
| `a_thief_who_surrounds_a_record…` | In about one run in 700 an honest node shared the thieves' twelve bits, and stayed a holder. The record's text is now chosen so that none does. | As strict, by reading. The thieves must still be all five holders, and the record must still be read afterwards. |
| `the_page_changes_limits_pauses_and_leaves_all_in_one_process` | It demands the same port after a pause, during which the system could give that port to another test. The node is first moved to a port that the system gives to nobody. All steps and assertions after that are the same. | As strict, by reading. The port is saved before the line that is waited for, and the status is taken only from the new process. The node still listens on port 0, so it must find its old port by itself. |
| The two tests of `formats.rs` that start the committed node | They opened its folder to read its key, just before its start. A child that another test had forked meanwhile shared that lock until its `exec`, and the node waits only 50 ms for it. The key is now read from a second copy. Found by reading. | As strict, by reading. The key is the same, and the node now meets a folder that the test has not opened. |
| `drained`, in `testing/promises` | At seed 1101 its set-up broke off before any fault, as its 30 keys had made more than two sections. It now takes two siblings among the deepest. Of two sections those are the same as before. The faults and the judge are the same. | As strict, by reading. A deepest section's sibling is as deep, so the first two are siblings. With two sections nothing changes. With more, the merge that is staged is no longer one into the root. |
| `s03_a_split_happens_amid_handovers_and_a_death_every_second`, again | The mend above counts only the dead who sit. While fewer than f of those are down, a successor can still be killed after its "ready", and then a sitting elder, so that the new set begins with three of seven dead. The draw now leaves out those whom a sitting or a due set needs, and takes another node. So no second passes without a death any more. Found by reading. | As strict, by reading. It spares only a node whose death would be beyond f in a sitting or a due set, where nothing is promised, and more seconds now have a death. The demands are the same. A second in which the sections cannot be read still has none. |
| `one_owner_is_left_if_a_stopped_half_is_re_founded_alone…`, and the second wait of `refound_keeps_every_chunk…` | These had no row. The first was W1's expected failure, and has lost that mark. The second now tells the command's last error when it gives up. | As strict, by reading: the first has the same body, and the second the same command and limit. |
| `uploads_that_break_off_are_charged_their_window` | It demanded that headers alone be charged a window each, which let a stranger use up a limited node's download for next to nothing ([P33](bugs/abandoned-uploads-pass-the-limit.md#the-attack)). One upload now first brings the bytes, before the clock starts. The ten that follow and the bound are unchanged. | As strict, by reading. The old test demanded the abuse. The first upload brings enough for all eleven charges, and is over before the clock starts, so only the charges can fill that second. A slow machine can only lengthen it. |
| `members_that_are_too_slow_for_a_whole_page_still_give_the_history` | Before it was first committed (c700d747), it failed and was eased from `unrecorded()` to `Records::default()`, under which none of its entries is old. That hid [a wrong answer](bugs/audit-pages-too-long.md#the-first-fix-was-not-enough-and-its-test-was-eased). It now runs with both. | The easing broke the rule, and is undone. Stricter, by running it: on the code before the second fix it fails at 1,000 B/s, with no fault and 0 of 403 entries, and now it passes. The story, speeds and assertion are the same. The draft was never committed, so it could not be compared. It gives each answer a link of its own, and so misses [a slow link of the auditor's](bugs/audit-pages-too-long.md#the-second-attack). |
| `a_certified_removal_without_evidence_is_invalid` | Its set-up has moved into `Story::remove_without_evidence`, which new tests share. | As strict: the same steps and the same assertion. It passes before and after the fix. |
| `a_false_checkpoint_loses_no_write_of_a_publisher_who_reaches_honest_nodes` | A true checkpoint now comes before the false one. Without one, the founder's key alone decides the outcome by chance. That case is kept as `the_founders_key_loses_no_write_of_a_new_publisher…`, an expected failure. | **Eased, and restored.** The true checkpoint let it pass while its own case still lost writes, and the expected failure that took its place lacked the thief's proposal. It has its old set-up again, and passes since a new client [compares its nodes' pasts](bugs/retired-founder.md#a-new-party-that-hears-of-no-checkpoint). The other set-up is now `a_false_checkpoint_after_a_true_one_loses_no_write`. Nor did any test still show the write that the thief of both keys loses: `a_checkpoint_by_both_stolen_keys_loses_no_write…` does. |
| Every test, scenario and tool that signs a checkpoint: `years.rs` (both), `by_hand.rs`, the map's tests, the fuzzer, the lab, `checkpoints` and `provinces` | A checkpoint needs [a second signature](bugs/stolen-keys-and-many-sources.md#a-second-signature), so they now give it. The thieves of the `s48` tests and of the map's tests have both keys. No assertion was removed. | As strict. Each keeps its demands, limits and seeds, and only adds the second signature. `await_checkpoint` demands as much or more, and `a_running_service…`, `a_replaced_services_key…` and `every_signature_check…` demand more. The fixtures differ by the notice's format. The Rust tests of `years.rs`, `by_hand.rs` and the map were run. The scripts and the lab were read, and the fuzzer was compiled. |
| `a_false_checkpoint_loses_no_write…` again, and `the_founders_key_loses_no_write_of_a_new_publisher_before…` | The first has the set-up and the demand that it had as an expected failure, with its last part in a function that two more tests share. The second has lost its mark as an expected failure. | As strict. Compared with its text before the second signature, the first has the same set-up, ticket, command and demand. The second has the same body, with its 40 publishers. Both were run, and pass. Both also pass if the write is refused, as they always did; `once_the_root_has_retired_the_founder…` demands that it is saved. |
| `copies_after_four_false_stamps`, in `scenarios/strays.rs` | It was split into `with_four_false_stamps` and `copies_left_behind`, for L24's new tests. | As strict. Its two callers take the same steps in the same order, with the same seed, limit and count. |
| `lying_spares_do_not_let_a_leaver_go_with_a_last_copy_that_it_cannot_read_for_a_while`, `a_chunk_crosses_although_three_of_its_holders_say_that_they_have_it`, `waiting_leavers_stand_in_for_liars_that_say_they_leave` | They were the expected failures of L24, P35 and P28. | As strict. Each has lost only its mark, and lost or changed its comment. |
| `lying_spares_do_not_let_a_leaver_go_while_its_transfers_to_the_honest_holders_fail` | It was corrected before it was first committed, and not run again without the fix. | Sound. Without the fix it fails, as the leaver goes before an honest holder has the chunk. The draft was never committed, so it could not be compared. |
| `two_silent_holders_do_not_keep_a_leaver_with_a_rotten_copy_of_a_withdrawn_chunk`, and the two other tests of a withdrawn chunk's silent holders | No line has changed, but since L24's third fix they pass only because those holders still answer a request for a receipt. | They show less than their names say. Holders that answer nothing now keep the leaver, which has two expected failures under [H6](bugs/liars-keep-a-leaver.md). |
| `small_leavers_that_stand_in_for_false_ones_come_to_rest_and_get_away` | Its draft killed its three liars, and on one seed two of them were among the four elders. With no quorum nobody could leave. The liars are now adults without a seat. It also demands what the draft only printed. | Changed by the reviewer who wrote it, and not checked by another. |
| `numbers_only_rise_and_a_state_keeps_them_all` | It demanded that a state keep the last 16 of 20 re-foundings, which was the cause of [W1](bugs/refound-after-a-merge.md#no-order-is-forgotten). It now demands all 20. | As strict. The list is still compared whole, and the checks of stale numbers are the same. It no longer bounds the list, so other tests now show that only the root can grow it, and where it gets too long. |
| `a_merged_section_stops_although_it_remembers_only_later…`, `copies_that_the_old_elders_of_a_re_founded_section_have_cleared…` | They were expected failures, and have lost that mark. | As strict: the bodies are the same. |
| The simulator's disk | It takes two new records, `Cleared` and `Distrusted` ([L10](bugs/old-disks-fork-the-history.md#cleared-by-deposed-elders)). | As strict. It does with them what the real journal does, which has a test with files. No judge reads either value. |
| `a_vote_recovery_is_told…`, `a_forgotten_vote_at_the_end…`, `echo.rs`, `a_section_goes_on_although_a_copy_that_it_needs_has_forgotten_a_later_round` | They followed [a fix that failed](bugs/old-disks-fork-the-history.md#a-fix-that-failed-forgotten-rounds). | None was eased, by reading. But the new search in `echo.rs` had no liar, and so missed the fork. All are back as they were. |
| `a_state_keeps_no_more_re_foundings_than_the_root_can_have_made`, `forge_for_the_steward` | The first let 19 invented re-foundings stay, and the true one go. Two tests that let none stay have replaced it. The second has one more forgery. `Refounding::KEPT` is now `FEW`, with the same value. | Stricter. The old test bounded the list, and the new ones compare it whole, after a real merge and two real orders. The forgery is one more demand, and the old one follows it unchanged. `FEW` is 16 wherever `KEPT` was. |
| `refound_parts`, `approve_as` | The first has moved out of its test, to be shared. The second is `approve` with the number as an argument. | As strict: the same body, and `approve` still passes 1. |
| The draft of `former_copies_stay_copies_through_power_cuts…` | It failed at seed 6. It read the generation before the hour in which the nodes wait to consent, and now reads it after. | The draft was wrong. Its demand, put back for a run, fails at 9 of the 40 seeds, first at 6. In each the node was cleared at 1,000,000,000, and the section went on for two entries in that hour. All four consents name the slot after those, so the order is younger than the restore, and the node is rightly spared. |
| The revert of a6f3216c | It took back that commit's tests with its code. | Complete. The tree differs from the one before a6f3216c only by the journal's account and the new test `liars_hide_no_decision_from_copies_that_are_shown_a_forgotten_round`. |
| `returns_to_a_section_without_names`, again; the simulator's `missed_versions` | Its set-up has moved into `return_without_names`, which a new test shares. The world now notes the versions that nodes warn of. | As strict, by reading: the same steps, and the same two assertions in the same order. The note judges nothing, and draws no random number. |
| `a_sleeper_that_was_long_cut_off_asks_its_ticket_within_three_minutes`, `an_elder_that_is_alone_in_an_empty_height_falls_quiet` | They were the expected failures of H23 and P36, and have lost that mark. | As strict: the bodies are the same. Neither showed all of its bug. [H23](bugs/fresh-ticket-is-never-asked.md#the-fourth-attack) has two new expected failures, and [P36's fix was undone](bugs/lone-elder-repeats-itself.md#two-fixes-that-failed), so its test has the mark again. Three tests of that silence went with the fix. |
| `revoked_and_decided_apart`, before it was first committed | Its draft wrote version 2's record to the holders before it published, and failed. It now only publishes, and the elders store the record. | Sound. With the write put back, the simulator's judge stops the run, as deposed holders have acknowledged it after the re-founding. [The promises](../docs/promises.md) except just that, so no bug is hidden. The twin runs compare entries and states, which no write changes, and the thief's version is still decided and still must stay out. |
| `a_node_that_restarts_without_a_quorum_asks_once_a_minute_until_that_is_back`, before it was first committed | Its draft allowed 360 requests an hour, and counted 3,643. The same node makes 3,432 with no restart, as it watches a dead node. The 360 now bound what the restart adds. | The draft was wrong, but the new form alone is not as strict. With H23's fix taken out the node makes 3,432 requests before its restart and 3,453 after, so the draft measured the older polling. But that polling also hides the questions: with one every 30 s the test still passes, with fewer requests (3,576 against 3,636), and it passes with no fix. It bounds only the whole traffic. `a_node_that_hears_no_quorum_doubts_its_start_once_a_minute` now pins the pace. |
| `a_section_outlives_three_elders_that_are_wiped_in_a_minute_of_cuts_and_restarts` | It was [H27](bugs/dead-elder-outlasts-a-storm.md)'s expected failure, and has lost that mark. | As strict. The body and the seeds are the same, and it fails when the old rule is put back. |
| `repair_is_in_time_after_eight_neighbours_have_gone_at_once`, `repair_is_in_time_on_slow_uplinks_that_would_carry_it_in_two_minutes` | These expected failures are no longer left to `.ci/run`. | As strict, and run more often. Only `#[ignore]` has gone, and both still fail for the stated reason. |
| `small_leavers_that_stand_in_for_false_ones_come_to_rest_and_get_away`, checked by another | Its draft killed three liars, two of them among the four elders on one seed. The liars now begin without a seat. | The draft was wrong, by reading. A quorum of four is three, leaving takes an entry, and promise 3 says that a side without a quorum changes nothing. The demands are at least as strict, by its author's account: the draft was never committed, so it could not be compared. It is a little narrower, as one liar with a seat is within the limit and is no longer drawn. This liar lies only about chunks, so its seat should not matter. Seats are looked at only when the liars are chosen, and not again when they are killed. |

## The scenarios of the eleventh check

Every change to `testing/promises/*.py` from ff4875c to 0cb6b74, read by a reviewer who wrote none of them. No older scenario has lost a rule, a fault or a limit, and the list of promises is unchanged.

| test | change, and why | verdict |
|---|---|---|
| `forks=True`, in `far-fork`, `false-founder` and `two-owners` | They make two histories on purpose, so the judge skipped most of its rules for them. | No easing, as only these new scenarios set it. But it skipped more than it had to: a real fork, a false alarm or a short acknowledgment before the staged fork would have passed. The rules for histories and writes now apply up to that moment. All three pass so. Copies and names are still not judged there. |
| The rule that a reader raises no alarm | New. | Too weak: a reader that hung passed, and only the last 400 characters of its output were searched. A hang now fails, and all of it is searched. |
| `slow-audit`, and its three rules | New. | Sound: it failed on ff4875c. It takes the audit's own word for its gaps, and an audit that is killed after 200 s counts as one that has failed. In the twelfth check, the entries replayed were therefore counted by hand, and were complete. |
| The other eleven scenarios, their rules, `shape` and `delay_packets` | New. | They only add, by reading. `held-up` judges nothing if it catches no write waiting, and `starved` and `outcast` pass if their set-up leaves no chunk short. Their output says how many there were. |
| `checkpoints`, `provinces` | They also run the second signer (S20). | As strict, and both were now run. Demands, limits and faults are the same. In `checkpoints` the second signer looks every second, so a slow one is not tried. No scenario shows from outside that one key alone moves nobody. |

The two tightenings are that reviewer's own, and nobody else has checked them. They only add demands, and `doctor.py` has three falsified records for them.

## The tests that were changed with vouchers

These verdicts are by a reviewer who wrote neither [the fix](bugs/revoked-node-with-a-last-copy.md#the-fourth-attempt-vouchers-after-the-write) nor the changes.

| test | change, and why | verdict |
|---|---|---|
| `neighbours_that_agree_on_30_000_chunks…` | It waited up to 60 s more before it measured, until all vouchers had come. | The old test was right, and that was a change of its timing. It is restored word for word, and the system is fixed: a node asked about 128 chunks at a time and took 16 s. It now asks about 1,024 and takes 4 s. The test counts 441 bytes. |
| `only_the_farthest_copies_are_deleted…` | It took the node with the most extra copies, and no longer the first. | The old test was wrong. On seeds 51 to 60 its last assertion failed twice with vouchers switched off, and four times with them. Each time the node needed 88% or more of what it stored and shrank its radius, as it should, and in no other run did it shrink. But the change dropped the first node, whose other assertions had held. Both nodes are now tried. The order is demanded of each, unless it needed 85% or more and has shrunk. |
| `a_node_replaces_the_vouchers_of_those_who_are_revoked_while_it_runs` | Its draft waited in vain for a calm network, and now stops the revoked signers. | It hides no bug of the vouchers. A revoked node that runs stays "joining", which `calm_down` takes for unrest. With vouchers switched off it does the same, and sends the same 350 messages in ten minutes. The harder case is now `a_node_replaces_the_vouchers_of_revoked_nodes_that_keep_running`. It passes, and fails without vouchers. |
| `a_thief_whose_grant_and_invites_are_all_revoked…` | It passed with the check of a voucher's signature removed, as its one forgery was in the name of a revoked signer. It now also forges one in an elder's name. | Stricter: it fails without that check. |

## The last changes, by a second reader

This reader wrote none of them, and went over every removed or altered line of a test, judge or harness since ff4875c. Those without a row above are here.

| test | change, and why | verdict |
|---|---|---|
| `only_the_farthest_copies_are_deleted…`, again | It tried two nodes, and excused one that had shrunk its radius from the order of deleting. | **Eased, and restored.** The old test demanded the order of its first node whatever happened. At its seed neither node shrinks, by running, so nothing needed the excuse. It is gone, and both nodes must keep the order. |
| `neighbours_that_agree_on_30_000_chunks…` | It was restored. | It equals its text at ff4875c. That file has lost only two `#[ignore]`. |
| `a_thief_whose_grant_and_invites_are_all_revoked…`, `forget_and_revoke` | The first has one more forgery. A part of the second is now `forget`. | Stricter, and as strict, by reading: the same steps in the same order. |
| The voter's tests, when P36's fix was undone | `an_elder_that_is_alone…` has its mark again, one test was renamed, and three went. | The voter and its old tests equal ff4875c's, and the renamed test has the same body. Two that went demanded the silence, which the expected failure still does. The third demanded only progress, and passes without the fix, so **it is restored** as `a_lone_elder_repeats_its_vote_once_others_join_its_height`. |
| `before_the_fork` and the rule that a reader raises no alarm, in `judge.py`; three records in `doctor.py` | They judge what comes before a staged fork, and fail a reader that hangs. | Stricter, by reading. They only add checks, and only scenarios with `forks=True` reach the first. A write that ends after the fork's first fault is not judged. A reader that fails for another reason still counts as raising no alarm. |
| `unverified-proof.patch` | One line of context, and the line numbers. | The planted bug and its test are the same. The patch applies, and the plant was not run. |
| The simulator's `message.rs`, its disk and its check of signatures; the fixtures of calls and replies | They know vouchers, and `StoreVouched` counts as a write with its bytes. | As strict or stricter, by reading. Filters and counts of writes now cover it, and a voucher's signatures are checked. |
| `a_false_checkpoint_misleads_no_new_party`, `a_revoked_node_hands_over_a_last_copy_under_a_revoked_grant_that_no_member_knows_of` | They were expected failures of S20 and L17, and have lost that mark. | As strict: the bodies are the same. The first now needs a thief without the second key, and the one with both has its own expected failure. |
| `Story::idle`, `answer_with` and `refound`, in the audit's tests | They are shared, and a second `refound` has gone. | No change in what they do. |

## The fixes after 0.4.0

Each verdict is that of an independent test of the fixes, by reading. [restored-tests.md](restored-tests.md) has the tests that were made strict again.

| test | verdict |
|---|---|
| `a_crowd_of_unread_zips…` | As strict. It has ten times the crowd, and its old 503 was the bug. |
| `while_the_collection_is_searched_it_is_served…`, and the helper `search` | Both had become laxer, and were then changed as the reader asked. Nobody has read that change. |
| `a_listing_that_is_cut_short…`, `what_is_no_folder_of_one_network…`, `without_a_quorum…`, S3's `restart` and `refusals` | Stricter. |
| The suites' patience for listing | Stricter: the default of 10 s, in place of 30 s. |
| `a_withdrawn_file_stays_if…` | Stricter on the exit code. It no longer checks the list `withdrawn`. |
| `a_removal_that_is_run_twice…` | An expected failure became a passing test of the commands. The library's `Edit::set` is no longer covered. |
| S3's `beside_put` | Stricter for a part, and slightly laxer for a whole `restore`. |
| `a_purge_waits_for_the_note_of_a_small_upload` | It had become laxer, as the bookmark spared the upload. It now has a file without one, and is stricter. |
| The scripts of ten S3 bugs, and the two of killed takedowns | Laxer: unit tests follow runs on real processes. Most of the S3 cases have since got a system test. |
| The simulator's judge of deletions | It took another section's stamp for a proof of any chunk, and now only of one that is taken down. Nobody else has read that. |
| Seed 1041000528 of old proofs | **Laxer:** it was deleted when it stopped failing, and only a unit test followed it. It is back. |
| `a_start_clears_what_a_crash_left` | Laxer on purpose: a half draft of 0.4.0 cannot be told from an owner's file, and stays. |
| The lost joiner, `old_disk.rs`, the ledger's dates, the judge's census | As strict. |
| `a_volunteer_uses_the_page…` | It enters 2 GB in place of 100 MB, which the page now refuses. Nobody else has read that. |
| `a_publisher_who_sends_what_it_is_offered_sends_no_rubbish` | **An easier workload** with the same bounds: an offer covers one chunk, not eight. It now also runs with chunks of an eighth. |
| Purges' tests that now give `--stolen-since`, or demand that a wholly spared withdrawal fails | As strict. |
| The tests of signing, the desk, zones and the ledger | As strict, or stricter. |
| `two_puts_of_a_file_within_a_second_have_different_seconds` | **Laxer:** this expected failure became a test that no condition is met wrongly. Programs that compare listings still need different seconds. |
| The judge's "versions form one chain" | Laxer on purpose: it accepts just the gaps of a re-founding. Its check of each change now spans them. |
| Three expected failures of W1 | **Narrower:** they assert that honest elders report no such seal, and no longer what a merged section does. |
| `nor_does_it_if_the_list_is_long` | Slightly laxer: its successor has no node of 0.4.0, which still obeys a notice without its long list. |
| `World::stock`, the tests of former copies and of the torn write, `OnSlowLinks`, `every_re_founding_skips_numbers` | As strict. |
| The scripts of bookmarks, old spares, S3 folders, absent members, home, the wrong ticket, the own map, small shares, hung disks, returning sections and failed withdrawals | **Narrower:** their successors run in memory, or leave a step out. The readers ran these scripts on the fixes, but for the last, and they passed. |
| `an_output_without_its_log_is_taken_up_despite_a_purged_folder…` | **Laxer:** its input got one file that matches. The case without is an open bug, and has its script. |
| `a_lost_versions_record_stays_given_up` | Stricter by an audit, and slightly laxer as it reads by link, not by name. |
| `a_re_founding_lifts_nothing_that_its_nodes_have_missed`, `nobody_is_counted_as_unused…`, `no_command_brings_back_the_settings_of_a_backup…` | **Narrower:** each lost a case when it got another: the one-step `refound`, `--overrule` in a backup, and the least protocol. |
| The outside judge's times, calms, versions and blackouts; the expected failures of starved nodes and lone liars; the tests of updates and twins | Stricter. The rules for calms judged nothing in `smoke` and `s3`, whose calms are too short. |
| The launcher's lost disk, and the search for the part of a broken word | As strict. Each had a wrong expectation. |
| The scripts of re-founded notices, old tickets, late contacts and 1970 | As strict or stricter, but without the real 0.4.0. |
| The scripts of rclone, `audit --sha256`, `rescue`'s old output and the unreachable holder | **Narrower:** their successors lack the real rclone, a full disk, 0.4.0's output, and `audit`. |
| The pacer's `a_flood_of_packets_leaves_transfers_half…`, the expected failures of P9 and P29 | The first pinned a fault: its free direction must now take 0.5 s, not 4. The others got upper bounds. A second reader found the first as narrow, and the others stricter. |
| `a_line_for_an_earlier_version_of_the_collection_still_holds`, `a_link_that_a_broken_register_cannot_take…`, `a_line_behind_a_withdrawn_page…` | **Slightly laxer or narrower:** the first lost its check of a warning, the second its `audit`, and the third stops early for new gateways. |
| The script of denied links | Its mode `link` has a successor as strict. Mode `top` asked that a line for a whole version hold in later ones, which the design rules out. A second reader found that defensible, but undocumented. It now is documented. |
| The scenarios of slow uplinks and of eight neighbours | Stricter, but slack: the first allows 5 late seeds and 300 s, where 2 and 224 s were measured. |
| The script of a blackout after a version | **Laxer:** its successor has no S3, blackout or read. |
| `new_bytes_have_a_later_second_whatever_the_clock_says…` | **Laxer:** two puts in one millisecond are now a second apart, as the old timing demanded the bug. The reader found a fault just there, which is mended and has its case. |
| `a_journal_lifts_no_withdrawal_and_names_no_version…` | It had become laxer, and hid a leak. It now first adds a journal without a network. |
| The expected failures of purges in outages and with earlier states | Their names went to passing tests on real nodes, with a visible outage and a revoked grant. The old cases are still expected to fail, under new names. |
| The tests of purged chunks, lifts from another machine, skipped files and both checkpoint keys | Stricter. `crafted::publish` and `no_command_hands_over…` are as strict. |
| The script of blamed copies | A reader missed the `--undo` in its successor. `Archive::purge` runs it, so it is as strict. |
| `a_backup_lifts_nothing_while_the_network_has_only_the_roots_half…` | It reaches its state through the library, as the command now refuses. It asserts that too. |
| `a_signed_file_is_void_once_another_copy…` | **Laxer:** it is expected to fail, as its fix was undone. |
| `a_put_that_has_reached_no_node_counts_from_that_run` | Its new case of a symbolic link has only the spelling with final slashes. |
| The outside scenario `upkeep` | It runs `withdraw --again` before its last purge, with the same limits. That was laxer, so it first checks that the honest withdrawal still stands. A second reader finds it stricter now. |
| The set-ups of `a_re_founding_lifts_nothing…` and of `refound/missed.rs` | As strict. They wait for the spares' copies before five neighbours die. |
| The tests of a fifth adult, a remark after a slash, a late accent, a JPEG's fill bytes, unreadable texts and S3's outage | Stricter. The first four are no longer expected to fail. |
| `backups::root_notice_rolled_back` | As strict. It ran `replace-key service` in a backup that now rightly refuses, so it asserts that and goes on by the way out. |
| `a_write_is_not_saved_in_a_generation_that_is_sealed_or_has_four_adults` | As strict. It expects the new error for adults that were removed. |
| `a_gateway_has_saved_each_version_that_it_serves` | **Laxer** than as first written: it accepts the warning of a slow disk, as the fix now waits only a second. The reader found that one warning excused all later versions. It now excuses only its own. |
| `the_stewards_folder_is_synced_after_each_file_that_is_replaced` | It counts six renames and not five, as an offline change of key now also writes `withdrawals.json`. Each must still be synced. A second reader finds it as strict. |
| The script of slow clocks | Its successor is as strict. |
| The testers' scripts of a new service key and of an outage's end | They still fail, and second readers agree that the scripts are wrong. One demands success of a command that now refuses. The other's `get`s had given up before any node answered. |

## For 0.6.0

| test | change, and why it is as strict or no longer applies | checked by an independent reading |
|---|---|---|
| `a_newcomer_with_the_least_radius_is_promoted_after_a_merge` | Its newcomer had room for 20 of its 60 chunks, and was promoted only by [a fault](bugs/tiny-newcomer-is-promoted.md). It now has room for 66. A new assertion shows that it still first asks for a radius that the merged section cannot grant. | As strict. With the fix that it guards taken out of `resize.rs`, it fails: an hour later the newcomer still asks for too small a radius. |
| `notes_to_a_dead_peer_are_bounded_and_hold_up_no_others`, `the_notes_that_a_stranger_draws_do_not_use_up_the_ration_for_a_members_probes`, `a_members_votes_do_not_pass_a_download_limit` | Each sent one note many times, and the transport now leaves repeats out. The notes now differ in their tips, so as many are sent as before. No limit or assertion has changed. | As strict, by reading. As many notes are sent, of the same kinds and sizes. The lab's flood was changed likewise, and still sends each note. |
| `default_storm` | Its 50 nodes seated 31 elders. It now has 70, and fails unless 43 are seated before the storm. The faults, their times and the load are the same. | Stricter. The faults' flags and the seed are the same, and the seats are asserted. By reading only. |
| `a_laptop_that_slept_for_a_day_…` | It could take the status from before the sleep for that of the return, as the log is written first. It now waits for a status in which the node is a member after its removal. No limit or assertion has changed. | As strict, by reading: one wait is added, and the demands are the same. |
| The simulator's judge of deletions, as 0.5.0 changed it | No change. It takes another section's stamp for a proof of a chunk that is taken down. | Sound. A stamp counts only if the prover's disk really had a sound copy, the asker is outside that section, and its own lists name the chunk. So five true copies are still demanded, and a liar's stamp without the bytes is still caught. |
| `a_hit_leads_to_its_own_scan_or_else_to_the_text` | Two cases now demand the text and not an image: `Bilder/1.jpg`, which nothing tells from an unrelated `photos/1.jpg`, and `scans/1.png` while `covers/1.jpg` is there too. Three cases are new. | As strict: each case still demands one exact page, and the two that changed now demand what the rule says. No case has gone. |
| `a_thief_of_the_stock_cannot_vote_as_a_volunteer_who_enrols_later`, `a_copy_from_before_the_first_start_gives_no_key_of_a_node_that_its_section_has_forgotten` | Both were expected failures that looked for a node's key in the desk's halves, which no longer make one. `a_copy_of_the_stock_has_no_volunteers_key_and_a_displaced_volunteer_gets_a_new_invite` joins two real nodes from two copies of one stock. | As strict. It also pins what is left: the second node takes a sleeper's address. |
| `nor_does_one_of_a_program_that_leaves_out_the_check` | An expected failure. `no_version_names_a_purged_chunk` now demands the refusal of `save_version` too, for all three edits. | As strict for the library. `crafted::publish` still shows that a changed program can leave out the check. |
| `an_unlisted_file_of_three_chunks_is_rescued_whole_without_its_link`, `a_folder_without_its_journal_gives_no_withdrawn_file` | Expected failures on a folder of 0.3.0, which lacks the facts. Each is now a passing test of a folder that today's library and nodes have left. | As strict. `a_folder_without_its_journal_gives_all_and_says_what_it_cannot_know` still pins what an old folder gives. |
| `one_journal_does_not_outvote_two_on_which_version_has_won`, `journals_that_are_evenly_split_fail_the_rescue_until_another_is_given` | Their journals now have certified states, as others no longer count. The demands are the same, and forged journals have two stricter tests. | As strict. |
| `a_name_comes_back_with_its_earlier_files_and_without_what_is_withdrawn` | The names of 9196d54 must now be reported as unproved. Their files are compared as before. | Weaker only as the new rule demands. The files that 0.5.0 and 0.6.0 rescue from that folder are the same. |
| The gateway's `tests/deny.rs`, `likeness.rs` and `verdicts.rs`, and S3's tests of deny lines | Those about reading text, following lines, likeness and waiting for a search are deleted with that code. Those about what is refused and spared deny through the resolver, and demand 451 or 200 at once where they allowed 503. The expected failures of denied links, strangers' lines, unread lines, denied pages, remarks, late guesses and comments have passing successors there, in `deny_file.rs` and in `an_old_list_stops_a_gateway…`. Tests of new bytes at a denied path now expect them served, as that promise has changed. | An independent test compared the old tests' names with the new tests: as strict, but for the promise that has changed. |
| `nothing_denied_is_served_and_nothing_spared_refused…`, `a_restarted_gateway_refuses…` | The same readers and faults, with the list changed by the commands, and cut short once. The second now has a gateway that never saw the folder. | An independent test read the new ones: they allow no wrong status, and are as strict. |
| `deny_line_under_withdrawal`, and the like phase of the outside scenario `denied` | **Laxer:** `deny add` of a withdrawn folder fails, and must be repeated after the undo. The gateway no longer follows anything by itself. The successor demands the failure, 451 on the folder's paths throughout, and 451 for the file's link after the repeat. | It was laxer, and hid a leak. An independent test mended that: both deny during the withdrawal again, and demand 451 for the file's link straight after the undo. The scenario needs `--steward` for that, as the withdrawal spares its file: without, it failed at seed 61. |
| The outside scenarios `browsing`, `searched`, `denied` and the mishap of a denied path | They write the list with `deny add`, and are judged as before. The mishap denies each new file after its version. | As strict, by an independent test, but for new bytes at a denied path, where the promise has changed. |
| `a_small_upload_is_answered_within_a_minute…` | No longer expected to fail, and it also demands 503. | Stricter, by an independent test. |
| `a_read_has_20_s_for_its_first_4_mib…`, new in this round | It demanded that a slow download be cut, which lost downloads that 0.5.0 finished. `a_download_outlasts_a_slow_network_or_reader…` demands that a stalled one is cut and a slow one is not, for S3's bodies too. | Sound, by a second independent test: the old test demanded the fault. The new one still demands a cut within 21 s of a stall and whole bytes for a slow reader, and now compares them. It passes. Its file is small, so it no longer reads past 4 MiB. |
| `a_new_key_in_a_backup_leaves_an_undone_withdrawal_undone` (expected failure) | Now `a_new_key_in_a_backup_takes_down_only_the_undone_withdrawals_that_it_is_told_to`, which passes, with each kind of answer. | stricter |
| four tests of undos in `purges/old_copies.rs` | They expected the warning "This takes that down again". They now expect a refusal that names the same withdrawals, and then give `--take-down`. What ends up withdrawn is checked as before. | as strict |
| `rebuild-takes-a-grants-name.py`, `rebuild-keeps-the-adopters-grant.py` | Now `a_rebuild_keeps_only_the_grants_that_staff_name_or_show_and_each_with_its_name` and `a_rebuilt_folder_ends_the_adopters_grant_and_withdraws_an_adopted_file`. `the_root_key_and_a_ticket_make_a_lost_folder_again` now shows the grant that it goes on to use. | as strict for the rule that replaces the guess |
| `a_thief_of_the_gathering_machine_cannot_have_its_own_key_signed`, `so_has_a_backup_that_follows_symbolic_links` (expected failures), `a_backup_of_the_stewards_folder_has_at_most_one_of_the_keys_for_checkpoints` | Now `a_thief_of_the_gathering_machine_gets_no_new_key_and_cannot_have_its_own_signed` and `the_stewards_machine_never_has_a_key_for_checkpoints`, which pass, and allow no key where one was allowed. | stricter |
| `a_replaced_services_key_comes_with_its_first_checkpoint` | Its option is gone, as it needed both secret keys on one machine. `new_readers_start_from_a_checkpoint_again_once_both_new_keys_have_signed` tests the way that is left. The other tests of keys and of `sign` only give the new options. | only a removed option's test went |
| `a_leaver_needs_four_proofs_…`, `a_read_hedges_past_hung_holders_…`, `assert_leaves_beside`, `restart_starved` | Their set-ups relied on [the luck of a seed](protocol-6.md#what-the-step-showed-of-the-simulator), and now make their case. The limits are the same. | **Two were laxer:** the leaver got up to 65 s more, and `restart_starved` a minute of rest. Their old runs are back beside the new ones, and pass. The hedged read is as strict, as a hung holder is now surely asked first. So is `assert_leaves_beside`, which picks another holder only where the section would stop. A second test has compared what was put back with 0.5.0, and run it: the seeds and limits are the old ones. |
| `the_order_at_a_source_…`, and its twin on faster links, renamed | 15 s where the busiest link needed 11 is now 15/11 of what that link needs, in three layouts. | **Laxer,** as its limit followed the run's own spread over the sources. The old runs are back beside the new ones, with 15 s and 4 s, and pass. A second test has compared what was put back with 0.5.0, and run it: the seeds and limits are the old ones. |
| `fifty_newcomers_are_adults_…` | The limit of 3/2 is now for the mean of three layouts, and each must be under 2. **Laxer for one layout.** | **Laxer,** and it had left `cargo test`. The old run is back there with its limit, as `…_within_three_halves_…`, and takes 1.19. A second test has compared what was put back with 0.5.0, and run it: the seeds and limits are the old ones. |
| Two of `s26_…`, `repair_is_in_time_after_eight_neighbours_…` | Their nodes stop at protocol 5, which keeps their runs as they were. **The first two fail in the new layouts,** and one has a twin that is expected to fail. | As strict: the same runs and limits, and custody reads no protocol. The weakness in other layouts is real, and stated as a limit. |
| `a_re_founding_gives_no_number_a_second_time`, `owners_hear_…_after_a_second_re_founding_too`, `a_version_skips_only_the_numbers_…` | A new name in a re-founded section now skips, and an order no longer takes a list of names. | As strict. They demand the new rule, and the orders of protocols 4 and 5 are still judged. |
| Three tests of messages for a peer of protocol 4, and the relay's guest of 0.3.0 | That protocol is no longer spoken. `a_stopped_network_of_0_3_0_opens_in_place` has what it stored. | Only a removed feature's tests went. Messages are now checked in protocol 5. |
| `nor_is_one_that_was_dated_just_before_a_quick_start`, `a_port_that_was_closed_before_the_start_…` | Expected failures of units that no longer decide. Each now passes on real processes, the first as `an_edit_does_not_undo_a_version_that_was_dated_before_…`. Two rows of the test of bases went, whose case `Start::base` answers before it reads a date. | Stricter. The two rows of the test of bases had a head that was already known, which one line now answers, and each edit in a row passes through it. |
| `a_purge_spares_an_unlisted_record_whose_top_page_is_away_without_a_trace` | No search can pass it. Two tests replace it, in memory and on nodes: the record stops `--forget`, and an undo mends it. | An independent test: holds. The one on nodes also shows that the purge still takes the file. |
| The four tests in `purges/stolen.rs`, and those of `--with-earlier-states` and `--stolen-since` elsewhere | The options are gone. The same histories now name versions and links, and expect the same files to stay. The test of a slow clock, and two of dated pages, no longer apply. `a_purge_with_earlier_states_spares_what_those_have_at_other_paths_in_the_folder` is gone, as a range covers all that its versions have under the path. | An independent test: as strict. Only tests of removed options went. |
| Ten tests of doubted folders in `purges/old_copies.rs`, and the end of `a_link_that_was_spared_in_gathering_stays_spared_if_that_file_is_dropped` | They expected a backup to refuse, lest it purge a spared record. Their successors let it purge with `--no-copy`, and expect that record to be whole. | An independent test: stricter for links that this release has spared. A link that only a purge of 0.4.0 has spared no longer stops a purge, and has no successor. That is the limit "purge", and the copy keeps it. |
| `a_listed_record_spares_although_it_lies_inside_but_adopted_pieces_of_a_file_do_not`, and the script of adopted parts | Pieces no longer spare from the withdrawal of their file's folder either, and are named. The script's case is `parts_that_were_adopted_during_an_upload_are_hidden_with_its_file_and_purged_once_named`. | An independent test: as strict. More is hidden, and no more is purged. |
| `the_stewards_folder_is_synced_after_each_file_that_is_replaced` | One rename fewer, as an offline change of key notes no doubt in `withdrawals.json`. Each must still be synced. | An independent test: as strict. |
| `no_history_of_takedowns_costs_another_record_a_byte_or_lifts_a_withdrawal` | Stricter: 60 steps and not 40, with undone and forgotten purges, and records that no search finds. | An independent test: stricter. |
| The gateway's `tests/resuming.rs`, and `rclone_cannot_resume_a_file_that_has_lately_been_replaced` | They tested what was remembered of each address. Their successors test the one rule for four programs, and against a model. Each part that was refused still is, and no `HEAD` lifts a refusal. A withdrawn version's refusal was an expected failure, and is now asserted as the rule. | As strict, but none resumed at a gateway that lags, which joined two versions. Two tests now do. The test of an unconfirmed name demands 503 for each later part, where it had 412 and 307. A second independent reading, of that change: as strict, as the corrected file is still refused. The old 307 was wrong, and cannot be kept: a gateway without a quorum sees the same whether or not another has served a correction, so the file *may have been* replaced, which the rule for ranges refuses. The test now also demands what is left of the promise: 307 with a validator, and the part by number. |
| `a_download_without_a_number_is_resumed_without_a_validator`, `downloads_are_offered_by_number_and_wget_is_sent_there` | The first is still expected to fail, but only over a day after the correction. wget is no longer redirected, as its resume is refused. | As strict. The successor refuses within the day what this one joined. |
| The gateway's tests of rclone's dots, lengths, types and dates, its line in `a_folder_of_100_000_files…`, and `a_mirror_under_another_user_agent…` | rclone's HTTP backend is refused, which a test asserts. The system tests of mirrors and the scenario `mirrored` run rclone through S3 with read-only keys, and compare the same trees. | As strict, but for `a_mirror_under_another_user_agent…`, whose limit stays. It is back. |
| `known-bugs/s3/valid-calls-are-refused.py` | Its disposition is now a passing case of `odd_headers`. The long key is a stated limit, whose error `standards` asserts. | As strict. |
| `known-bugs/s3/time-goes-forward.py` | Its case is now its control, and passes as `theft` in `s3_faults.py`. It is still expected to fail with `rm` in place of `restore`. | Stricter: the control now includes the withdrawal. |
| `known-bugs/s3/time-goes-forward.py`, again, and `after_a_theft_is_undone_and_withdrawn_only_what…` | The script's case with `rm` is now its control, and passes as `cures`. It is still expected to fail with a deletion through S3. In the test, a file whose right bytes the thief has put back himself may keep the time of that, where it had to get a later one. It is the time that readers have seen with those bytes. | As strict. An untouched file must still keep its time, a forged one must get a later one, and none may go back. The new test with 200 histories holds the exact times. The script's control has more in it. |
| `a_date_that_jumps_to_before_1970_during_a_handshake_with_a_relay_aborts_nothing` (expected failure) | It passes. It looks for the words of an abort, and no longer for any "panicked", which iroh logs of its task. The node must now also come back to its relay. | Stricter. The hook prints "panicked at" before every abort, and a node that has aborted cannot come back. |
| `upgrade` in `s3_calls.py` | Deleted with the refusal that it tested, which only kept a name open to running programs of 0.3.0. | Only a removed refusal's test went. |
| `a_signed_file_is_void_once_another_copy_has_signed_with_the_key_and_a_ticket` (expected failure), `no_command_hands_over_a_signed_file_that_a_later_notice_has_overtaken` | The first is now `…_with_the_key_at_hand_or_offline`, and passes: the command refuses, and with `--overrule` outranks the file. The second deletes the key's note where it gave `--overrule`, as that option would now void the file that it needs. | as strict |
| `ticket-lacks-new-contacts-after-require-protocol.py` | Deleted, as no fix is possible. `a_ticket_that_lacks_the_new_notice_is_not_said_to_spread_it` holds that the command says so. | laxer, and mended: `the_ticket_gets_new_contacts_although_an_offline_notice_was_carried_away` is expected to fail |
| `a_signed_refounding_that_was_never_delivered_is_void_once_the_root_signs_anything_else` (expected failure) | It gave a section a whole entry, consents included, which must be obeyed however late. A file no longer has those. `a_signed_order_that_was_never_delivered_gets_no_consent_once_its_section_has_gone_on` tests that with the nodes' own answers. The simulator's helper for re-foundings now also summons each node. | as strict for a dropped file. The limit of an entry that is already complete now has no test |
| `no_command_brings_back_the_settings_of_a_backup_that_has_outnumbered_the_network`, `a_purge_deletes_nothing_that_the_network_still_serves` | In the first, the backup signs `home` and not `relays`, which can no longer outnumber a setting. The second gives `--take-down all`. Both check what they did. | as strict |
| `a_killed_command_in_another_folder_…`, `another_folder_that_hears_only_lagging_nodes_…`, `a_mislaid_notice_of_another_folder_…` | Three expected failures of the model, now one passing test that allows all three at once. The model is rewritten, so that notices can also arrive in the middle of a command. Its tests of the root's note have gone, as it has no note any more: those on real processes stay. | as strict for sealed commands. Laxer for the rest, and mended: three cases that the model allows or leaves out are [expected failures](signing-on-the-head.md#what-is-still-open) again |
| `revocations_lost`, `what_a_backup_revokes_or_replaces_offline_…`, `no_command_brings_back_the_settings_of_a_backup_…`, `a_backup_that_has_dropped_a_file_…`, `a_backups_purge_brings_back_no_setting`, `a_backup_whose_first_look_fails_…`, `…_a_table_of_zones_is_lost` | Each needs a backup that outnumbers the true folder's notice, which no backup can do to a sealed one. That notice is now signed offline, and delivered without its key. The demands are the same. | as strict: the guards meet the same rival, and new tests have the sealed case |
| `of_two_copies_that_sign_at_once_one_says_that_a_withdrawal_is_lost` | No finished withdrawal is lost any more. `of_two_copies_that_withdraw_at_once_…` demands that the later command fails, and that the first stays in force. The two tests that go on without a quorum, or after a kill, now lose an offline setting, with the same demands. | stricter for the first. As strict for the others, as the check for rivals compares only numbers |
| `no_long_stride_gets_into_a_ticket_before_it_is_delivered` | New contacts now reach the ticket by a minor step, so it demands the number 2 after those, and still 1 after each long step. | as strict: a long stride would give 1,000 or more |
| `a_backup_that_overrules_purges_only_…`, `a_backup_that_lifts_a_later_notice_…`, `a_new_service_key_delivers_nothing_…` | Their backups outnumbered a withdrawal by signing offline, which its seals now prevent. The test raises the number itself, and demands the same. | as strict, though no command gives such a number any more unless the withdrawal has ended before its seals |
| `a_backup_whose_change_of_key_a_purge_has_outranked_…` | It demanded a count of one purge, which seals now raise. It demands the purged chunk itself. Two tests of `steward sign` expect the new wording of that count. | as strict: the same ranks are demanded in other words |
| `a_node_that_runs_low_…`, `one_source_gets_half_of_the_hour_…`, the simulator's `allowances` and `blackouts` | Where they demanded "busy" of an allowance, they demand the refusal that names it. Where they forbade "busy", they forbid both. | stricter, by an independent test's reading: the cause must be named too, and no limit, workload or seed has changed |
| `a_gateway_reports_a_lost_quorum_and_missing_copies` | Its nodes have allowances of 300 GB, which it is far from using, as it demands every metric of every alert. | as strict, by the same: it demands all that it did, and three metrics more |
| The gateway's tests of its intake and budget | They called parts that [one gate](people-first.md) has replaced, and are now in `admission/tests.rs`, with the same loads and limits. Each reader there has an address of its own, as one address would be refused as heavy. The same holds for the crowds of `past_its_capacity`, `reads_that_queue`, `a_gateway_whose_nodes_are_slow` and `five_thousand_slow_readers`. `a_block_does_not_wait_behind_a_flood_of_chunks` is part of `a_page_or_a_block_…`, whose limit is halved. `large_downloads_that_fill…` now has others read, where it looked at a flag. `it_is_served_in_an_overload` is `what_the_disk_has_is_served_to_a_reader_who_is_held_back`. | An independent test: the limits that were moved are the same. But the disk's test had lost its full queue, and has it again. The crowds' own addresses are right for people, and no longer show a crowd behind a proxy that is not named, which is now refused sooner. |
| The judge of promises | It takes a 429 as it took a 503: as a fair answer, and as a failed read. | An independent test: as strict. A 429 is fair only where a 503 was, and a read that is due must still be served. `doctor.py` now falsifies two such reads with 429. No rule checks that only heavy readers get it. |
| `brief_silences_towards_one_elder_after_another_do_not_add_up`, `the_reports_of_elders_that_restart_and_so_take_nothing_back_do_not_add_up` | The liar kept the reports that were sent to it, and a young report now goes only to a collector. So it got none, and the test stopped before its attack. It now gets every report, whoever that is sent to. Times, seeds and assertions are the same. | stricter: the liar gets at least what it got |
| `repair_is_in_time_on_slow_uplinks_that_would_carry_it_in_two_minutes` | It was an expected failure, and passes with the collector. Its guard against more than two late seeds has gone, as it now allows none. | stricter, and no luck: none of 46 runs at seeds 0 to 47 is late, though the slowest takes 174 s of 180. The bug stays open, as real processes are still late |
| `a_network_splits_at_64_merges_and_shrinks_to_five_nodes_with_its_chunks` | Its client had to find five living nodes among the 130 that it knew with one lookup, which asks 40 by chance. That [fails one time in six](collector.md#tests) on any build (calculated). A new client now reads every chunk at the first try, and the old one may take five tries for its first read. **That is laxer for the old client.** | laxer, and undone: the test is as it was, and the lookup is mended |
| The scenarios, plants and model for collected votes | They went with [that code](collector.md#why-votes-go-to-all-again). The half of `collectors_cannot_make_an_elder_look_silent` that withholds proposals is now an expected failure, as [0.5.0's rules fail it too](bugs/proposers-frame-an-elder.md). None was in a release. | An independent reading: **laxer in one point, and rightly so otherwise.** Withheld proposals were survived at one seed, and may now unseat an elder. That is listed as an open bug; that 0.5.0's rules fail too was not run again. For old disks it is stricter: the model allows no contradiction and no fork while one elder answers truly, and the new scenario hides a vote at five elders. The other scenarios and the three plants tested code that has gone, but the new scenario has no plant. The count of pairs now covers only reports, and demands over 800 of protocol 5, not all 903. |
| `endless_new_keys_replace_the_endpoint_and_no_call_fails` | The member whose dials count the endpoints [could miss some](chance-failures.md#two-on-a-busy-machine-before-060). Each new key now waits for the member's next answer. The keys and the reads are the same, and it demands three replacements and not two. | as strict, by an independent reading: every call must still succeed, through one more replacement. Two replacements during one dial happened only by chance. |
| `a_copy_of_the_stock_has_no_volunteers_key_…` | Its node could [take a seat before the test saw it as an adult](chance-failures.md#a-node-that-is-an-adult-for-a-fifth-of-a-second). An elder now counts as an adult, which it is. | As strict, by an independent reading. Only a promoted member has a seat, so the node must still have taken the address. A joiner or newcomer still does not count, and the later demands are the same. |
| `s39_from_the_second_night_next_to_nothing_is_fetched`, and the scenarios that drop or record fetches | The first counted calls as chunks, and a [bundle](small-files.md) asks for several. It counts each chunk that is asked for, against the same limits. The filters of the others now match bundles too. A scripted liar hears a bundle as a fetch of its first chunk, so it withholds all that it did. Where a few bytes stand for a large chunk, nodes send no bundles. | As strict, by an independent test. `s39` counts 3,906, 363, 20 and 203 chunks with bundles, and 3,906, 363, 20 and 198 without. The filters now match more. Whatever else matches only a plain fetch or answer is a liar's, a newcomer's, or about large chunks. But with weighted chunks alone on slow links, no scenario timed a bundle, and that [hid a fault](checks/0.6.0-t-store.md). One does now. |
| A fleet's new clients and new gateways | Their ticket named only the founder, who [shut their addresses out](bugs/tickets-node-shuts-new-clients-out.md). For a while it named 16 of today's adults, as in `lab run`. **That was undone** after this verdict, so a fleet shows the fault until it is mended. | **Laxer,** by an independent reading. The workload was changed after a failure, and the test was not wrong: a published ticket does name the same few nodes for months. The 16 are drawn anew each minute at each machine, so no node sees more than six new clients of an address in a row, and no ticket names a node that died long ago. A clean run therefore says nothing of a published ticket. Only the first clients and gateways, and a `stale` phase's, keep the founder's. No judge's demand has changed, and each machine adds a lookup of every section a minute. It is tolerable only while the fault has its expected failure, which it lacked and now has. |
| The judge of reads' bytes | It makes a record's bytes once for each distinct right answer. A wrong one is judged each time. | As strict, by an independent reading. The key has all that the comparison uses: every seed, the range, the hash, the length and whether it was cut. Only an answer that has been compared and found right gets in, and a right answer drew no other demand before. A wrong one is still a violation that no loss excuses. |
| `known-bugs/s3/time-goes-forward.py`, and the two seeded tests of edits' notes | [The bug is fixed](bugs/time-goes-forward.md#the-fix-the-notice-names-the-note), and the script's case is part of `mistakes` in `s3_faults.py`. The seeded tests keep their seeds, histories and demands in `s3/tests/withdrawn.rs`, where the steward now writes the note. | As strict, by an independent reading. The two seeded tests differ only in who writes the note. `mistakes` has the script's theft, its cure through S3 and both demands, though at a new gateway and not a running one, which the new seeded test covers. None has a new file after a fast clock's version, and [that fails](bugs/time-goes-forward.md#an-independent-test). |
| Two assertions of `prepare`'s tests: that a second run passes, and that `put` only warns of a master that has gone | [An independent test](checks/0.6.0-t-prepare.md) found that both let an unredacted form through. Both commands must now fail. Neither was released. | stricter |
| The judge's searches | It indexes acceptances by entry, skips a search whose result is unused, and bounds repair by dropping a thousandth of the nodes at a time. | As strict, by an independent reading. The first two give the same values, and so does the third up to 1,000 nodes. A rehearsal's record gave the same verdict and figures. |
| The scenario `upgrade` | It was written for 0.3.0, and took a register's two chunks for the purged record's. It now leaves those out by their bytes. It also expected `adopt` to name folders that `put` had listed. | By an independent reading, as strict for the purge. Its check of `adopt` now tests nothing, as 0.5.0 leaves no folder unlisted. |
| The new scenario `upgrade-signed` | It first had 16 seats for 16 nodes, of which two never upgrade, so the section kept the old rules. It now has 13. | By an independent reading, the first form asked for what the design excludes. The guide and the known issues now say so. |
| `dist/test` | The ARM node gets its invite in a file, as qemu cannot start the program again. | By an independent reading, it no longer tries a secret in the arguments on ARM, which never ran. |
| The outside judge's rule for D55 | Each chunk that a failed audit names must be borne out, where one sufficed. | Stricter. |
| The outside judge's rule for a calm minute | It passes over a 429 to a crawler, a role that only the new scenarios have. | No older record is judged otherwise. |
| The new outside scenario `reserve` | After its first run it got one more crawl, as its `get` had not needed to wait. | Stricter. |
| `readers_get_every_other_record_while_one_is_purged_and_brought_back_under_churn` | It could [restart most elders without a pause](chance-failures.md#a-purge-under-restarts-that-never-pause), and still demanded that commands succeed. Once one has been stuck for 60 s, only one elder is now restarted until it succeeds. | Two independent readings: the old test was wrong, and the new one is as strict for what is promised. It no longer demands that commands end while several elders keep restarting, or that reads bear that for over 60 s a command. |

## After 0.6.0

[loosened.md](loosened.md) has the scenarios that were pinned to protocol 5. Independent tests have read the changes below, and their verdicts are in [the checks](README.md) of 0.7.0. Changes that came after those tests have had no second reader.

### Purges and withdrawals

- `purges::doubts::no_other_command_delivers_a_purge`: its second command was `withdraw --undo`, which must now refuse after a dropped purge. It runs `withdraw --again` there, then checks the refusal, voids the purge, undoes the withdrawal, and checks that the dropped notice no longer wins. It ends with the same read.
- The purges' helper `Archive::steward` also ages the withdrawals after a command, as a file of one chunk no longer skips the 35 s. No assertion has changed.
- `purges::histories` and `a_purge_keeps_what_another_grant_had_saved_first` give `--despite-unlisted` to `--forget` and `--no-copy`, which is what those steps did before. `purges::outages` also tries a file of one chunk.
- The lab's load of notices ages its withdrawal and adds `--without-absent-nodes`, so that its purges of one chunk still fall into the storm as before.

### Mirrors, `get` and the deny list

- `no_edits_withdrawals_outages_and_kills…` (mirror): it demanded that `--erase-withdrawn` leave nothing withdrawn on the shelf. Now what that same run has first named may stay, and nothing may go that no earlier run has named. It also has lost chunks, withdrawals during a run, re-foundings, full disks and no hard links, and checks every citation after every run. Its seeds take other paths, and there are 48 in place of 24. The volumes' tester has checked these changes, and found them as strict.
- `a_file_has_one_link_whether…`, `an_interrupted_get_resumes…`, `what_get_and_the_map_call_done_is_synced`: each had `get` overwrite bytes that the network lacks, which is the bug. The first now deletes its copy between networks, and the others save the old bytes first (the last then names the file itself). Their assertions are unchanged.
- `a_get_of_a_later_version_goes_on…`, `a_fetch_over_an_earlier_copy_makes_no_twin…`: they updated a copy by bare folder links, which now replace nothing. They give the same links as versions, with the same assertions. `a_second_get_into_a_folder_is_refused…`: its second folder's file has another name, as the test is about the lock. (No tester has checked these three.)

### Volumes

- `prepare::tests::model` (old): a many-paged master got all new pages *and* another count at once, and labels had to stay by page number, which is the bug. (New): it gets all new pages, or gains or loses pages at its end; a refusal is allowed only if a page had no row or a retouched picture. Seeds, steps and all assertions are the same. `a_master_that_is_saved_with_few_of_its_pages_costs_no_row` has the old case (a refusal, and no old picture). An independent tester has read it and found it as strict. `tests::marks` has the other changes of pages, and demands the right label.

### Edits, times and S3

- `a_download_that_is_resumed_over_a_day_after_a_correction_is_refused` (expected failure): its versions are 27 and 26 hours old, where they were 26 and 25, as the guard's day now has 25 hours. And 26 hours now really pass after the download's start, as the gateway remembers that. It shows the same bug.
- `if_match_ignored`: it expected 206 for a later part with `If-Match: *` of a file that had just been replaced. That is the joined download, and passed only as its versions are dated 1970. It now expects 206 before the correction, and 412 after it.
- `every_signature_check_refuses_something` has one more forger, `forge_a_loss`. Nobody else has checked these changes.
- `s3/tests/{dates,withdrawn}.rs`: `Calendar` now takes signed notices, where the tests gave it a note and a filtered reader, and its calls return results. No assertion or seed has changed. In `the_versions_of_s3_are_passed_over_and_a_lost_page_does_not_close_the_bucket` all members now say that they lack the page. `history_that_is_out_of_reach_gives_an_error_and_no_time` has the other case.

### Gateways

- `a_gateway_has_saved_each_version_that_it_serves` excused a version if the gateway had logged a slow disk. It now excuses none, and so is stricter. A tester has checked that.
- The script stopped-gateway-* became `a_gateway_whose_disk_hangs_ends_on_a_signal`. A tester found it less strict, so it now has an unsaved version too. It still sends no second signal; the tester saw that work by hand.

### Nodes and notes

- `the_files_of_a_folder_that_has_just_been_moved_survive_once_they_are_listed` now ends in `…_answered_for`, as a file is synced before a receipt or a proof, and no longer at the start. It is as strict for those, which is the promise.
- `a_grant_takes_over_anothers_notes_only_once_that_is_revoked` demanded the bug. `a_grant_lists_anothers_notes_only_if_that_has_no_register_and_is_not_revoked` has its cases and one more.
- `a_chunk_whose_name_is_blocked_fails_alone_in_its_group` and `a_failure_of_the_disk_is_not_taken_for_a_missing_chunk_or_for_success` expect the new, narrower error for a blocked name.
- `readers_get_every_other_record_while_one_is_purged_and_brought_back_under_churn` waits for each restarted node's vote. That is gentler than restarts without a pause, under which no promise holds. It is the form that an independent reading proposed.
