# DeleteObjects got 200 in an outage

**Fixed.** An independent test of S3 found it. 0.4.0 has it too.

**How it showed.** While no write could be decided, `s3cmd del -r` reported each key as deleted and exited with 0. The keys were still served afterwards.

**Cause.** Every refusal became an `<Error>` row of a 200. That is valid S3, but s3cmd reads no such rows, and no SDK tries again for them.

**Fix.** If any key's refusal is the server's fault, the whole request gets it. Lasting refusals, such as a false condition, stay rows.

**Test.** `outage` in `s3_faults.py`.

**Cost.** After a 503, some of the keys may be gone. A repeated request with ETags can then get an error for those.

A test of this fix found that one key's own 501 then failed the whole batch, after the others were deleted. That is a row again, which `s3_calls.py` checks.
