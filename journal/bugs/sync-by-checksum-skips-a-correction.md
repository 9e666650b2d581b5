# A sync by checksum passed over a correction

**Fixed.** An independent test from other products' bug reports found it in 0.4.0.

**How it showed.** A file from `put` was corrected at the same length. `s3cmd sync` passed over it, and `rclone move --checksum` deleted the corrected copy unsent.

**Cause.** Such a file has no MD5, and both then compare lengths.

**Fix.** Both ask for the headers of an object whose ETag is no MD5, and look for one in metadata of their own. The gateway reads the file then, and remembers the result in memory. The ETag stays, and the name gets no attributes.
A HEAD that runs out of time gets 503, and the reading goes on for the next. s3cmd is known by having no `User-Agent`.

Files of over 256 MiB [followed later](sync-by-checksum-skips-a-large-correction.md).

**Test.** `checksums_of_put` in `s3_calls.py`.

**Cost.** After each start of a gateway, those two programs' first run reads each file that they look at. They get 503 for a file that has lost a chunk.
