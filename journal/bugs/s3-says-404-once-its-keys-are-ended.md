# S3 said 404 once its keys were ended

**Fixed.** An independent test from other products' bug reports found it in 0.4.0.

**How it showed.** A gateway was restarted without its only `--s3` file. `aws` then said that a saved object does not exist.

**Cause.** Signed requests reached the page for unknown addresses.

**Fix.** A gateway without keys answers them with `InvalidAccessKeyId`.

**Test.** `revoked` in `s3_calls.py`.

**Cost.** One more layer for every request of such a gateway, which was not timed.
