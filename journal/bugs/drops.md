# A repair storm on slow uplinks fed itself

**P29. Partly fixed.** On full links, several kinds of upkeep each caused more of themselves, until `status` and most reads failed and no copy got through.
Those circles are broken, and `drops` passes when only new chunks are short, as in three runs of four. It still misses promise 5 if the few sources of
old chunks need over a minute of their links, which is about one run in ten. And elders pass a limit of 10 KB/s while members die.

**Who found it.** The release check of 0.4.0, and an independent test at a new seed. `drops` has 150 nodes with 8,100 chunks of 16 KiB, under upload limits of 10 KB/s. Eight go at once, and then 30 within a minute.

## What the links can carry

An uplink carries 1.8 MB in three minutes, or 107 copies. A quarter of the nodes go. A chunk is short only if seven of its eleven keepers are among those, which is 60 chunks on average.
But neighbours share their chunks, so a run has a handful or some hundreds. A seed does not fix the keys, so that differs between runs of one seed.

| | copies | sources | their links need |
|---|---|---|---|
| a lucky run | 4 to 7 | dozens | seconds |
| the unlucky run below | 151 | 4 | 63 s, or 250 s at the quarter of a link that repair gets beside readers |
| all spares, which nothing waits for | 22,000 | 112 | 330 s |

So every link is full throughout, but the promise asks for little. 0.4.0 failed with three chunks to repair.

## What filled the links

A build that [counts messages by kind](../patches/count-bytes-by-kind.patch) ran one section of the scenario: 75 nodes, half the chunks, load and deaths, and always the same keys.
These are means for each node in the minute of the deaths. Answers are counted when they are made, also if they are given up later.

| | 0.4.0: adult | elder | with changes 1 to 3: adult | elder |
|---|---|---|---|---|
| states for members' lookups, KB/s | 4.8 | 5.6 | 2.1, mostly called off | 1.9 |
| lists, KB/s | 2.0 | 1.5 | 0.9 | 0.6 |
| answers to challenges, KB/s | 1.2 | 1.1 | 0.2 | 0.2 |
| entries, votes and reports, which never wait, KB/s | 0.3 | 7.1 | 0.1 | 6.3 |
| dials that fail, as charged, KB/s | 1.9 | 7.3 | 0.7 | 5.7 |
| handshakes a second, both ways | 3.0 | 4.2 | 0.7 | 2.3 |
| comparisons a second that time out | 0.9 | 1.5 | under 0.04 | 0.07 |
| all packets of open connections, KB/s | 13.0 | 19.9 | 6.4 | 13.5 |

## The first changes

| | cause | change | test | cost |
|---|---|---|---|---|
| 1 | A node that has restarted, or watches a dead member, asks for news. Each answer is a state of 18 KB, and a late one has up to a dozen more asked for. | A late node is pinged anyway. If that shows our own generation and contacts, the proof is called off. | `a_member_calls_off_a_late_proof_that_would_bring_no_news` | Where a proof takes over 0.3 s, such a lookup no longer finds a fork whose branches have the same generation and members, unless a node tells of it. |
| 2 | A request that waited for our own limit got no packet back, so its peer looked silent and was dialled again. | Silence counts only once a packet has left. | `a_request_that_waits_for_our_own_limit_causes_no_new_handshake` | None known. |
| 3 | An elder repeated its report to all others each second: 3.6 KB/s before headers. | Repeats keep to a tenth of the owner's limit, but come at least every 4 s. | `an_elder_repeats_its_report_less_often_under_a_low_limit` | A lost report is made up for later. |
| 4 | Probes stay open for a minute, so members were dialled for that long after their removal. | They are called off. | `the_probes_of_those_who_are_no_members_any_more_are_called_off` | None known. |
| 5 | Each neighbour took six samples of a slow holder every 20 s: 3.2 KB/s, ahead of all repair. | Six once a minute, and one if it is named for a chunk that it is known to lack. | `a_holder_that_keeps_being_named_gives_each_neighbour_many_samples_only_once_a_minute`, for the first half | One that seldom lies meets fewer samples. |
| 6 | Short calls and lists timed out in the queue, and began anew. | Under a limit they get more time: 12 and 60 s more at 10 KB/s, and 0.5 and 2.6 s at 2 Mbit/s. | None of its own. | A dead or lying neighbour is found that much later by those calls. |
| 7 | All of a node's own questions shared one turn at its limit. | Each goes in the turn of the member that it asks. | None of its own. | None known. |
| 8 | A holder's copy waited until each of dozens of askers had had 16 KB of lists. | All members' lists share one turn. | `a_holders_copy_does_not_wait_for_the_lists_of_each_other_member` | Lists are slower while copies are sent. |

## Their runs

Each is one run on four cores of a machine with a load of 50 to 400. A run takes six to nine minutes, so the changes went in three batches, and **what each gains by itself is not measured.**
All ended after the three minutes, without reading everything back. Reads, writes and `status` are counted from the first death.

| code | run | chunks short: at first, at the end | reads served | writes saved | `status` worked |
|---|---|---|---|---|---|
| 0.4.0 | `drops` 9101 | 4, 3 at 161 s, and it failed | 68 of 277 | 13 of 47 or more | 3 of 13 |
| 0.4.0 | one section, two seeds, stopped at 96 s | 10, 10; 6, 6 | 38 of 132; 43 of 110 | 14 of 24; 6 of 23 | 7 of 14; 9 of 14 |
| 1 to 3 | one section | 2, 2 | 174 of 179 | 23 of 27 | 37 of 37 |
| 1 to 7, without the lists' time | one section | 2, 2 | 122 of 122 | 26 of 28 | 37 of 37 |
| 1 to 8 | `drops` 9101 | 149, 126 | 296 of 298 | 49 of 57 | 25 of 25 |
| 1 to 8 | `drops` 9102 | 6, 1 | 288 of 295 | 50 of 54 | 26 of 26 |
| 1 to 9 | one section | 1, none at 84 s | 98 of 98 | 17 of 17 | 26 of 26 |

No healthy node was removed in any. 0.3.0, seed 50001, new seeds and default sections were not run.

## Why even one chunk stayed short

A model drew 300 networks of 150 nodes, took 38 from each, and spread the missing copies over their sources:

| the busiest source needs at most | nothing | 30 s | 60 s | 90 s | 180 s |
|---|---|---|---|---|---|
| runs | 76% | 85% | 92% | 96% | 98.7% |

So no code passes every run. But most runs lack only chunks that were written under the limits, and had no spares yet. Those runs failed too, with one or two chunks.
In one, a source with time to spare had answered, and its holder gave the copy up 115 s later. **The holder was not reading.** While much is owed on the uplink, each byte
that was received had to take a byte's turn there, for its acknowledgments. An elder always owes much, and so does a holder that everybody is looking into.

| | cause | change | test | cost |
|---|---|---|---|---|
| 9 | Copies were given up half sent. | A holder's copy gets 40 times as long as the node's own limit needs for it, or for 20 KB. | `a_holder_under_a_low_limit_waits_for_a_copy_that_is_queued_behind_others` | Under a limit, a lost request is made up for only by the hedge, after 60 s. |
| 10 | For one late holder, all 19 elders fetched the chunk as a last copy: four in five of all urgent requests. | They fetch it as a spare. | `the_elders_inquiries_do_not_get_ahead_of_holders_copies` | An inquiry may end without a verdict while all sources are busy. |
| 11 | A complaint costs a handshake with each elder. | The check of holders makes none while spares are put off after a loss. | `a_holder_that_is_late_just_after_a_drop_draws_no_inquiry` | A refuser is then found only by a later write, or by one that is passed on. |
| 12 | A source that fetched spares had to list its chunks again and again. | It fetches none while holders' copies take its limit, for up to 180 s after a loss. | `a_source_that_is_busy_with_holders_copies_fetches_its_own_spares_afterwards` | Its spares come later. A lying member can bring that about, and with it the cost of 11. |
| 13 | Repeated votes took 17 KB/s while a round lasted. | They are paced by the owner's limit. | `an_elders_repeated_votes_take_under_half_of_a_low_limit` | At 10 KB/s, a lost vote is made up for seconds later. |
| 14 | Elders looked the other section up for each version's record, with 0.6 questions a second. | A rest of up to 80 s follows such a lookup. | `under_a_low_limit_only_a_node_in_a_hurry_makes_one_lookup_after_another` | A member hands another section's chunk over, or deletes it, that much later. |
| 15 | A holder had 12 s to get a new chunk before the complaint. | Under a limit it has up to 60 s more. | `a_holder_under_a_low_limit_has_time_to_fetch_a_new_chunk_before_the_elders_hear_of_it` | A refuser is reported that much later: 3 s at 2 Mbit/s. |
| 16 | A holder that lacked one chunk for 45 s was named, and then had six questions a second to answer. | The same. | `a_holder_under_a_low_limit_has_longer_before_it_is_named_for_lacking_a_chunk` | A shirker gets its stand-in that much later. |
| 17 | Busy sources looked stalled, so nodes compared with the whole section each minute. | The same, and late spares cause no search. | None of its own. | A far copy is asked for that much later. |
| 18 | A copy waited for its own length in lists. | Members' lists have a share of their own, half that of copies. | The test of 8, now with 3 s for 5. | Beside both, readers get two thirds of a limit, and not three quarters. |
| 19 | The holder was not reading. | It takes turns for an eighth of the bytes. | `a_node_whose_uplink_is_full_of_small_packets_receives_a_copy_in_seconds`: 12 s without | Acknowledgments beyond a quarter of what is received are not made up for by that transfer. |

## The runs with those

Each is one run on four cores, with the counting patch. The changes went in batches again, so **what each gains by itself is not measured.**
"Unlucky" is one section of 75 nodes, whose deaths are drawn until the busiest source needs 70 to 100 s.

| code | run | chunks short after the last death | verdict |
|---|---|---|---|
| 1 to 8, without counting | `drops` 50001 | 4, and none after 96 s | passed |
| 1 to 9 | unlucky | 444, and 334 after 180 s | failed |
| 1 to 12 | unlucky, beside another run | 207, and 122 after 180 s | failed |
| 1 to 12 | `drops` 9101 with 43 elders | 5, and none after 185 s | failed |
| 1 to 13 | `drops` 9101 | 6, and 2 after 260 s | failed |
| 1 to 15 | `drops` 9102 | 6, and none after 197 s | failed |
| 1 to 18 | `drops` 9101 | 4, and none after 54 s | passed |
| all | `drops` 9102, 50001 and 61001 | 2, 3 and 3, and none after 8, 20 and 24 s | passed, and every write was saved |
| all | `drops` 9101 with 43 elders | 2, and none after 49 s | passed; two writes failed during the deaths |
| all | unlucky | 229, and 69 after 180 s | **failed** |

From "1 to 13" on, those programs also waited 2 s for a pushed entry before they looked their section up. That was **taken out:** it showed no clear gain, and with it two
tests of the order of copies failed (`s26_…`). Without it they pass, one of them by half a percent. No run on real processes has had exactly the code that was kept.

## What is left

- **Sources of many copies send them at under a third of their limit.** Of 10 KB/s in the last unlucky run, copies had 3.4, lists 1.3 and readers and lookups 0.9. Packets and handshakes took 2.9, and most of the rest
  was turns in which nothing is sent, to pay for those. An elder's copies had 1.1. Left to try: an adult takes one list at a time, as a newcomer does, and a busy source refuses spares at once.
  Expected to fail: `repair_is_in_time_on_slow_uplinks_that_would_carry_it_in_two_minutes`, where two seeds of 16 take 204 and 238 s (196 and 224 in the layouts of protocol 5). It fails for another reason with a third, or at 240 s.
  Since [the collector](../collector.md) none of 46 runs at seeds 0 to 47 is late, and it is a plain test. The slowest takes 174 s. `drops` itself has not passed since, so the bug stays open.
- **Elders pass their limit while members die:** 23 KB/s on average in that minute, and 34 at most. Messages that never wait are 6.6 of those, and dials to the dead 3.4. Other adults sent 10.3, and 14 at most. Each of 43 elders sent 31, and 49 at most.
  Change 13 did not lower that. One proposal to 19 elders takes such a link five seconds, so it needs fewer or smaller entries. Expected to fail: `an_elder_keeps_to_a_low_limit_while_members_die`.
- Change 12 begins only once an adult has been removed, and so not without a quorum.
- In the first run with 43 elders, the judge's map of one section stayed old for two minutes after its dead had been removed, and `status` failed twice. That is not traced.

## Wrong guesses

- **The gateway's small questions about takedowns do not get through.** They needed no change. Each begins with a lookup, and it was those that failed.
- **Reports and votes fill the links.** That is so only without a quorum. In 0.4.0's run the dead were all removed 20 s after the last death, and the jam went on.
- **The dead were not removed.** That was [the judge's old map](stale-census.md).
- **A late copy is its source's fault.** Changes 9 to 18 all assumed so. Only the counts of both ends, side by side, showed the receiver.

## Again for 0.6.0

[Leaving needless repeats out](../repeats.md) does not close this. `drops` ran twice, on three or four cores of a machine with a load of 100 to 440. The first build lacked the later mends for proposals and successors.

| seed | chunks short after the last death | verdict |
|---|---|---|
| 91002 | 5, and none after 38 s | passed |
| 91003 | 468, 280 after 180 s, and 162 after 261 s | **failed**; nothing was lost |

A run at seed 91001 was stopped before its first fault, as other tests starved it.

**The second is a bad draw that the links can carry only if they carry little else.** It needed over 550 copies. Of those, 419 could come from only five nodes, which is 84 each, or 138 s of a whole link of 10 KB/s.
So copies would need 77% of those links for all three minutes. The best that a full link has given to chunks is two thirds, [at 30 KB/s](joiners.md#the-third-attempt).

In the simulator, the busiest elder still sends 15 KB/s under a limit of 10, as it did before.

**Late proofs.** A member calls off a late proof of its own section if a ping shows the same generation and contacts, and nobody has told of a fork. On slow links such proofs would crowd repair out.

## From the manual

On a full link, each look into a delay causes more delay. So a node with a limit takes the others to be as slow, and waits longer:

| a node waits this much longer | at 2 Mbit/s | at 10 KB/s |
|---|---|---|
| before it doubts a holder that lacks a chunk, reports it to the elders, or asks the whole section for a chunk | 3 s | 60 s |
| between two lookups of another section for its extra copies, unless it is leaving or is no member | 3 s | 80 s |

For three minutes after an adult has gone, a node whose upload limit is taken by holders' copies fetches no spares, and reports no late holder.
On a full link, adults' lists get half as much as holders' copies, and newcomers' lists an eighth ([why](crowds.md)).
