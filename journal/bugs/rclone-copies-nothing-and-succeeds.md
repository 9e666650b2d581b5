# rclone gave nothing for a saved file, and exited with 0

**Fixed.** An independent test of S3 found it. [Our fix for a sync by checksum](sync-by-checksum-skips-a-correction.md) made it common: 0.4.0 passes that test.

**How it showed.** A file from `put` had lost a chunk, or took long to read. `rclone copy` and `rclone cat` of that file gave nothing and succeeded, and `rclone sync` emptied its target.

**Cause.** rclone's `HEAD` gets 503 while the file's MD5 is unknown. rclone takes any failure of its first `HEAD` to mean a folder, and the listing of `FILE/` was empty.

**Fix.** rclone gets 400 for that listing, which says that the path is a file. This holds however the `HEAD` has failed, also in a short outage.

We did not let the `HEAD` succeed. Without an MD5, `rclone move --checksum` deletes a correction unsent. With a made-up one, `rclone md5sum` prints it.

**Test.** `rclone_fails_for_a_file_that_cannot_be_read_and_empties_no_folder`.

**Cost.** rclone still waits for the MD5 before a plain download, and fails if its retries end first. The reading goes on, so a later run works.
