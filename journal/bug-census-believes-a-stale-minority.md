# The census believed a stale minority

Found by an independent test of the operator's tools, at 71c9db53.

**How it showed.** In an outage, a rebuild lifted a withdrawal, and `revoke --unused` revoked a running member.

**Cause.** Neither demands a quorum before it signs.

**Open.** No fix has been tried yet.

**Test.** `testing/known-bugs/*/census-believes-a-stale-minority.py`
