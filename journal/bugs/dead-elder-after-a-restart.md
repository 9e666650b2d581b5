# Elders that had just restarted kept a dead one in its seat

**H20. Fixed.** For 20 s after a restart or a partition, an elder probed up to five times more slowly, so a dead elder sat twice as long just when others were failing.

**How it showed.** In the outside check's `clocks` at seed 303, a section of seven elders lost its quorum for good. Seconds from the run's start:

| | |
|---|---|
| 22.0 | Two nodes restart: one elder, and one that is seated at 26.0. |
| 25.5 | A third elder is wiped. A verdict needs five of the six, and so one of those two. |
| 32.6 | One of the two is paused, and then wiped. |
| 39.1 to 51.2 | Partitions leave no quorum, so all counts start again. |
| 57.5 | A third elder is wiped. |

The first sat through 13.5 s in which there was a quorum, where the documents say 8 to 12. No safety promise was broken, and the clocks had no part in it.

**Cause.** A node starts in poor *local health*, in case its whole section is starting on one crowded machine, and gets there too if it hears nobody. Only time mended that, by one step in 5 s, however promptly
everyone answered. And a member that had missed 15 probes was probed every 4 s, also when its count had just started again. It is no price of the fixes of S12, P11 and P12: with those taken out, the three tests fail as well.

**Fix.** Each answer within 400 ms from a member on the node's own rings mends one step, as in Lifeguard, and brings the next probes forward. That does not apply within 20 s of a late timer, which is proof of an overload.
An elder that has a quorum in sight keeps up the quick probes of another until its verdict.

**Tests.** `a_section_outlives_three_elders_that_die_in_half_a_minute_among_restarts_and_cuts` replays the faults. `elders_that_have_just_restarted_do_not_keep_a_dead_one_in_its_seat` took 18 s without the fix,
and `a_dead_elder_is_soon_unseated_once_a_lost_quorum_is_back` 23 s. The models of starved machines in `starved.rs` pass unchanged.

**Cost.** A node that starts or comes back among prompt neighbours is no longer extra patient with a slow one. If more than f elders die before a quorum has had 8 to 12 s together, it is still lost.
The same seed later lost a quorum in another way, which is [H27](dead-elder-outlasts-a-storm.md).

## The attack

The change was read, and 900 new seeds of the simulator's sweeps passed with it. Nothing was found.

With the fix undone, all three tests fail.
