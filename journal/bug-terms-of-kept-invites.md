# A replaced steward's key changes the terms of what the root has kept

**S19. Open.** The thief of a steward's key can still give a kept grant any name, or bind a kept invite to another node, if he has that grant or invite too.

Still open: after replacing a stolen steward's key, revoke any invite or grant that its thief may also have. Expected to fail: `a_replaced_key_cannot_give_a_kept_grant_another_name`, `a_replaced_key_cannot_bind_a_kept_invite_to_another_node`.

**Cause.** The root's list has each invite's address and each grant's key, and not the terms on which they were issued. So it keeps whatever the old key signs for them, also later.

**A fix, not tried.** `replace-key` also lists a hash of each one's terms, which the ledger has, and a join or version of an old epoch must prove that too. It changes a rule for entries, doubles the list, and needs three proofs
for a change where `MAX_PROOFS` allows two. It takes a stolen steward's key, which is outside the promises, so other bugs came first.
