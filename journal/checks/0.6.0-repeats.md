# An independent test of fewer repeats

It took 30 minutes, on four cores of a machine with a load of over 100. It covers [the repeats, the gathered joins and the patience with successors](../repeats.md), and [tiny newcomers](../bugs/tiny-newcomer-is-promoted.md).

## Found

- **A successor that claimed to be behind could stop every handover.** It was found by reading, shown in the simulator, and [mended](../repeats.md#what-went-wrong). `s05_a_successor_that_claims_to_be_behind_has_no_veto_whenever_it_answers` guards it.
- **Such a liar still holds a handover up for longer than in 0.5.0:** for 17 to 31.5 s in the simulator, where one that is merely never ready takes 8. By reading, several can do so in turn. No promise names that time, and the known issues now do.

## On real processes

Each of these runs of `lab run --isolate` had kills, old disks, lost packets and replaced nodes. The checker found no violation.

| seed | nodes at first, elders | also | with the mend | writes saved | reads with bytes |
|---|---|---|---|---|---|
| 6201 | 24, 7 | Pauses, delays, one-way cuts, lost quorums, joins and leaves | no | 1,035 | 3,561 |
| 6202 | 20, 7 | An upgrade from 0.5.0, with pauses, joins and leaves | no | 1,059 | 3,315 |
| 6203 | 18, 10 | Liars that are never ready and claim to be behind, but answer every probe. 42 more nodes join. | yes | 643 | 1,780 |
| 6204 | 26, 22 | An upgrade from 0.5.0, with pauses | yes | 487 | 1,367 |

About a tenth of the reads in each ended in an explicit error, none of which the checker objected to.

With `dev`, before the mend:

| tried | seen |
|---|---|
| Three lone joins, and then 12 at once, with 22 elders | Each was an adult in 2 to 4 s, and the 12 in 19 s. |
| Ten nodes are restarted during a join, three times | The joiner was an adult within 4 s. |
| Two nodes are paused for 3 to 8 s, six times, and then killed | Neither was removed for a pause. Both were 12 s after the kill. The file's bytes were right, and the audit passed. |
| One of 13 elders is paused for 3 to 7 s, eight times | It stayed a member. That cost 8 entries, and 7 without the change. |
| A newcomer with 10 kB, in a section of 9,879 chunks | It stayed a newcomer, also after a restart, and `node status` said to allow it more. No chunk was short. With 1 GB it was promoted within 8 s. Another such node left in 2 s. |

## Tests

Before the mend, these passed: all 58 `full::` and `capacity::` scenarios, and 31 network tests, which are all of `old_disk::` and `checker::` and those on leaving and joining.
So did the transport's three changed tests, and its new one 30 times. With the mend, `handovers::`, `s38`, the three new scenarios and the unit tests of `elder::`, `liveness::` and `wire::` passed.

**Not tried:** the other scenarios, a sweep, and 43 elders. The pauses were about as long as a verdict takes, but nothing showed which reports were taken back in them.
