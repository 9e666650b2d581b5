# rclone joined two versions if a change was undone during its run

**Fixed.** Found by an independent test of the clients. 0.4.0 has it too.

**How it showed.** A file was replaced between rclone's `HEAD` and its `GET`, and restored before it resumed.

**Cause.** The `HEAD` still vouched for the restored file.

**Fix.** The gateway forgets a `HEAD` once it sends another file.

**Test.** `a_head_vouches_for_nothing_once_another_file_has_been_sent`. The fix costs nothing.
