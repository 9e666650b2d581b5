# A download under way ignored a new deny line

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** 79 of 80 MiB were sent from 5 s after the first 451 on, of a file and of a ZIP.

**Cause.** Whether a path is spared was a bool, taken when the request began. Rows of listings, requests and chunks each had a rule of their own, and what had been read ahead was never judged again.

**Fix.** One function, `Way::verdict` in `deny/verdict.rs`, gives served, denied or undecided for a name, a path and some chunks. Requests, rows and each 32 KiB piece of a transfer ask it.
A request waits 3 s for what is undecided, and a transfer 15 s. A transfer that began in the collection is not held up by the doubt that a new version alone brings, or a busy bucket would cut every long download.

**Test.** `a_transfer_outlasts_a_new_version_and_sends_no_further_piece_after_a_new_line`.

**Cost.** A read lock and a few searches for each piece, not measured. A download outside the collection is now cut if a new line cannot be followed within 15 s.
