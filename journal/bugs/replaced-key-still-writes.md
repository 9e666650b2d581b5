# A replaced steward's key could still write

**Fixed.** Found by an independent test of the operator's tools. 0.4.0 has it too.

**How it showed.** After `steward adopt` and `replace-key steward`, a copy of the old folder still saved chunks and published a version of the register.

**Cause.** The secret of the grant for adopted records follows from the steward's key. That grant is in the ledger, so the root's list kept it.

**Fix.** The list leaves out the grants with that label. The new key adopts under a grant of its own. No other secret follows from a key.

**Test.** `a_replaced_key_adopts_no_more_and_what_it_has_adopted_still_spares`.

**Cost.** A grant that staff have given the very label `adopted records` becomes void too. Staff who have replaced a key with 0.4.0 must revoke that grant by hand.
A rebuilt ledger has no labels, so a rebuild keeps the grant like any other that has a register, which is the known limit that it keeps what a thief has made.
