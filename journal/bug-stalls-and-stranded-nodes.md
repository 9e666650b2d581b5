# Stalls on starved machines, stranded nodes, and an abort inside noq

**H12. Open.** Three failures that earlier runs have met, of which only the second can be shown at will.

Still open: without a stable contact, a node that comes back after all that it knew have left never gets in again; and three stalls are not traced and have no test yet: sections on starved machines, many leavers on slow links, and a section that lost three of seven elders in half a minute. Expected to fail: `a_sleeper_gets_in_without_a_stable_contact_when_all_that_it_knew_has_gone`.

## Stranded nodes

Such a node knows only addresses at which nobody answers, and may have a chunk's only copies. That befell one seed in 300 of `sim exodus` ([notice.md](notice.md#stranded-nodes)). A stable contact or a fresh
ticket cures it. The node can do nothing by itself. A fix would have members call on former members at their last address from time to time, and would still miss one that has moved. It has not been tried.

## Stalls

Growth on a full machine stalled for minutes, four times ([churn-cost.md](churn-cost.md#what-failed-and-what-is-left)). A section of 99 decided nothing for two minutes ([fleets.md](fleets.md)). In the run `homes`, one decided nothing for 64 and 80 s
after the last fault, while its nodes took live relays for dead ([checker.md](checker.md)). Every elder was alive each time. Nobody has reproduced any of them, so there is no test.

Two runs of the [outside check](../testing/promises/RESULTS.md), both at seed 303, met others after the last round's first fixes. Neither is traced or has a test, and either could be the price of a fix.

- In `clocks`, three of seven elders were wiped within 32 s, among pauses and partitions. The section had not unseated the first two by then, and lost its quorum for good.
- In `slow-wild`, 61 of 88 leavers took over 400 s on links of 30 to 200 KB/s. All went once the limits were lifted.

## The abort

Three nodes panicked inside noq 1.6 under a setting that has since been taken out ([packets.md](packets.md)). Tracing that has found a worse one, and [both are fixed](bug-acknowledgments-overflow-a-packet.md).
