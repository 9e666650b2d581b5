# A write passed over its condition

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** A PUT or DELETE with a false `If-Unmodified-Since`, or a DELETE with `If-None-Match`, took effect.

**Cause.** Nothing read those headers. `s3s` also takes an empty `If-Match` for none.

**Fix.** Each call has [a list of what it allows](unknown-calls-destroy-the-object.md). An empty condition on a write is refused too.

**Test.** `unknown` in `s3_calls.py`.

**Cost.** None.
