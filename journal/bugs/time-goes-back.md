# A key's time went back

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** When `put` or `restore` brought earlier bytes back, the key got their old time. `If-Modified-Since` got 304, and `aws s3 sync` left a mirror wrong.

**Cause.** Bisection assumed that a link comes to a path only once. An old row matched again after a `put`, and `restore` brought old rows back.

**Fix.** `s3/dates.rs` compares each version that S3 has not made with the one before it, once, and keeps what has changed when. A version of S3's names the last such version, in 32 bytes that 0.4.0 writes as zeros and ignores. So a bucket of a million writes costs no reads.

| option | why not |
|---|---|
| Let `put` and `restore` write dates | A name without attributes must get none, and programs of 0.4.0 would write none. |
| Look back through a fixed number of versions | The time goes back as soon as the change has left that window. |
| Answer 503 while an old version cannot be read | One lost page of long ago would close the bucket for good. |

A test of this fix found [two](upload-after-a-delete-turns-time-back.md) [more](restore-of-same-bytes-turns-time-back.md) ways back.

**Test.** `s3/tests/dates.rs`.

**Cost.** After each start, a name's first request waits for a record and a few pages of each version that `put` or 0.4.0 has made. That was not timed on home links. A version that every node has lost, or one beyond [the bounds](many-files-date-every-object-anew.md), dates every file anew, so a sync may pass over a correction from before it.
