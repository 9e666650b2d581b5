# The desk said that a revoked invite still works

**Fixed.** It looks first at whether an invite is revoked, and only then at whether it is unused.

**Found by** an independent test of the operator's tools. **Test:** `a_dead_nodes_invite_is_replaced_once_and_its_replacement_only_after_a_month`. It costs nothing.
