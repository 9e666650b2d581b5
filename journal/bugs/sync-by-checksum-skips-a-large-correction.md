# A sync by checksum passed over a correction of a large file

**Fixed.** It was what remained of [an earlier find](sync-by-checksum-skips-a-correction.md).

**How it showed.** `rclone move --checksum` deleted the correction of a file of over 256 MiB unsent.

**Cause.** The gateway gave no MD5 for so large a file from `put`, lest rclone give up waiting. rclone takes a missing MD5 for a match.

**Fix.** The limit is gone. The `HEAD` gets 503 until the file has been read, and the reading outlasts it. Only four large files are read at once, so that writes keep their memory.

**Test.** `checksums_of_put` in `s3_calls.py`.

**Cost.** After each start of a gateway, rclone and s3cmd wait while it reads each such file, also for a plain download. With many gigabytes they can fail, and must be run again.
