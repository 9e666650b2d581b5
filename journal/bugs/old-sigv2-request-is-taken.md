# An old request by SigV2 was taken

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** A PUT that was dated 400 days ago replaced the object.

**Cause.** `s3s` checks only that there is a date.

**Fix.** The signed date must be within 15 minutes, as for SigV4.

**Test.** `a_request_by_sig_v2_is_taken_for_15_minutes`.

**Cost.** A client by SigV2 needs a clock that is about right.
