# The judges excuse what the promises do not

**J5. Partly fixed.** The checker and the simulator had nine more exemptions that no promise grants, and nine tests asserted a bug as if it were right.

Still open: the fault tests can pass a run in which rot lasts, a healthy node is removed, a withdrawn record is served during faults, a loss follows failures that had been repaired, or a write needs a second try. Expected to fail: `a_repair_closes_the_checkers_window`, `the_checker_holds_rot_to_the_three_minutes`, `the_checker_objects_to_the_removal_of_a_healthy_node`, `the_checker_holds_a_gateway_to_a_withdrawal_within_seconds`, `the_sweep_demands_that_a_calm_network_takes_a_write_at_once`.

**How it showed.** An outside review read the judges beside the promises, and numbered the exemptions X1 to X12. The first three were [J1](bug-blind-sweep.md) and [J3](bug-checker-excused-crammed-disks.md).
An exemption is no fault of the system, but a run that passes says nothing of what it excuses.

## The exemptions

The checker's tests here are in `network/checker/made_up.rs`. Their records are made up whole, so they start no process.

| | what is excused | state | test |
|---|---|---|---|
| X4 | A refused write, if two holders and the section are 80% full, extra copies included. | **Removed** for extra copies. The 80% stays, against the node's 90%, as a census has no chunk's length. The old record of `full` keeps its 39 rightful refusals. | `extra_copies_do_not_excuse_a_refused_write` |
| X5 | A loss after four failures that are up to 180 s apart, even if repair ended between them. | Open. A storm's record does not say when a copy came back, so the lab must record more first. | `a_repair_closes_the_checkers_window` |
| X6 | Rot, under promise 5. The checker only counts it, and the sweep shows it to the node. | Open. Without a reader a node finds rot by chance or by its scrub, so runs would fail. | `the_checker_holds_rot_to_the_three_minutes`, and none for the sweep |
| X7 | A stranded node, which gets a fresh ticket or a stable contact. | Open, as [H12](bug-stalls-and-stranded-nodes.md) is. | None of the judge. `a_sleeper_gets_in_without_a_stable_contact…` shows what it hides. |
| X8 | A failed read in `sim exodus`, if the copies are beyond where a reader looks. | Open, as [P5](bug-far-copies.md) is in part. | None of the judge. `far_copies_are_read_although_every_keeper…` shows what it hides. |
| X9 | Three tries for a read or a write, no run with the default parameters, and faults that are held back. | J1 has added `sim defaults`, and left one try where there is no loss and no liar. The other runs keep three. The sweep still spares an elder, and turns liars honest, to stay within f. | `the_sweep_demands_that_a_calm_network_takes_a_write_at_once`, for the tries |
| X10 | In the simulator, any removal for a revocation, once anything is revoked. | **Removed.** The entry's proofs must be of that member's invite. | `the_revocation_of_one_invite_excuses_no_other_removal` |
| X10 | In the checker, the removal of a healthy node. | Open. That happens on starved machines ([P17](bug-starved-machines-and-owners-limits.md)), so CI would fail now and then. The simulator and the outside check (D9) do ask. | `the_checker_objects_to_the_removal_of_a_healthy_node` |
| X11 | A withdrawn record that is served during the faults, or for 20 s in `upkeep.py`. | Open. Nodes that are cut off together still serve it ([W10](bug-nodes-serve-what-is-taken-down.md)), and a record does not say on which side a reader was. The outside check (D47) allows 20 s in any fault. | `the_checker_holds_a_gateway_to_a_withdrawal_within_seconds` |
| X12 | The 5,000 slow readers read at a tenth of their speed, and run alone. | Open. A gateway that is short of processor time refuses reads. | **None:** whether it fails depends on the machine. |

The reasons for X5 to X12 are by reading. No run was made with one of those taken out.

## Tests that asserted a bug

Seven of the nine now demand what is right, as a passing test or an expected failure ([changed tests](changed-tests.md#the-last-round)). Two still pass only while a bug is there, though each of these bugs has an expected failure too:

- `s46_without_a_service…` demands an alarm for a fork that only the founder's retired key has signed, 4,095 generations on. That is S16.
- `s48_a_false_checkpoint_misleads…` needs a misled reader as its set-up, in order to show the cure, and says so. That is S20.

**The cost.** None to the system.
