# A merge hid sleeping members

Found by an independent test of the steward's commands, at 71c9db53.

**How it showed.** `revoke --unused` revoked a volunteer who had switched off before its section was absorbed.

**Cause.** See [the account of absent members](absent-members-count-as-unused.md).

**Fix.** The census follows the sealed side.

**Test.** `a_sleeper_of_the_side_that_a_merge_has_absorbed_is_found`.

**Cost.** It refuses if that side's entries are lost.
