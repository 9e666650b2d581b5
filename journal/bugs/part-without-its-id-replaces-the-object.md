# A part without its id replaced the object

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** A PUT with only `partNumber`, or only `uploadId`, got 200 and became the object.

**Cause.** `s3s` takes it for PutObject.

**Fix.** Each call has [a list of what it allows](unknown-calls-destroy-the-object.md).

**Test.** `unknown` in `s3_calls.py`.

**Cost.** None.
