# Stalls on starved machines, stranded nodes, and an abort inside noq

**H12. Partly fixed.** Several failures that earlier runs have met: stalls with every elder alive, nodes that never find their way back, and an abort.

Still open: without a stable contact, a node that comes back after all that it knew have left never gets in again; and a section that many join at once on a badly starved machine can decide nothing for minutes. Expected to fail: `a_sleeper_gets_in_without_a_stable_contact_when_all_that_it_knew_has_gone`, `a_section_that_grows_on_a_starved_machine_goes_on_deciding`.

## Stranded nodes

Such a node knows only addresses at which nobody answers, and may have a chunk's only copies. That befell one seed in 300 of `sim exodus` ([notice.md](notice.md#stranded-nodes)). A stable contact or a fresh
ticket cures it. The node can do nothing by itself. A fix would have members call on former members at their last address from time to time, and would still miss one that has moved. It has not been tried.

## Stalls

Growth on a full machine stalled for minutes, four times ([churn-cost.md](churn-cost.md#what-failed-and-what-is-left)). A section of 99 decided nothing for two minutes ([fleets.md](fleets.md)). In the run `homes`, one decided nothing for 64 and 80 s
after the last fault, while its nodes took live relays for dead ([checker.md](checker.md)). Every elder was alive each time.

Late messages alone cause two such stalls, which are [fixed](bug-late-answers-stop-the-elders.md). A third is open. In the model of `starved.rs`, 60 nodes join a section of 30 at once, and each dials all 13 elders.
Votes wait in one queue behind those handshakes. The longest time without an entry was 9 s with 2% of a core for each node, 29 s with 0.8% and 59 s with 0.5%. With 0.3%, which an idle node needs, 42 of 90 were adults after four minutes.
Applicants could ask fewer elders at first, which has not been tried. The relays that were taken for dead have no test.

Two runs of the [outside check](../testing/promises/RESULTS.md), both at seed 303, met other stalls. Both are traced and fixed: [H20](bug-dead-elder-after-a-restart.md) in `clocks`, and [H21](bug-leavers-starve-their-proofs.md) in `slow-wild`.

## The abort

Three nodes panicked inside noq 1.6 under a setting that has since been taken out ([packets.md](packets.md)). Tracing that has found a worse one, and [both are fixed](bug-acknowledgments-overflow-a-packet.md).
