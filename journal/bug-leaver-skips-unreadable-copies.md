# A leaver skipped the copies that it could not read

**L9. Fixed.** A leaver owed nothing for a copy that it had set aside after a failed read, and so could take a sound last copy with it.

**How it showed.** A holder ran out of file descriptors, and the other copies were lost. It was asked to leave, and did so in five seconds, with the record in `damaged/`.

**Cause.** The rule for leaving looked only at the catalog, and any failed read takes a copy out of that.

**Fix.** Copies that are set aside are owed like all others. Proofs are checked against the address, so the leaver need not read its own. If nobody else has the chunk, it waits until a read succeeds, and says so.

It does not wait for a copy that it *can* read, and whose bytes are wrong in six passes in a row, which take over a minute. That one is rotten, and waiting would be for ever.

**Tests.** `leaver_skips_unreadable_copies`. `a_leaver_does_not_wait_for_ever_for_a_copy_whose_bytes_are_wrong` guards the exception.

**Cost.** A node whose last copy of a chunk never reads again, or has a damaged stamp, never finishes leaving. Its owner can stop it, and should keep the folder.
