# Two reads with a shared window hung if they were polled in turn

**Fixed.** Found by an independent test of the clients.

**Cause.** The first stream's reading ahead took the whole window, and gave it back only while that stream was polled.

**Fix.** With a shared window, each fetch is a task, which ends with its stream.

**Test.** `reads_that_share_a_window_can_be_polled_in_turn`.
