# Tests that 0.4.0 had eased

A reading of the history found tests that had been eased without a record. These are strict again.

| test | was eased to | now | outcome |
|---|---|---|---|
| Stripes that are refused in a blackout | 5%, on a larger workload | 2%, on both | The first workload passes. The larger has 3.1%, and is an expected failure. Its bound of 5% stays beside that, so it cannot get much worse unseen. No fix was tried. |
| `a_new_clients_reads_of_other_sections_do_not_wait_for_each_other` | 7/4 | 3/2 | passes |
| `a_busy_register_does_not_push_the_rest_of_the_history_out` | 4 returns of 60 s | 16 of 30 s, with an hour's calm after each four for the throttle | passes |
| The loss of a zone with 42 of 66 adults | no further death | one more elder dies | An expected failure again: [the rule for seats](bugs/zone-and-one-more.md) gives that zone f of them. |
| `a_spare_that_is_late_causes_no_challenge` | under 10% | none outside the routine rounds | passes |
| `upkeep` and `browsing` | no guards against empty runs | the 17 guards, in `judge_of_reach.py` | `browsing` passed. A run of `upkeep` met its eight guards, but gave no verdict: see below. |

**The lost joiner** was one random seed, which any change to the protocol could have made pass. It is now built directly, and still fails as expected.
That showed its cause: the joiner had asked only the founder, and the section split before its contact had gone round. So no member of its own half could dial it.

**Not traced.** In that run of `upkeep`, at seed 9111 on cores that also compiled, the thief's `steward withdraw` was killed after 100 s, six times in a row. The storm was over, both sections had their quorum, and reads and writes worked.
The run was ended after 18 minutes.
