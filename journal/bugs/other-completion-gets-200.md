# Another completion got 200

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** After one completion, another with more parts got 200, and the object lacked them.

**Cause.** A repeat was known by the upload's id alone.

**Fix.** Its parts must give the object's ETag, and its size and checksum must be the object's. Otherwise it gets `NoSuchUpload`.

**Test.** `damage` in `s3_calls.py`.

**Cost.** None.
