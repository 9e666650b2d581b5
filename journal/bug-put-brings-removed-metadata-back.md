# `rm` and `put` bring an object's S3 metadata back

**Open.** Found by an independent test of the clients. 0.4.0 has it too. No fix has been tried.

**How it showed.** After `rm`, and a `put` of the same bytes, S3 served the removed object's headers again.

**Cause.** A row is found by its path and link, and `rm` leaves it in the tree. A deletion through S3 takes it out.

**Test.** `a_file_that_is_removed_and_put_again_has_no_metadata` is expected to fail.
