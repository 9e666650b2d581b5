# A desk's volunteer could not mend a lost journal

Found by an independent test of the operator's tools, at 71c9db53.

**How it showed.** The node asked for its invite again, and the desk refused that as used.

**Cause.** Such an invite names one key, which must not outlive its votes. The node gave the advice for other invites.

**Fix.** A node that has lost its journal asks the desk for the invite's replacement, as its volunteer could. It keeps that in its folder, so the old word in a unit's settings goes on working.

**Test.** `a_lost_journal_is_mended_with_the_same_invite…`.

**Cost.** The node gets a new address. The desk's limits hold: the old node must have been removed, and a second loss within 30 days needs a new invite.
