# A replaced steward's key changed the terms of what the root had kept

**S19. Fixed.** The thief of a steward's key could still give a kept grant any name, or bind a kept invite to another node, if he had that grant or invite too.

**How it showed.** In an outside review's unit tests, a section that had adopted the replacement took such a version and such a join.

**Cause.** The root's list had each invite's address and each grant's key, and not the terms on which they were issued. So it kept whatever the old key signed for them, also later.

**Fix.** `replace-key steward` also lists a hash of each one's terms, from the ledger: an invite's address, zone and node, or a grant's key and name. A join or a version of an old epoch must prove that hash to be on the list, in place of
the bare address or key. So it needs no more proofs than before. Members and stamps carry no terms, and go by the bare entries.

A node that the thief had got in on changed terms *before* the replacement stays a member, as its address is kept. It cannot join again. Revoke that invite.

**Tests.** `a_replaced_key_cannot_give_a_kept_grant_another_name`, `a_replaced_key_cannot_bind_a_kept_invite_to_another_node`, `what_the_root_has_kept_is_good_on_its_own_terms`, `the_ledger_has_the_terms_that_elders_look_for`.

**Cost.** A rule for entries has changed. The root's list is up to twice as long, so it holds 262,000 invites.

## The attack

Only by reading. A version's name must be granted by the key that has issued its stamp, so the old key cannot name a grant of the new one. The ledger gives back each zone that an invite can have, byte for byte,
so no honest invite loses its terms. Nothing was found.
