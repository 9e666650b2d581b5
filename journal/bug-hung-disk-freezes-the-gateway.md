# A hung disk froze a gateway that takes uploads

Found by an independent test of the clients and connectors, at 71c9db53.

**How it showed.** Even `/healthz` got no answer.

**Cause.** `register/notes.rs` opens a file on the task that also accepts connections.

**Open.** No fix has been tried yet.

**Test.** `testing/known-bugs/*/hung-disk-freezes-the-gateway.py`
