# A copy of lost bytes got 200

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** CopyObject replaced a good object with one whose chunk was on no node.

**Cause.** It took the link without any receipts.

**Fix.** Copies and completions have every chunk acknowledged afresh. They ask without the bytes, and read and send only what too few holders have. `put_link` would have read all of a large object for each change of its metadata.

**Test.** `damage` in `s3_calls.py`.

**Cost.** Five small calls for each chunk, 64 chunks at a time.
