# A crowd of newcomers waits for the adults' uplinks

**P38. Partly fixed.** Newcomers served nobody, so fifty of them needed more than the adults' links carry in three minutes.
They now serve each other, which takes a third off the time in the simulator. `joiners` still fails, also with [a second attempt](#the-second-attempt).

**Who found it.** The release check of 0.4.0, and an independent test at a new seed. In `joiners`, 50 nodes join 30 adults with 1,200 chunks of 16 KiB, at 30 KB/s. Seven neighbours go 25 s later.

**What the links can carry.** The newcomers will keep 9,000 copies, or 151 MB. By the deadline the old adults' links carry 147 MB, with headers, repair and all else. They really sent 8 to 19 KB/s of chunks each, while a newcomer's link had 4 to 7 KB/s of anything.
All 73 links together would need 70 s. The first to be promoted must also have all that they would hold among the old adults, which was up to 470 chunks more.

**Fix.** A newcomer that has been fetching for 5 s offers its chunks to the other newcomers, and asks each for one chunk at a time (`custody/repair/fellows.rs`). An offer counts as no copy, and whoever fails once is not asked again.
A newcomer also takes first what it will keep, and then what it would hold only for now. No message has changed, and older nodes ignore these offers.

| | the simulator: last promotion | real processes: adults of 50 at 188 s | chunks sent by a newcomer |
|---|---|---|---|
| 0.4.0 | 286 s, [as measured then](../slow-links.md) | 10 | none |
| first what it will keep | 288 s | not run | none |
| offers | not timed | 17 | 12 to 14 KB/s |
| both | 199 s | 7 | 11 KB/s |
| both, and two chunks at a time from each (rejected) | 214 s | not run | |

Each figure is one run. The real ones have different keys, and cannot be compared: they began with 292, 321 and 613 short chunks. Promise 5 held in all three, within 92, 128 and 89 s.
So **the order's own gain is not shown.** It stays because, with offers alone, over 9,000 copies had moved while 33 newcomers still waited.

**Tests.** `fifty_newcomers_are_adults_within_twice_the_time_that_the_links_need` now allows only 3/2 of that time. `newcomers_that_withhold_what_they_offer_keep_no_other_waiting` has the liars.

**Cost.** Offers take 0.5 to 1 KB/s of a newcomer before headers, and it keeps 10 to 35 more connections. In a crowd, the first promotions can come later. One lost answer ends the use of that newcomer as a source.

**What was left.** In the last run, one half of the section had three adults and 31 newcomers. Those need 6,300 copies from 42 links, and then about 2,500 more for the first promotions. That is 150 s on perfectly used links, and the admissions alone took 25 s.
But sources serve the oldest newcomer first, so after 165 s the youngest had 25 chunks, and little to give. Untried: newcomers serve each other evenly; several are promoted by one entry, and so need only what they will keep. The second changes a rule for entries.

## The second attempt

**It is not applied, and is kept as [a patch](../patches/crowds-divide-the-fetching.patch).** With it 794 of 796 scenarios passed, and there was no time to trace the other two.
In `s26_last_copies_go_first_and_few_chunks_are_in_flight`, 73 of 167 copies went before the last ones, where a quarter may. The expected failure `repair_is_in_time_on_slow_uplinks_that_would_carry_it_in_two_minutes` did not fail.
The rest of this section describes the patch.

[Counting bytes by kind](../patches/count-bytes-by-kind.patch) on real processes showed that the first 80 s went to other things than chunks.

| what showed | change | afterwards |
|---|---|---|
| The crowd was admitted by 30 to 35 entries, which took 17 to 19 KB/s of each elder for 40 s. Those who fell behind fetched whole states. | Under a low limit, an elder begins a vote for newcomers alone at most every 4 s (`elder/throttle.rs`). | 6 to 9 entries |
| Adults were asked for 20 to 26 KB/s of lists. A newcomer's passes gave way to each other only three times, and then all listed at once. | A pass keeps its first digests, and tries them again after each list of another. It waits longer under a limit (`reconciliation.rs`). | 2 to 7 KB/s |
| Old entries took up to 13 KB/s of each elder. | A newcomer with an upload limit fetches them only once it has its share (`node/archive.rs`). | about 1 KB/s |
| Newcomers sent 3 KB/s of chunks from 40 to 80 s, as few had any. | Each chunk falls to the closest newcomer, and adults serve those requests first. A newcomer keeps no place for a fellow that may not ask again, and forgives one failure after each delivery. | 10 to 14 KB/s |
| Thirty newcomers of one half all fetched what only the first adults among them would hold. | That is left to the oldest, for up to a minute. | 10,823 fetches for 11,483, in the simulator |

| | the simulator: last promotion | real processes: newcomers left at 186 s, by seed | promise 5 held within |
|---|---|---|---|
| before | 199 s | 36 (9101) | 132 s |
| the fourth change | 161 s | 41 (9101) | 93 s |
| the first four | 139 s | 30 (9101), 21 (50002) | 116 s, 73 s |
| all five | 133 s | 22 (50002) | 122 s |
| and the mends for [`drops`](drops.md) | | 20 (9101), 31 (73001) | 69 s, 113 s |

Each figure is one run, on three cores of a busy machine. Only the first real one had an optimised build, and a seed does not fix the nodes' addresses. So **the last change's gain is not shown on real processes,** and the first three were not timed singly.

**`joiners` still fails.** In the last run the newcomers' links carried 23 to 25 KB/s from 80 s on. At the end those of the promoted ones were idle, as they lack the chunks that the rest need.
Thirty newcomers in a half with six adults need about 6,500 copies, or 114 MB. At the 19 KB/s of chunks that a link has carried at best, their 36 links need 167 s of the 213 that there are, before any repair.
Untried: promoted nodes of the other half fetch extra copies in order to pass them on. A promotion without the spares would halve the bytes. We rejected that, as the next death could then break promise 5.

**Tests.** `fifty_newcomers_are_adults_within_twice_the_time_that_the_links_need` now allows 9/8 of that time, which is 187 s. `a_crowd_on_slow_links_is_admitted_by_few_entries_and_fetches_no_old_ones_meanwhile` is new, and has not been run without the changes.

**Cost.** Where all elders have limits of 120 KB/s or less, an admission or promotion can come up to 4 s later. The oldest of fifty newcomers is an adult after 58 s, where its test allows 60.
An older newcomer that never finishes delays a slow one by up to 80 s. A neighbour that lists slowly delays a newcomer's other lists by 9 s, and by a minute at a limit of 30 KB/s.
No message has changed. A source of 0.4.0 serves a newcomer's less pressing requests after the adults' passing spares.

**Other dice.** A first version put old entries off for every newcomer. Four distant scenarios then failed, and were not traced. In `s38_no_section_loses_its_quorum_with_a_zone` one zone had more than f seats of a section, which may be [P13](zone-and-one-more.md).
The others were `verdicts_that_are_taken_back_one_by_one_…` with five entries for four, `nodes_and_clients_that_slept_through_a_merge_…` and `s26_after_thirty_crowded_deaths_few_fifth_copies_…`.

## The third attempt

For 0.6.0, [notes are no longer repeated needlessly](../repeats.md), and the second attempt's patch was tried on top of that. **`joiners` still fails, and the patch is still not applied.** It has been brought up to date.
Each row is one run at seed 83117, on two or three cores of a machine with a load of 60 to 250. The seed does not fix the addresses, so the draws differ.

| code | adults and newcomers in each half, after the deaths | promise 5 held within | newcomers left at the end |
|---|---|---|---|
| before | 10 and 26; 13 and 24 | 63 s | 42 |
| fewer repeats | 9 and 25; 14 and 25 | 48 s | 36 |
| and the patch | 17 and 23; 6 and 27 | 86 s | 27: the first half was done after 129 s, and nobody of the second |

**The links can carry these draws, narrowly.** A half has 600 chunks, and its links serve only that half. In the last run its 27 newcomers were to keep 600 × 11 × 27 / 33 = 5,400 copies, or 92 MB.
Its 33 links carry 209 MB in the 211 s that there are. But a full link carried 20 KB/s of chunks, so those copies need 139 s. Admission takes 20 s more, and repair and the first promotions' extra chunks about 25.

**Repeats were never what held the crowd up.** With fewer of them, an old adult sent 0.3 KB/s of votes, reports and "ready" after the deaths, beside 11 of chunks, 4 of old entries and 2 of lists. A newcomer's link carried 21 of its 30 KB/s, and 11 of that were chunks.
With the patch, the hard half's newcomers sent about 20 KB/s of chunks, while the other half's links were idle.

In the simulator the last promotion came after 199 s before, 188 s with fewer repeats, and 187 s with the patch too. The patch again failed `s26_last_copies_go_first_and_few_chunks_are_in_flight`, with 42 of 154 copies early.
That test depends on its draw: of four other seeds, it failed at two with the patch, and at one without, where another gave no result.
