# rclone joined two versions of a file

Found by an independent test of the clients and connectors, at 71c9db53.

**How it showed.** It resumed by itself at `/c/NAME/` after a correction, and exited with 0.

**Cause.** It sends no validator, as with [other resumed downloads](bug-mirrors-and-resumed-downloads.md#resumed-downloads). Refusing its ranges there would also stop its parallel downloads.

**Open.** No fix has been tried yet.

**Test.** `testing/known-bugs/*/rclone-joins-two-versions.py`
