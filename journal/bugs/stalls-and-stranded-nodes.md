# Stalls on starved machines, stranded nodes, and an abort inside noq

**H12. Partly fixed.** Several failures that earlier runs have met: stalls with every elder alive, nodes that never find their way back, and an abort.

Still open: without a stable contact, a node or reader that comes back after all that it knew have left never gets in again; and a section that many join at once on a badly starved machine can decide nothing for minutes. Expected to fail: `a_sleeper_gets_in_without_a_stable_contact_when_all_that_it_knew_has_gone`, `a_reader_gets_in_without_a_stable_contact_when_all_that_it_knew_has_gone`, `a_section_that_grows_on_a_starved_machine_goes_on_deciding`.

## Stranded nodes

Such a node knows only addresses at which nobody answers, and may have a chunk's only copies. That befell one seed in 300 of `sim exodus` ([notice.md](../notice.md#stranded-nodes)). A stable contact or a fresh
ticket cures it. The node can do nothing by itself.

A reader is stranded in the same way, and all its reads then end with "unavailable". That befell three of 1,153 seeds of `sim exodus` ([which](../simulator.md#on-030-under-the-stricter-judge)).
In two, its last reads had been answered from a generation that had the survivors in it. But a read that succeeds does not fetch the newer state. The reader's test shows the plain case, in which it has been idle meanwhile.

**If it has also moved, no fix is possible.** It then has no address at which anyone answers, and nobody has one at which it does, so no packet can pass between them. Only an address that outlasts both
can join them, and that is what a stable contact is.

**If it has not moved, a fix is possible, and has not been built.** Members would call on former members from time to time, and a call from a later generation already makes a node catch up. But those who knew the sleeper have
all gone, so the addresses must be handed down to newcomers and kept on disk. If 2% of the nodes go in an hour, the 90 that a node knows last about nine days. By then its section has lost 260 members, and after a month 860.
So each node would keep and pass on about a thousand addresses of people who have gone, on the word of an elder that may lie, and dial them for weeks. Behind a router the call arrives only through a relay.
A second developer has read this, and found no smaller way.

## Stalls

Growth on a full machine stalled for minutes, four times ([churn-cost.md](../churn-cost.md#what-failed-and-what-is-left)). A section of 99 decided nothing for two minutes ([fleets.md](../fleets.md)). In the run `homes`, one decided nothing for 64 and 80 s
after the last fault, while its nodes took live relays for dead ([checker.md](../checker.md)). Every elder was alive each time.

Late messages alone cause two such stalls, which are [fixed](late-answers-stop-the-elders.md), and held under [two attacks](late-answers-stop-the-elders.md#the-attack). A third is open. In the model of `starved.rs`, 60 nodes join a section of 30 at once, and each dials all 13 elders.
Votes wait in one queue behind those handshakes. The longest time without an entry was 9 s with 2% of a core for each node, 29 s with 0.8% and 59 s with 0.5%. With 0.3%, which an idle node needs, 42 of 90 were adults after four minutes.
The relays that were taken for dead have no test.

**Fixes that failed.** The handshakes are mostly not the requests to join: 2,013 of 3,613 are for lookups, which turn to one more node every half second and begin again when they fail, and 608 are for joins.
Sixteen mixes of five measures were tried on the test's seed. Most applied only after a slow lookup, or slow probes. These are the most telling:

| | longest time without an entry | all 90 are adults after |
|---|---|---|
| as it is | 105 s | never: 42 in four minutes |
| applicants ask two elders, and elders admit four at a time | 59 s | 176 s |
| lookups slow down, and elders admit four at a time, but applicants ask all | 138 s | never: 59 |
| applicants ask two elders, lookups slow down, and are repeated less often | 36 s | 117 s |
| the same with one elder, and other pauses | 32 s | 113 s |
| the same with one elder, and the first pauses | 83 s | 154 s |

None got under the test's 30 s, and small changes of a constant brought the collapse back: once the queue is over 5 s long, calls time out and lookups spread again. The model also lets every handshake
succeed in the end, where a real dial gives up after 4 s. So none of it was kept, as it would slow the joins of healthy networks whenever a lookup meets a few dead nodes. The next thing to try is to let a lookup
take answers that come after its 5 s, and to slow down the lookups of newcomers too.

Both were then tried on the test's seed, where the first stall of over 30 s now lasts 45 s. With 20 s for a late node's ping it lasted 106 s. With that, and 2 s more before a hedge for each question that is open, it lasted 72 s. Neither was kept.
In that model the joiners' 780 handshakes with the elders alone take 29 s of the machine.

Two runs of the [outside check](../outside-checks.md), both at seed 303, met other stalls. Both are traced and fixed: [H20](dead-elder-after-a-restart.md) in `clocks`, and [H21](leavers-starve-their-proofs.md) in `slow-wild`.

## The abort

Three nodes panicked inside noq 1.6 under a setting that has since been taken out ([packets.md](../packets.md)). Tracing that has found a worse one, and [both are fixed](acknowledgments-overflow-a-packet.md).

## Again for 0.6.0

[Leaving needless repeats out](../repeats.md) does not shorten the test's first stall, which lasts 44.9 s either way. Handshakes fill that queue, and not notes.
With [a patch](../patches/applicant-awaits-answers.patch), an applicant asks no elder that still owes an answer, and takes answers for 9 s. The stall then lasted 44.2 s, so the patch was not kept.
