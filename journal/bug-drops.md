# A repair storm on slow uplinks fed itself

**P29. Partly fixed.** On full links, several kinds of upkeep each caused more of themselves, until `status` and most reads failed and no copy got through.
Those circles are broken, and reads and `status` now work. But `drops` still misses promise 5.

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

A build that [counts messages by kind](patches/count-bytes-by-kind.patch) ran one section of the scenario: 75 nodes, half the chunks, load and deaths, and always the same keys.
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

## The changes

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

## Every run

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
| 1 to 8, and [the patch](patches/wait-for-queued-copies.patch) | one section | 1, none at 84 s | 98 of 98 | 17 of 17 | 26 of 26 |

No healthy node was removed in any. 0.3.0, seed 50001, new seeds and default sections were not run.

## What is left

- **Holders' copies time out, and probably half sent.** A source releases copies at the rate of its limit, and they get a quarter to a third of that. In the unlucky run its four sources sent 11 KB/s in that class, and 23 copies arrived.
  [A patch](patches/wait-for-queued-copies.patch) gives such a copy 40 times as long as the node's own limit needs for it, which is 65 s here and was about 25. Its test fails without it. It came too late for a run of all scenarios, and is **not applied.**
  Its one run passed. But that had a single chunk to repair, and change 8 had not been run on that section, so it shows little. A run of `drops` with it was ended before the deaths, for lack of time.
- **Elders keep looking the other section up,** about once a second each, with a handshake for every second question. Members' states still took 1 to 2 KB/s of the sources. By reading, each elder hands over the record of each register's version, and the other section has moved on each time.
- **A slow holder draws inquiries.** By reading, each elder then fetches the chunk from the same few sources, as a holder's copy.
- **Lists are still 1 to 2 KB/s.** While spares are fetched, each neighbour's set keeps changing, so each comparison leads to lists.
- **Elders pass their limit** while members die: 13 KB/s of packets, and the dials to the dead on top. Entries for the members are the largest part.

## Wrong guesses

- **The gateway's small questions about takedowns do not get through.** They needed no change. Each begins with a lookup, and it was those that failed.
- **Reports and votes fill the links.** That is so only without a quorum. In 0.4.0's run the dead were all removed 20 s after the last death, and the jam went on.
- **The dead were not removed.** That was [the judge's old map](bug-stale-census.md).
