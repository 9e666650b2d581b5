# Some tests on real processes failed now and then

**J6. Fixed.** CI failed on a commit that had passed it before, as a test's set-up held only for most keys.

**How it showed.** `an_elder_with_an_old_disk_confirms_nothing_until_it_has_caught_up` waited six minutes for a confirmation. Run alone on busy cores, it failed 9 times in 96.
A few green runs of CI say little of such a test. So the tests on real processes and sockets were then run over and over, about 10,000 runs in all, and were read for the same faults.

| test | cause | fix |
|---|---|---|
| That one | It chose an elder just before the handover that a join had made due. One time in eight that took the chosen one's seat. | `Network::settle_seats` waits until no handover or split is due. It then passed 96 of 96. |
| `refound_keeps_every_chunk_and_old_elders_who_return_yield`, once | Probably the same: a victim lost its seat, so the quorum stayed. That is not proved, as its logs were deleted, and 40 more runs of the old test passed. | The same. Logs are now kept whenever a wait fails. |
| The three fleets of `checker::`, once each, on overloaded cores | A host killed its nodes while other shares were still reading and writing. | The nodes run until all shares have finished. |
| `s03_a_split_happens_amid_handovers_and_a_death_every_second`, once | With f elders dead, the harness killed a node that was just being seated. | It leaves a quorum to those who are due to sit, too. |

Those that were found only by reading are in [the list of changed tests](../changed-tests.md), where each change has its reviewer's verdict. No limit was raised, and the system was not changed for any of them.

**What it cost.** Nothing that could be measured. The slowest tests were repeated only a handful of times, so a rarer failure may be left in them.

## The small fleet, once

CI failed `a_small_fleet_keeps_the_promises_and_is_measured` at 38e208ca, which had passed it. The log was cut before the message, so **the cause is not known.** `.ci/run` now repeats failures at its end.

At least 85 runs beside builds all passed. Of 20 at once, at a load of about 1,000, eight failed:

| runs | message | cause | fix |
|---|---|---|---|
| 3 | "its generation is in no chain" | A write ended after the last fetch of the history, and named a later entry. | A reader fetches the history of such writes. |
| 5 | 18 or 19 adults, and not 20 | Newcomers were not promoted within 40 s beside steady writes. | None. It is among the known issues. |

By reading, the founder's start also waited for a sync of every disk, while readers gave up at their first failed scan, 2 s into the plan. That would fit the order of the lines in the log, but was not reproduced.
The harness now syncs only the founder's folder, and tries that scan three times. No limit, workload or seed has changed.
