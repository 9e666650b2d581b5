# Upload turns time back after all

Found by an independent test of the mends to the fixes.

**How it showed.** A write, a deletion and a whole `restore` during a multipart upload turn the key's time back, which gives 304 for other bytes.

**Cause,** by reading. `s3/dates.rs` ignores rows of deletions that have been dropped.

**Open.** No fix has been tried yet.

**Test.** `testing/known-bugs/s3/upload-turns-time-back-after-all.py`.
