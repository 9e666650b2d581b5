# An independent test of the collector

It took 35 minutes, on twelve cores of a machine with a load of 70 to 180. Collected votes were unsafe for elders with old disks, and [were taken out](../collector.md#why-votes-go-to-all-again).
All runs below are of the build without them.

## What is left of the gain

`lab events --chunks 500 adult`, with 100 nodes on four cores, in turn with 0.5.0. There was time for **two runs each, and not three.** The other events were not measured.

| an adult dies | 0.5.0 | now |
|---|---|---|
| MB | 13.6, 11.1 | 11.2, 12.4 |
| handshakes | 1,082, 789 | 942, 1,055 |
| processor s in all | 10.5, 8.4 | 9.4, 8.7 |
| the busiest node's KB | 537, 482 | 306, 383 |

**The aims for bytes, handshakes and processor time are missed, and no gain shows in them.** The votes now dial whom the reports used to. Only the busiest node sends less.

On simulated uplinks of 10 KB/s, none of 46 repairs at seeds 0 to 47 was late, where 2 of 16 had been. The slowest took 174 s of 180. Whether reports or short forms gain that was not measured.

## Real processes

The checker found no violation in any storm.

| run | what happened |
|---|---|
| 34 nodes, 19 or more elders, withholders and equivocators | 8 old disks, 31 kills and 20 pauses. Only the two equivocators were banned. |
| The same size, upgraded from 0.5.0 in four storms | The section took the rules of 6 with three old nodes in it. No write failed. |
| 120 nodes, 43 elders, six withholders | 10 old disks, 47 admissions and 30 removals. Nobody was banned. |
| 128 nodes, 43 elders, six withholders | A split raced 114 admissions and 40 removals. 78 of 900 writes were refused. |
| 40 nodes. An adult dies, and 6 s later its collectors fail. | It was removed after 12.5 s with none frozen, 10.1 s with one, 12.7 s with two, and 13.5 s with two killed. |
| The same network. While f + 1 elders are frozen and a join waits, two others get their old files back. | Three times, each with other turns. The section went on, nobody was banned, and `audit` passed. Their journals had changed, but the test did not check that they had voted. |

## The simulator

- The whole suite passed but for one test, which showed [an older bug](../bugs/proposers-frame-an-elder.md). That is now an expected failure.
- `sim defaults` passed 60 seeds, and `sim sweep` 300.
- The seed of `sim defaults` that had failed did not do so again, and 150 seeds passed on a build from before the collector. A new scenario shows that kind of failure without a collector, and [it is mended](../collector.md#tests).
- The new tests of a hidden vote, a late elder, the wider lookup and the patient read each fail without their mend.

Not run: `testing/promises`, and the plant.
