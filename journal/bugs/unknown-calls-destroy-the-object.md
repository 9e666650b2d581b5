# Calls that S3 did not know destroyed the object

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** boto3's `rename_object`, `put_object_annotation` and `update_object_encryption` got 200, and replaced the object with their own body. `delete_object_annotation` deleted it.

**Cause.** `s3s` takes a request with an unknown query for a plain PUT, GET or DELETE. The gateway had only a list of what is forbidden.

**Fix.** `s3/allowed.rs` lists each call's query names, `x-amz-` headers and conditions. It is asked in the access hook of `s3s`, which knows the call. The list of what is forbidden is gone.

`x-amz-acl` stays allowed. rclone sends `private` unasked, and at Amazon an ACL only grants, so it does not hide an object in a public bucket either. GetObjectAcl is refused, so no answer calls an object private.

We tried a newer `s3s` first. Its releases from 0.15 to 0.17 need Rust 1.96, and the project builds with 1.95.

**Test.** `unknown` in `s3_calls.py`.

**Cost.** Storage classes other than `STANDARD`, expected owners and a new checksum for a copy used to be passed over, and are refused. A harmless header that a later SDK adds must be put on the list.
