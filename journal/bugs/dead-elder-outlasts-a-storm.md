# A dead elder kept its seat through a storm

**H27. Partly fixed.** An elder's count of unanswered probes began anew whenever it lost sight of a quorum. Where that happened every few seconds, a dead elder was never replaced, and deaths that were far apart added up to a lost quorum.

Still open: more than f deaths before the first is replaced cost the quorum for good, and a dead elder sits for as long as half of the others keep restarting seconds apart.
Expected to fail: `a_section_outlives_three_of_its_seven_elders_that_die_two_seconds_apart`.

**How it showed.** In the outside check's `clocks` at seed 303, on ff4875c, three of a section's seven elders were wiped at 34, 74 and 86 s, and the section lost its quorum for good.
139 of 872 chunks lacked a holder at 182 s, and writes, joiners and a leaver were stuck. It is the seed of [H20](dead-elder-after-a-restart.md).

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

**Fix.** An elder that loses sight of a quorum stops counting and withdraws its verdicts, as before, but keeps its counts against other elders and against successors that are waited for. A verdict then needs at least two more misses once the quorum is back. Any answer still clears the count.
A successor that is waited for is probed as often as an elder. No rule for entries or votes has changed, and a removal still needs a quorum's own probes.

**Tests.** `a_section_outlives_three_elders_that_are_wiped_in_a_minute_of_cuts_and_restarts` plays the faults above. With the fix, 200 further seeds lost no quorum either. Without the fix, `a_dead_elder_is_unseated_although_the_quorum_comes_and_goes` fails too,
and `a_dead_successor_does_not_hold_up_the_handover_once_a_lost_quorum_is_back` takes 31 s, where it now takes 13. `nobody_is_removed_when_a_cut_heals_that_had_left_no_quorum` passes either way, and guards what the old rule was for.

**Cost.** An elder or such a successor that had fallen silent before the quorum was lost has two probes to answer in once it is back, where it had five or seven. So one that returns a few seconds after the others can be removed, and must join again.
The misses of the seconds before an elder notices a cut are kept as well. No format has changed.

**What was tried,** on those faults with 100 seeds, and on a far harsher storm with 120. That has a fault every 2.5 s, two thirds of them on elders, and up to one wipe in 10 s. The cells have the runs that lost the quorum:

| | these faults | the harsher storm | |
|---|---|---|---|
| before | 38 | 67 | |
| **elders' counts are kept** | 0 | 61 | Kept, and extended to successors. For all members it did harm ([below](#the-attack)). |
| misses without a quorum count too, up to the same cap | 0 | 57 | Each elder would come out of any cut all but ready to accuse everybody. |
| no handover for rank alone while a sitting elder is suspected | 3 | not run | |
| that, and counts are kept | 0 | 63 | One more rule, for no gain. |

**What is left.** The harsher storm shows that the fix does little where elders keep restarting. Neither way of mending that was tried. Counts on disk would need a write for each miss, and would be stale after a long stop.
To take other elders' reports in place of one's own probes would remove members on hearsay, and would not help when most have restarted.
No rule can replace elders once more than f are dead, as promise 3 forbids an entry without a quorum. That takes a [re-founding](../refounding.md).

**Runs of `clocks` at seed 303** on real processes, on four cores of a busy machine. These are all that were made:

| build | sections at the start | verdict | |
|---|---|---|---|
| ff4875c | two | passed | Two dead elders sat together for 45 s, as above. |
| with the fix, `--profile edit` | one, by `--split-at 40` in a copy of the scenario | passed | Elders were wiped at 46 and 77 s. The first was replaced 6 s after the cuts had healed, and the second after 11 s. The wipes at 36 and 88 s hit no elder. |
| the same | two | passed | The scenario as it is. |

## The attack

A reviewer looked for removals that the old rule did not make. The simulator's own check cannot see these, as it excuses any removal within 30 s of a cut, so the entries were counted.

**Found, and mended.** The fix at first kept the counts against all members. Where an outage spread from some adults to the quorum, and the adults came back as little as a second after it, they were removed.
No seat waits for them, so their counts begin anew again, as they used to. `adults_that_return_three_seconds_after_the_quorum_are_not_removed` fails without that. The storm above still lost no quorum in 100 seeds.

The cells have the runs of ten with a removal, among 17 nodes with 7 elders. The members are cut off, three elders follow for 10 s, and the members return so much later than those:

| | rule | 0 s | 1 s | 2 s | 3 s | 4 s | 6 s |
|---|---|---|---|---|---|---|---|
| four adults, cut off 7 s earlier | before the fix | 0 | 0 | 0 | 0 | 0 | 0 |
| | all counts kept | 0 | 2 | 6 | 9 | 9 | 10 |
| | now | 0 | 0 | 0 | 0 | 0 | 0 |
| an elder, cut off 4 s earlier | before the fix | 0 | 0 | 0 | 0 | 0 | 10 |
| | now | 0 | 0 | 6 | 10 | 10 | 10 |

**Left as the fix's cost.** That elder has been silent for 16 s, and 7 or 8 s would remove it at any other time. Until it answers, nothing tells it from the dead one that the fix is for.
Three misses in place of two gave it one more second, but the storm then kept a dead elder seated in 3 of 100 seeds.

**What held,** with ten seeds for each timing, and with as many removals as before the fix:

- Cuts of 3 to 15 s that leave no quorum and heal at once, and cuts of 5 s that come again after 0.2 to 3 s: none. Nor if each link returns at its own time within 8 s.
- Four elders and six adults that die together, and start again over up to 8 s: none.
- Pauses of three elders, of which one and three adults resume later: none up to 4 s.
- Two elders that accuse everybody, and drop out so that the quorum flickers, while an elder and an adult are silent again and again: none for silences of up to 4 s, and under both rules from 5 s.
  A flicker can only lower a count or hold it, and any answer clears it.
- An idle section sends nothing more: ten minutes of it have the same trace.

If an elder is cut off at the same moment as the quorum, for 30 s, and returns 6 s after it, 3 runs of ten remove it, and none did before. Up to 4 s none does.

On real processes the mended build passed the checker's run under faults, `s10`, `s12`, `s33`, `s38`, and the death of six elders of 19. A return in stages was tried only in the simulator.

**That mend** was attacked by reading alone, and nothing was found. A member counts as a successor until it answers, also if the handover no longer wants it, and so can bear the cost above a little longer.
While a split is due, so can each of its new elders that is not ready. No verdict comes without two misses beside a quorum.

## Restarts

An elder that sees over half of the seats accuse a member now needs only two misses of its own, if it has not heard that member since its start. So the last few that a quorum needs may keep restarting (`a_dead_elder_is_unseated_although_the_others_keep_restarting`).
More than f accusers would have covered more restarts. But then f liars and one honest elder with a bad link could have a member removed for a pause of two seconds. Among 43, they now need eight honest verdicts for that.

## Two more attempts

Both were built, and run against the 29 scenarios of `seats::` and `detection::`. Neither was kept.

| change | gain | why not |
|---|---|---|
| A verdict on an elder after two misses, in place of five | A dead elder goes although half of the others restart every 4 s. | Three deaths two seconds apart still cost the quorum. By reading, an elder would be removed for a pause of some three seconds. |
| Counts begin anew at the first loss of a quorum, and are kept only from the second | An elder that returns 3 s after the quorum stays, in ten seeds of ten. | `a_section_outlives_three_elders_that_are_wiped_in_a_minute_of_cuts_and_restarts` fails. A lost quorum needs the root key, while a removed elder joins again by itself. |

Expected to fail: `a_dead_elder_is_unseated_although_half_of_the_others_keep_restarting` and `an_elder_that_returns_three_seconds_after_the_quorum_is_not_removed`.
