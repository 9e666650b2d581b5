# A part's rotten note was published

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** With one flipped bit in an address, the object named a chunk that never existed.

**Cause.** The spool's notes had no checksum.

**Fix.** Each has a hash, and a bit in its length says so. Notes of 0.4.0 are still read. Their parts are [checked by MD5](rotten-part-is-published.md), as a gateway reads them all again after its restart. An upload whose own note is damaged counts as ended.

**Test.** `no_flipped_bit_in_a_parts_note_goes_unseen_and_one_of_0_4_0_is_still_read`.

**Cost.** 0.4.0 cannot go on with an upload that this release has begun.
