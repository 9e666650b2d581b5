# A sync passed over a file that was corrected on its way

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** The next `aws s3 sync` sent nothing.

**Cause.** The object had the time of its commit, which is after the correction.

**Fix.** It has the time at which its upload or its PUT began, as a multipart upload has at Amazon, but [none before that of the object that it replaces](s3-date-goes-back-with-the-clock.md).

**Test.** `restart` in `s3_calls.py`.

**Cost.** As at Amazon, a mirror that copies the old object during the upload is then newer than the new one.
