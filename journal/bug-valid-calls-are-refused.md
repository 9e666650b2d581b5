# Valid calls were refused

**Three cases of five are fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** Five got an error: boto3's calls on a bucket by SigV2, an upload of type `multipart/related`, 120 small metadata, a copy from a name of two letters, and a read of a path of over 1,024 bytes.

**Cause.** boto3 signs the bucket's path with a slash that it does not send. The gateway took every `multipart/` type for a form. hyper takes 100 headers. `s3s` has Amazon's limits on a copy's source and on keys built in.

**Fix.** A refused path is tried again with the slash, and only `multipart/form-data` is a form. hyper takes 700 headers. The last two stay, as clear refusals that Amazon has too. `s3s` has no setting for them, and no hook between its check of the signature and its parser.

**Test.** `unknown` in `s3_calls.py`. Expected to fail: `testing/known-bugs/s3/valid-calls-are-refused.py`.

**Cost.** hyper allocates room for the headers of each request.

`s3s` 0.17.0 has the same two checks built in, by its source, so an upgrade does not help.
