# A desk's volunteer could not mend a lost journal

Found by an independent test of the operator's tools, at 71c9db53.

**How it showed.** The node asked for its invite again, and the desk refused that as used.

**Cause.** The desk has erased its half, and the node gives the advice for other invites.

**Open.** No fix has been tried yet.

**Test.** `testing/known-bugs/*/desk-volunteer-cannot-mend-a-lost-journal.py`
