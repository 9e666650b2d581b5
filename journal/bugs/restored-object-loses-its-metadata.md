# A restored object lost its metadata

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** `restore NAME@N/path` brought a deleted object back without its ETag, type and metadata.

**Cause.** Attributes came back only with a whole version.

**Fix.** The two trees of attributes are compared, and the part's files get their rows from the shards that differ. It is refused if S3 has changed a row of that part meanwhile, which has no test.

**Test.** `beside_put` in `s3_calls.py`.

**Cost.** Such a `restore` reads every shard that has changed since its version, and fails if one cannot be read.
