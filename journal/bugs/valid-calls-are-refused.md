# Valid calls were refused

**Closed in 0.6.0, but for two limits that Amazon has too:** keys of over 1,024 bytes, and presigned URLs for a region with capitals. `standards` in `s3_calls.py` asserts their errors. Every request now takes the detour, so a read's disposition works.

**An independent reading** agrees: both are clear refusals that change nothing, and each has a way round. The rest is history.

**Fixed, but for two cases.** An independent test of S3 found it in 0.4.0.

**How it showed.** Five got an error: boto3's calls on a bucket by SigV2, an upload of type `multipart/related`, 120 small metadata, a copy from a name of two letters, and a read of a path of over 1,024 bytes.

**Cause.** boto3 signs the bucket's path with a slash that it does not send. The gateway took every `multipart/` type for a form. hyper takes 100 headers. `s3s` has Amazon's limits on a copy's source and on keys built in.

**Fix.** A refused path is tried again with the slash, and only `multipart/form-data` is a form. hyper takes 700 headers.

**Test.** `unknown` in `s3_calls.py`.

**Cost.** hyper allocates room for the headers of each request.

## Headers that `s3s` cannot parse

`s3s` also refused a `Content-Disposition` beyond ASCII, which Amazon takes. That header and a copy's source are signed, so they cannot be changed before the check. `s3s` has no setting for either, nor has 0.17.0, by its source.

**Fix.** A custom route of `s3s` gets a request after the signature's check and before the parser. `s3/detour.rs` takes only these requests that way, has a second service parse them with plain headers, and puts the signed ones back.
Its test found a second cause: in a presigned URL's headers, we took any letter beyond ASCII for a control character. Those now pass as UTF-8.

**Test.** `a_disposition_beyond_ascii_and_a_copy_from_a_short_name_are_taken`, which also has a wrong signature, none, a missing grant and a wrong checksum.

**Cost.** Such a request is parsed twice. A header that is no UTF-8 still fails its signature.

## What stays

`s3s` refuses a key of over 1,024 bytes before it checks the signature, so no route gets it. It would take a check of signatures of our own, or a changed copy of the library's 150,000 lines. We built neither.
Amazon has the same limit, the refusal is clear, and `/c/NAME/path` serves the file.

A read's `response-content-disposition` beyond ASCII gets 400 too. We built our side of that, and `s3s` then refused it itself. The detour would have to hide that part of the query from the check of what is allowed, so we left it. `filename*=UTF-8''…` is ASCII, and works.

## Regions

An independent test of the gateway found that s3cmd's default region, `US`, could not list buckets: `s3s` takes only a-z, 0-9 and hyphens. The region is signed, so the gateway cannot change it.
It now answers as Amazon does for a wrong region, and s3cmd and boto3 sign again for `us-east-1`. That costs a request. A presigned URL for such a region, and a program that does not follow, are still refused. `unknown` in `s3_calls.py` tests it.
