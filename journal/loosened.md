# What became of the loosened tests and limits

An outside reading of 0da80a8d listed the tests that had become laxer since 0.5.0, and the bugs that had become limits without a fix. No scenario now holds only protocol 5 to its limit.
**Most of the laxer tests of the gateway and the commands are not restored yet.**

## The simulator's scenarios

| test | outcome |
|---|---|
| Both `s26_…` | [The product is mended](last-copies-first.md). They hold the shipped rules to the old limits, in twenty layouts. |
| Eight neighbours | An expected failure under the shipped rules. It tries six layouts, and one is late. |
| Fifty newcomers | The old limit of three halves is an expected failure under the shipped rules: one layout takes 1.52. The test of twice that and of the mean stays, and so does the old run. |
| The order at a source | Five layouts under the shipped rules may take a tenth longer than a plan that spreads the copies evenly over the survivors. That plan does not depend on what the nodes do. The old run stays too. |
| Four proofs | The old limit is an expected failure under the shipped rules. The test that waits still holds the rule itself, and the old run stays. |
| A starved restart | Under the shipped rules a rested section passes. One that has just been joined is an expected failure for its peers, and passes for its suspicions. |
| Leaving beside faults | The case with two elders is back, as an expected failure. |

## The other tests

[An independent reading](checks/0.7.0-disk-fixes.md#verdicts-on-tests-by-reading) has a verdict on each, and says what would restore it.

| tests | verdict | outcome |
|---|---|---|
| Four of crowds; reads in an overload; slow downloads; old folders in `rescue`; racing copies; new keys for checkpoints; the outside scenario `denied` | laxer | Not restored yet. |
| The outside scenario `refusals` | laxer | It follows the narrower deny list, which was meant. |
| A denial under a withdrawal | stricter than its predecessor | It does not watch the undo itself. |
| Doubted folders | as strict, but for folders of 0.4.0 | Not restored yet. |
| The storm from 0.3.0 | gone with protocol 4 | CI now also upgrades a running network of 0da80a8d. |

## Bugs that had become limits

| bug | outcome |
|---|---|
| Last copies go first only roughly | Fixed. |
| A chunk is unavailable in a blackout; reads take over 20 s; large indexes miss the minute | Open bugs again, with no test yet. |
| S3's times are wrong without a note | An open bug again. A purge now refuses until its versions are noted. |
| `wget -c` is refused after a withdrawal; S3 refuses long keys and regions with capitals; an update that breaks late stays | Open bugs again, with no test yet. |
| Denying a withdrawn folder; a rebuilt folder; deposed elders | Open bugs again, with expected failures. |
| Gateways of 0.3.0 after a re-founding | They no longer connect. |
| The others, such as those of cut-off sections, thieves and liars | Still limits. No new argument was checked. |

## Tests that failed now and then

| test | outcome |
|---|---|
| `a_port_that_was_closed_…` | [A fault of the product](bugs/reachable-node-says-that-nobody-dialled-it.md), and mended. |
| `a_flood_removes_no_node_…` | [A fault of the QUIC library](chance-failures.md#one-read-in-a-flood), and mended. |
| `readers_get_every_other_record_…` | It [restarted most elders without a pause](chance-failures.md#a-purge-under-restarts-that-never-pause). Each restarted node now votes before the next is killed. |
| The others | They were not looped. None failed in one run of CI beside a load of over 100 on 32 cores. |
