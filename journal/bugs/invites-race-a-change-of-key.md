# Invites raced a change of key

Found by an independent test of the operator's tools, at 71c9db53.

**How it showed.** Both commands exited with 0, and the invites were void.

**Cause.** Issuing took no lock, and checked the key only before it drew.

**Fix.** Invites, grants and a desk's stock enter the ledger under a lock that `replace-key steward` holds throughout, and the key is checked again there.

**Test.** `no_invite_is_printed_whose_key_has_been_replaced_meanwhile`.

**Cost.** Issuing is refused while `replace-key steward` runs.
