# A revoked node could not hand over a last copy under a revoked grant

**L17. Partly fixed.** Once its invite and a chunk's grant were both revoked, a node that was no member could not hand the chunk over, even if it had the last copy.

Still open: if a record's last copy is on a node whose invite is revoked, its grant is revoked too, and none of its present holders has ever heard of it, then that node cannot hand it over. Expected to fail: `a_revoked_node_hands_over_a_last_copy_under_a_revoked_grant_that_no_holder_knows_of`.

**How it showed.** By reading. The tests now show it.

**Cause.** A holder takes a chunk under a revoked grant only from a member, or from one who shows a live invite. Otherwise the thief of a grant could go on filling disks.

**Fix.** A holder also takes it from anyone if it *misses* that chunk: it has had a copy or a neighbour has claimed one, and no usable neighbour claims one now. A thief cannot make such an address up.
While a neighbour has the chunk, the holder fetches it from there, so that a thief does not get to put its own stamp on it.

**Test.** `a_revoked_node_hands_over_a_last_copy_under_a_revoked_grant_that_its_holders_miss`.

**What is left, and why.** Holders that know nothing of the address see a chunk with a revoked stamp, from a party with a revoked invite. A stamp has no date that they could trust. So a thief who has both
sends exactly the same for a chunk that it has just made, and any rule that takes the one takes the other. Revoking the invite is the only remedy against such a thief. To tell them apart, sections would have to keep
a lasting list of all saved addresses, or the steward would have to sign a list of those that a revocation spares. Neither has been tried. The copy is never deleted meanwhile.

**Cost.** None in speed or format.

## The attack

By reading only. A thief can put its revoked stamp on a chunk that a holder misses, also while the only others that have it are leaving or silent. The bytes are checked, and no sound copy is replaced.
It cannot fill a disk that way, as only members' claims make an address known.
