# The census believed a stale minority

Found by an independent test of the operator's tools, at 71c9db53.

**How it showed.** In an outage, a rebuild lifted a withdrawal, and `revoke --unused` revoked a running member.

**Cause.** Neither demanded a quorum before it signed.

**Fix.** Each section's elders must confirm its state, and the notices that it has adopted count as the network's. `replace-key steward --overrule` in a backup had the same mistake, and asks in the same way.

**Test.** `nobody_is_counted_as_unused_on_the_word_of_a_minority`.

**Cost.** While any section lacks a quorum these commands need `--partial`. They connect to every elder.

**The attack.** An independent test of this fix found that a backup's plain `replace-key steward` still lifted both. It now needs the first section's quorum unless it has `--lift`, as no command ends well before that section has adopted its notice. The same test covers it.
