# A resumed PUT kept only the tail

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** `curl -C` to a presigned URL got 200, and the object was the tail alone.

**Cause.** `Content-Range` was passed over.

**Fix.** Each call has [a list of what it allows](unknown-calls-destroy-the-object.md).

**Test.** `unknown` in `s3_calls.py`.

**Cost.** None.
