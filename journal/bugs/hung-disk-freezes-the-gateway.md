# A hung disk froze a gateway that takes uploads

Found by an independent test of the clients and connectors, at 71c9db53.

**How it showed.** Even `/healthz` got no answer.

**Cause.** `register/notes.rs` opens a file on the task that also accepts connections.

**Fix.** The notes moved off that task. An upload then still waited for its note without a limit. It now waits for 10 s, and is acknowledged as on a disk that fails: it is saved and has its bookmark. The note is written when the disk is back. At most 64 threads wait for that.

**Test.** `an_upload_does_not_wait_for_a_disk_that_hangs`.

**Cost.** A crash during the hang leaves those uploads unlisted.
