# A refused change of key kept a thief's members

**Fixed.** The lines enter the ledger with the new key. Those of a gathered file wait in `next-ledger`. A rebuilt ledger's items from an earlier list are no longer counted as invites.

**Found** by an independent test of the operator's tools. `replace-key steward --keep-members` refused, or its gathered file was dropped. The next run, without the flag, kept the thief's node.

**Cause.** The members were written into the ledger before the checks and the signature.

**Test.** `members_enter_the_ledger_only_with_a_replacement_that_is_signed`

**Cost.** None.
