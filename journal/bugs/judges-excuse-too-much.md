# The judges excuse what the promises do not

**J5. Fixed.** The checker and the simulator had nine more exemptions that no promise grants, and nine tests asserted a bug as if it were right.

**How it showed.** An outside review read the judges beside the promises, and numbered the exemptions X1 to X12. The first three were [J1](blind-sweep.md) and [J3](checker-excused-crammed-disks.md).
An exemption is no fault of the system, but a run that passes says nothing of what it excuses.

## The exemptions

The checker's tests here are in `network/checker/made_up.rs`. Their records are made up whole, so they start no process.

| | what was excused | the rule now | the record or run that it must catch |
|---|---|---|---|
| X4 | A refused write, if two holders and the section are 80% full, extra copies included. | Extra copies do not count. The 80% stays, against the node's 90%, as a census has no chunk's length. The old record of `full` keeps its 39 rightful refusals. | `extra_copies_do_not_excuse_a_refused_write` |
| X5 | A loss after four failures that are up to 180 s apart, even if repair ended between them. | A window closes once five holders are seen to have the chunk. For that, a storm looks at the disks before each fault that destroys copies. | `a_repair_closes_the_checkers_window` |
| X6 | Rot, under promise 5. The checker only counted it, and the sweep had a reader show it to the node. | A damaged file is a missing one, in both. The node must find it by itself. | `the_checker_holds_rot_to_the_three_minutes`. In the simulator, `rot_that_a_node_does_not_find_by_itself_fails_a_run`. |
| X7 | A stranded node, which got a fresh ticket, and in `sim exodus` every node got a stable contact. | Only a node from which no chain of running nodes leads to a member is helped. D11 asks for one live contact. | `a_node_that_has_a_live_contact_and_does_not_use_it_gets_no_fresh_ticket` |
| X8 | A failed read in `sim exodus`, if the copies are beyond where a reader looks. | Any member's copy binds a read, unless messages are being held back or were in the last 180 s. Each seed has a second run in which none are. | `a_read_that_fails_is_not_excused_by_the_distance_of_the_copies` |
| X9 | Three tries for a read or a write, no run with the default parameters, and faults that are held back. | One try, also among liars. A lossy network gets its three, and then one with the loss ended. J1 has added `sim defaults`. | `the_sweep_demands_that_a_calm_network_takes_a_write_at_once` |
| X10 | In the simulator, any removal for a revocation, once anything is revoked. | The entry's proofs must be of that member's invite. | `the_revocation_of_one_invite_excuses_no_other_removal` |
| X10 | In the checker, the removal of a healthy node. | A removal needs a fault of the node's process, or a quorum of elders that lie or are cut off from it. Load is no excuse. | `the_checker_objects_to_the_removal_of_a_healthy_node` |
| X11 | A withdrawn record that is served during the faults. | No read that begins 20 s after a withdrawal gets a byte, whatever the faults. Those 20 s are D47's, as in `upkeep.py`. | `the_checker_holds_a_gateway_to_a_withdrawal_within_seconds` |
| X12 | The 5,000 slow readers read at a tenth of their speed, and run alone. | They also read at full speed. A gateway may then refuse them (D67), but must give no wrong answer, and keep to its bounds on memory. | `five_thousand_readers_at_their_full_speed…`, which doctors its own figures |

## What stays, and why

- **The sweep spares an elder, and turns liars honest,** only so as to stay within f, which the promises assume.
- **A read may miss a far copy while messages are held back.** With no such exemption, one of 40 seeds of `sim exodus` failed (270025). Its keepers had never been let to fetch the chunk, and had just restarted.
  To a reader that is a made-up link, on which it may spend 20 calls (D72), and a read may fail while faults last (B12).
- **A node that knows nobody who still runs gets a fresh ticket.** That it needs one is [H12](stalls-and-stranded-nodes.md), which has its own expected failure.
- **The checker cannot see when an entry was proposed,** so a fault excuses a removal if it was in force at any time from 30 s before the previous entry. A fault that hits a relay may have cut any path.

Open bugs can now fail a run, as they should: a starved machine by [P17](starved-machines-and-owners-limits.md), and a reader that is cut off together with some keepers by [W10](nodes-serve-what-is-taken-down.md).
The runs in CI have no withdrawals. Rot passes only because the runs' disks are small: the scrub reads about 290 small chunks in three minutes, and goes on at once when it has found a bad one.

## What the stricter judges found

The rule for X7 has found [H23](fresh-ticket-is-never-asked.md), in two of 100 seeds of `sim exodus` from 276000. CI's 300 seeds passed on that commit too. No other run has failed by a new rule. These were made near c4523073, on a machine with a load of 100 to 170 on 32 cores.

| | runs | failed |
|---|---|---|
| `sim sweep`, seeds 0 to 299 and 150 from 1000270000, with one try even under loss | 450 | 0 |
| `sim exodus`: 40 from 270020 with the contact for all, and 80 from 271000 | 120 | 0 |
| `sim takedowns` from 1000273000, `sim names` from 274000, and 12 of `sim defaults` from 275000 | 132 | 0 |
| `sim cramped` from 272000 | 60 | 1 |
| `lab run`, on 30 to 40 nodes: CI's storm with liars, three with notices and most kinds of fault, and one on homes whose relays were cut off. They had 69 removals. | 5 | 1 |

Seed 272039 of `sim cramped` missed promise 5 by a rule that is as it was, and had no rot. A holder with 50 chunks of 50 deleted nothing, although it needed only 40, and so lacked one. That looks like [P3](full-section-deadlock.md),
and is not traced. The last leaver had gone only 121 s before, as the simulator counts from the moment at which they ask. In the run of the lab, a node ended by a SIGHUP, which came when the shell that had started the run went away.

## Tests that asserted a bug

Seven of the nine now demand what is right, as a passing test or an expected failure ([changed tests](../changed-tests.md#the-last-round)). Two still pass only while a bug is there, though each of these bugs has an expected failure too:

- `s46_without_a_service…` demands an alarm for a fork that only the founder's retired key has signed, 4,095 generations on. That is S16.
- `s48_a_false_checkpoint_misleads…` needs a misled reader as its set-up, in order to show the cure, and says so. That is S20.

**The cost.** None to the system. CI takes about a minute longer, and `sim exodus` twice as long. A record has two new kinds of event, and older ones can still be read.

## The attack

**X12's test could fail CI, and that is mended.** `.ci/run` never gives a stage fewer than two threads. So the readers at full speed, who fill a small machine, ran beside the test that demands
that nobody is refused. The two now take turns. This was found by reading.

**With the old judges put back,** the sweep passes the doctored run for X6, and the exodus that for X8, so both tests fail. X7's test fails too if its node gets the old stable contact, which lets it in.
X12's was not run so: the old lab has no figure `slow_wrong`, so it cannot pass.

**Helping all lost nodes at once** came after a seed had failed, so it got a closer look. Before, a node counted as having a way in if it knew one that had just got a ticket. That one was no member, and who got help
depended on the order of the nodes. Now the same rule is put to the network as the faults have left it, which is what D11 speaks of. No longer demanded is that one owner's ticket brings in the other sleepers, and nothing promises that.
The sweep still helps one by one, so a rare seed of it may fail in the same way.

**Sound runs that would fail.** By reading, each kind of fault in the lab was held against the rules for removals and for windows, and none was found, other than a starved machine (P17).
A window closes only on a look at all five holders, and a holder under any fault counts as lacking the chunk.

**What the judges still miss,** also by reading:

- In a quiet section a slot lasts for minutes, and a fault at any time in it excuses a removal. So does a loss of 1% of the node's packets.
- At full speed only the 5,000 slow readers' bytes are judged. The failures of the reader beside them are counted, whatever they are.
