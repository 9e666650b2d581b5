# A resumed download joined two objects

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** With `If-Range` for the old object, a reader got 206 and the new one's second half.

**Cause.** The header was passed over.

**Fix.** Unless it has the object's ETag or its very second, the whole object is sent.

**Test.** `browsers` in `s3_calls.py`.

**Cost.** None.
