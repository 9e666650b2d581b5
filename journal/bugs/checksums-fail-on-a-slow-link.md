# `audit --sha256` failed on a slow link

**Fixed.** Found by an independent test of the commands. At 10 Mbit/s it called sound scans unavailable.

**Cause.** Sixteen files had a window each, so all reads ran late together.

**Fix.** They share one, and have the patience of `get`.

**Test.** `reads_that_share_a_window_ask_for_no_more_at_once_than_one_would`.

**Cost.** None.
