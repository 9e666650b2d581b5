# The desk said that a revoked invite still works

**Fixed.** It asks the network whether an unused invite is revoked, before it says that it works.
Our first fix only changed the order of two checks. A second test showed that the real desk then never asked the network.

**Found by** an independent test of the operator's tools. **Test:** `a_dead_nodes_invite_is_replaced_once_and_its_replacement_only_after_a_month`. It costs nothing.
