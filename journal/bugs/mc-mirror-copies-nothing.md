# `mc mirror -a` copied nothing

**Fixed.** An independent test of S3 found it in the fixes, which had brought it in.

**How it showed.** Its listing got 501, and it exited with 0.

**Cause.** It adds `metadata=true`, which was not on the list of what is allowed.

**Fix.** It is on the list, and passed over.

**Test.** `xml` in `s3_calls.py`.

**Cost.** None.
