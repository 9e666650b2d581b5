# An unsigned read said 404

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** An unsigned request for a saved file got 404, unless some key had a grant for its name.

**Cause.** Only granted names counted as buckets.

**Fix.** Any name counts that the gateway finds within a second, and gets `AccessDenied`.

**Test.** `refusals` in `s3_calls.py`.

**Cost.** At a gateway with S3, the 404 for an address that could be a name takes up to a second.
