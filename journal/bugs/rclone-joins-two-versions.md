# rclone joined two versions of a file

**Closed in 0.6.0.** [No later part of a replaced file is served](../ranges.md) without a validator, and rclone's HTTP backend is refused. The rest is history.

Found by an independent test of the clients and connectors, at 71c9db53.

**How it showed.** It resumed by itself at `/c/NAME/` after a correction, and exited with 0.

**Cause.** It sends no validator, as with [other resumed downloads](mirrors-and-resumed-downloads.md#resumed-downloads). Refusing its ranges there would also stop its parallel downloads.

**Fix.** Each run of rclone begins with a `HEAD`. At a URL without a number it gets a later part only of the file that its address was last told of. Otherwise it gets 412, and begins again.
A gateway that has told it nothing, as after a restart, looks whether the last day's versions had another file there. A redirect does not help, as rclone resumes at the first URL.

Two runs of rclone behind one address can still join a file, as can a download of over a day.

**Test.** `rclone_cannot_resume_a_file_that_has_lately_been_replaced`.

**Cost.** Behind several gateways, rclone may need another try for a part of a file that has changed that day, or of any file in a name with over 64 versions that day.

## The attack

An independent test of the first fix found two faults. It refused every open range for a day, and so `rclone cat --tail`. And it bisected the history, which missed a `restore`, and a `rm` before a `put`.
