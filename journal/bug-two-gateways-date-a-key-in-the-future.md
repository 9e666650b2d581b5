# Two gateways date a key in the future

Found by an independent test of the mends to the fixes.

**How it showed.** Two gateways that write one key can date it ahead, so that `aws s3 sync` skips a correction.

**Cause,** by reading. Each write adds a second, and `outwait` ignores a lead of over one. 0.4.0 does not have it.

**Open.** No fix has been tried yet.

**Test.** `testing/known-bugs/s3/two-gateways-date-a-key-in-the-future.py`.
