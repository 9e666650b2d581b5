# A dead elder kept its seat through a storm

**H27. Open.** An elder's count of unanswered probes begins anew whenever it loses sight of a quorum, restarts or is newly seated. Where that happens every few seconds, a dead elder is never replaced, and deaths that are far apart add up to a lost quorum.

Expected to fail: `a_section_outlives_three_elders_that_are_wiped_in_a_minute_of_cuts_and_restarts`.

**How it showed.** In the outside check's `clocks` at seed 303, on ff4875c, three of a section's seven elders were wiped at 34, 74 and 86 s, and the section lost its quorum for good.
139 of 872 chunks lacked a holder at 182 s, and writes, joiners and a leaver were stuck. The record was lost. It is the seed of [H20](bug-dead-elder-after-a-restart.md).
The test plays the faults that the scenario plans at that seed, and loses the quorum with 21 of 60 seeds.
