# A rotten part was published

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** One flipped bit in a waiting part became part of the object, under the true ETag.

**Cause.** The part was read back unchecked.

**Fix.** Whatever reads a part ends with `InvalidPart` unless the bytes have the part's MD5.

**Test.** `damage` in `s3_calls.py`.

**Cost.** One more MD5 of each part that is read.
