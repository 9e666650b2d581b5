# Nodes served withdrawn and purged records

**W10. Partly fixed.** A node served a withdrawn or purged record between two lists, while it lacked a list, and while it was cut off.

Still open: nodes that are cut off together, and a gateway that reaches only such nodes, go on serving a record that was withdrawn meanwhile, and a node whose link is too full for a purge's list keeps its copies until that has come. Expected to fail: `keepers_that_are_cut_off_together_serve_nothing_withdrawn`, `a_purged_copy_goes_within_20_s_although_the_list_does_not_get_through`.

**How it showed.** In outside reviews, a node that had slept through a purge and a later withdrawal gave the purged record while the purge's list was on its way. After a `steward withdraw` that was killed,
nodes that joined served all that had been withdrawn before. A keeper that was cut off together with a reader served the record after 21 s.

**Cause.** A node went by the last lists that it had whole, however old or empty. Nobody could pass an older list on, as only the newest is asked for.

**Fix.**

- The old list of withdrawals stays until the newest list of purges is whole, as a later one leaves out what is purged. Meanwhile the newest counts too.
- A section adopts the lists of takedowns as it does revocations, once an elder has them whole. Its members keep and fetch those. While the newest lists are incomplete, a node also refuses what the adopted
  ones have, and answers a stranger "busy" if it lacks the piece that would tell. Refusing whenever the *newest* list is missing would be simpler, but one killed command would then close the whole archive.
- A member that has heard from no member, and had no probe answered, for 20 s answers "busy" to a stranger's read, proof or fetch. The only member of a section does not, nor a node that has started alone on its owner's word (`node vouch`).
  At first only the probes counted, and two survivors that were not neighbours both stopped serving. So after 9 s of silence a node asks the member that it heard last, and after 40 s
  the others in turn (`node/touch.rs`). Asking those at once made a starved node dial 38 of 60 members in half a minute. Now it dials one more every few seconds from then on. Two such survivors may so serve nobody for a few minutes.

**Why the rest is open.** Nodes that hear each other and nobody else see just what they would if the others had died, and a section without a quorum must go on serving. No message reaches them in
either case, so no rule can serve in one and refuse in the other. A notice that the steward had to renew every few seconds would choose to refuse in both, and needs that key online.

The outside check's run `purged` no longer gets the record from a node that wakes on a link of 20 KB/s. As before, readers fill that link so that the purge's list of 96 KB has not come after 20 s, and
the check counts the copy that is then still on its disk. It is gone by the next count.

**Tests.** `a_purged_chunk_stays_refused_while_the_purges_list_is_on_its_way`, `a_node_that_lacks_the_adopted_list_serves_no_reader_until_it_has_that`, `withdrawn_served_by_new_nodes`,
`a_keeper_that_has_heard_from_no_node_for_20_s_serves_no_reader`, `the_last_two_nodes_of_a_section_get_in_touch_and_go_on_serving`.

**Cost.** One entry in each section for each withdrawal or purge, and up to 32 MiB more of lists on a node until that is decided. The last running node of a network serves no reader after 20 s, unless its owner vouches for it.
A member that lacks an adopted list serves no reader until it has that, or a quorum of elders says that it lacks it too.

## The attack

The fix had made a new bug. After a killed `steward withdraw`, one elder could have its notice adopted, and every member then refused all readers. A thief of the steward's key needed no elder.
Now a member that waits for a list asks the elders (`node/list_search.rs`). While a quorum lacks it too, the member goes by the last list that it had whole. A node that has just started asks only after 20 s.
One that has joined or slept may then serve earlier withdrawals, but that takes a thief, who could lift them, a lying member, who could serve them, or two killed commands. No format has changed: a reply's `lacks` now has the adopted lists too.
The tests are `one_elder_stops_no_read_by_having_a_list_adopted_that_is_nowhere`, `a_thief_of_the_stewards_key_stops_no_read_with_a_list_that_is_nowhere` and, with real processes, `reads_go_on_while_an_adopted_list_of_withdrawals_is_nowhere`.
By reading, members still refuse readers while a long list that the elders have is on its way, and a thief can sign one such list after another.

The outside check's `purged` was traced. The node has the purge's notice 4 ms after its start. With no readers its copy is gone within the 20 s, on the same link. With them the link drops whatever exceeds
20 KB/s before the node sees it, so the node cannot give the list precedence, and only the list says what to delete. The expected failure shows that state in the simulator, which does not carry lists itself.
