# Invites raced a change of key

Found by an independent test of the operator's tools, at 71c9db53.

**How it showed.** Both commands exited with 0, and the invites were void.

**Cause.** Issuing takes no lock, and checks the key only before it draws.

**Open.** No fix has been tried yet.

**Test.** `testing/known-bugs/*/invites-race-a-change-of-key.py`
