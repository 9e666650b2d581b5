# A dead elder kept its seat through a storm

**H27. Partly fixed.** An elder's count of unanswered probes began anew whenever it lost sight of a quorum. Where that happened every few seconds, a dead elder was never replaced, and deaths that were far apart added up to a lost quorum.

Still open: a count still begins anew at a restart, so a dead elder sits for as long as the elders that a quorum needs keep restarting seconds apart. And more than f deaths before the first is replaced cost the quorum for good.
Expected to fail: `a_dead_elder_is_unseated_although_the_others_keep_restarting` and `a_section_outlives_three_of_its_seven_elders_that_die_two_seconds_apart`.

**How it showed.** In the outside check's `clocks` at seed 303, on ff4875c, three of a section's seven elders were wiped at 34, 74 and 86 s, and the section lost its quorum for good.
139 of 872 chunks lacked a holder at 182 s, and writes, joiners and a leaver were stuck. It is the seed of [H20](bug-dead-elder-after-a-restart.md).

The record was lost, so the faults are inferred. A seed does not fix them all, as the draws depend on the sections, and so on the keys. We played the scenario's plan against a mock network with random keys.
With two sections, 8 plans of 20,000 had wipes 40 and 12 s apart. With one, as in about 3% of the runs, 17% had. A real run that was kept from splitting then wiped at 36, 77 and 88 s. So there was very likely one section, which every fault hit:

| seconds from the run's start | | |
|---|---|---|
| 34 | The first elder is wiped. | 4 s with a quorum |
| 38 to 44 | Three elders are paused. Another wipe follows, which must have hit the same node, or one that was replaced. | 4 s with a quorum |
| 47 to 59 | Two cuts leave no quorum. | |
| 59 to 69 | One elder restarts. Fourteen nodes join, and some get seats. One node is killed, and one paused. | up to 10 s with a quorum |
| 69, 72 | Six or seven elders restart, and then five. | |
| 74 | The second is wiped. A verdict now needs all of the other five. | |
| 78 | Four of them restart. | 7 s with a quorum |
| 86 | The third is wiped. | |

**Cause.** A verdict needs five unanswered probes by each of five elders. The first elder had been silent for 25 s when the cuts healed, but the pause and the cuts had each set the counts to nothing.
In the 10 s that followed, the elders first had to notice that the quorum was back. Then handovers seated joiners, who counted from nothing too, and then came the restarts.
Meanwhile the section decided about ten entries, and its handovers left the dead one in its seat. The second elder had 7 s after a restart of four, which is less than a dead elder sits anyway. The clocks had no part in it.

The same showed in a run that passed (the first below). One wiped elder sat for 67 s and another for 45 s, until their section merged, while it decided eleven entries in spells of 1 to 7 s.

A sibling: a member that had missed 15 probes was probed only every 4 s, also if a handover waited for it. So after a lost quorum, a dead successor kept a dead elder seated for 31 s.

**Fix.** An elder that loses sight of a quorum stops counting and withdraws its verdicts, as before, but keeps its counts. A verdict then needs at least two more misses once the quorum is back. Any answer still clears the count.
A successor that is waited for is probed as often as an elder. No rule for entries or votes has changed, and a removal still needs a quorum's own probes.

**Tests.** `a_section_outlives_three_elders_that_are_wiped_in_a_minute_of_cuts_and_restarts` plays the faults above. With the fix, 200 further seeds lost no quorum either. Without the fix, `a_dead_elder_is_unseated_although_the_quorum_comes_and_goes` fails too,
and `a_dead_successor_does_not_hold_up_the_handover_once_a_lost_quorum_is_back` takes 31 s, where it now takes 13. `nobody_is_removed_when_a_cut_heals_that_had_left_no_quorum` passes either way, and guards what the old rule was for.

**Cost.** A member that had fallen silent before the quorum was lost has two probes to answer in once it is back, where it had five or seven. So one that returns a few seconds after the others can be removed, and must join again.
The misses of the seconds before an elder notices a cut are kept as well. No format has changed.

**What was tried,** on those faults with 100 seeds, and on a far harsher storm with 120. That has a fault every 2.5 s, two thirds of them on elders, and up to one wipe in 10 s. The cells have the runs that lost the quorum:

| | these faults | the harsher storm | |
|---|---|---|---|
| before | 38 | 67 | |
| **elders' counts are kept** | 0 | 61 | Kept, and then extended to all members. |
| misses without a quorum count too, up to the same cap | 0 | 57 | Each elder would come out of any cut all but ready to accuse everybody. |
| no handover for rank alone while a sitting elder is suspected | 3 | not run | |
| that, and counts are kept | 0 | 63 | One more rule, for no gain. |

**What is left.** The harsher storm shows that the fix does little where elders keep restarting. Neither way of mending that was tried. Counts on disk would need a write for each miss, and would be stale after a long stop.
To take other elders' reports in place of one's own probes would remove members on hearsay, and would not help when most have restarted.
No rule can replace elders once more than f are dead, as promise 3 forbids an entry without a quorum. That takes a [re-founding](refounding.md).

**Runs of `clocks` at seed 303** on real processes, on four cores of a busy machine. These are all that were made:

| build | sections at the start | verdict | |
|---|---|---|---|
| ff4875c | two | passed | Two dead elders sat together for 45 s, as above. |
| with the fix, `--profile edit` | one, by `--split-at 40` in a copy of the scenario | passed | Elders were wiped at 46 and 77 s. The first was replaced 6 s after the cuts had healed, and the second after 11 s. The wipes at 36 and 88 s hit no elder. |
| the same | two | passed | The scenario as it is. |
