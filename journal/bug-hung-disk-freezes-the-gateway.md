# A hung disk froze a gateway that takes uploads

Found by an independent test of the clients and connectors, at 71c9db53.

**How it showed.** Even `/healthz` got no answer.

**Cause.** `register/notes.rs` opens a file on the task that also accepts connections.

**Open.** The notes have since moved off that task, and readers were served in two runs of two (`readers`), which no test of ours holds. An upload still waits for its note without a limit.

**Test.** `testing/known-bugs/*/hung-disk-freezes-the-gateway.py`
