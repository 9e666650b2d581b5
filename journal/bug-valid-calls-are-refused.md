# Valid calls were refused

**Three cases of five are fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** Five got an error: boto3's calls on a bucket by SigV2, an upload of type `multipart/related`, 120 small metadata, a copy from a name of two letters, and a read of a path of over 1,024 bytes.

**Cause.** boto3 signs the bucket's path with a slash that it does not send. The gateway took every `multipart/` type for a form. hyper takes 100 headers. `s3s` has Amazon's limits on a copy's source and on keys built in.

**Fix.** A refused path is tried again with the slash, and only `multipart/form-data` is a form. hyper takes 700 headers. The last two stay, as clear refusals that Amazon has too. `s3s` has no setting for them, and no hook between its check of the signature and its parser.

**Test.** `unknown` in `s3_calls.py`. Expected to fail: `testing/known-bugs/s3/valid-calls-are-refused.py`.

**Cost.** hyper allocates room for the headers of each request.

`s3s` 0.17.0 has the same two checks built in, by its source, so an upgrade does not help.

`Content-Disposition` beyond ASCII fails in the same parser. Programs sign that header, so it cannot be changed before the check either. The script has that case too.

## Regions

An independent test of the gateway found that s3cmd's default region, `US`, could not list buckets: `s3s` takes only a-z, 0-9 and hyphens. The region is signed, so the gateway cannot change it.
It now answers as Amazon does for a wrong region, and s3cmd and boto3 sign again for `us-east-1`. That costs a request. A presigned URL for such a region, and a program that does not follow, are still refused. `unknown` in `s3_calls.py` tests it.
