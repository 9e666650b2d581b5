# A record was taken for an edit's leftover

**Found** by an independent test of the steward's commands. A folder of 0.3.0 equalled a version less some of what one `rm` had removed. `adopt` passed over it in silence, and a purge destroyed its scan.

**Cause.** The guess that such a folder is no record held for purges too.

**Fix.** It holds only for withdrawals, which can be undone. A purge spares the folder and names it, until `--give-up` has its link. `adopt` reports such folders. It does not list them, as one would then spare nearly a whole collection from every withdrawal.

**Test.** `what_looks_like_a_leftover_spares_from_a_purge_until_it_is_given_up`

**Cost.** In a collection where 0.3.0 has run `mv`, a purge may have to be run again with the links that it shows.
