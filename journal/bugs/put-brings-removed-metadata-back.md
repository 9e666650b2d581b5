# `rm` and `put` bring an object's S3 metadata back

**Fixed.** Found by an independent test of the clients. 0.4.0 has it too.

**How it showed.** After `rm`, and a `put` of the same bytes, S3 served the removed object's headers again.

**Cause.** A row is found by its path and link, and `rm` leaves it in the tree. A deletion through S3 takes it out.

**Fix.** `put`, `cp` and `mv` look up each path that gets new content, and remove any row that they find. That also covers bytes that return after other bytes, and an earlier release's `rm`.
`rm` is the wrong place, as it must work on a folder that cannot be read. So is the gateway, which cannot tell such a `put` from a `restore`.

**Tests.** `a_file_that_is_removed_and_put_again_has_no_metadata`, and `beside_put` in `s3_calls.py`.

**Cost.** In a name that S3 has written to, those commands read the shards of their new paths' rows. If that fails, or there are over two million paths, they warn and publish all the same.
Old rows still apply in a folder that directly replaces a withdrawn one, as the two cannot be compared. Programs of 0.4.0 and the library's `Edit` remove no rows.
