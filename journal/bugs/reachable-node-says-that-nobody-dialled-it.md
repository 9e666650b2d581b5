# A reachable node said that nobody had dialled it

**Fixed.** A member's answered knock shows that a node is reachable, as a member's call does.

**Found by** CI, in which `a_port_that_was_closed_before_the_start_is_noticed_within_200_s` waited in vain for "Reachable: yes". An independent script then showed it in 7 of 144 runs.

**Cause.** `node status` wanted a connection that the node had accepted. A node that has dialled all the others first never accepts one.

**Fix.** The status has `has_answered_knock`. After a start, a node asks up to three members for a knock 5 s apart, and not 60.

**Tests.** That test is unchanged, and passed 100 runs of 100 on a busy machine. `a_node_that_nobody_needs_to_dial_hears_from_a_knock_that_it_is_reachable` is new.

**Cost.** Up to three more small calls after each start. A node behind a filter that admits only its section's members now always says that it is reachable. Before, that took a member's call.
