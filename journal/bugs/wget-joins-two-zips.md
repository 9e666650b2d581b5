# wget joined two different ZIPs

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** It resumed a ZIP that a deny line had cut, and exited with 0.

**Cause.** A range got the whole ZIP, and wget skipped what it had.

**Fix.** A range that does not start at 0 gives 400. wget takes 416 for a finished download.

**Test.** `a_cut_zip_neither_opens_as_the_zip_within_it_nor_can_be_resumed`.
