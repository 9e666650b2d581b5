# rclone joined two versions of a file

Found by an independent test of the clients and connectors, at 71c9db53.

**How it showed.** It resumed by itself at `/c/NAME/` after a correction, and exited with 0.

**Cause.** It sends no validator, as with [other resumed downloads](bug-mirrors-and-resumed-downloads.md#resumed-downloads). Refusing its ranges there would also stop its parallel downloads.

**Fix.** For a day after a file has replaced another, rclone gets 412 for a later part of it at the URL without a number, and begins again. The history tells that, so a restart or a second gateway changes nothing.
Its parallel downloads ask for closed ranges, and get them if their address has had a `HEAD` of the new file from this gateway. A redirect does not help, as rclone resumes at the first URL.

Two runs of rclone behind one address can still join a file that is fetched in closed ranges, as can a download of over a day.

**Test.** `rclone_cannot_resume_a_file_that_has_lately_been_replaced`.

**Cost.** On that day a cut download begins anew, and behind several gateways a parallel one may need another try. Each such range takes a bisection of the history.
