# A write misread a list of ETags

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** `If-None-Match: "other", "own"` replaced the object.

**Cause.** `s3s` takes the list for one ETag.

**Fix.** A write with a list gets `InvalidArgument`.

**Test.** `unknown` in `s3_calls.py`.

**Cost.** None.
