# A leaver skipped the copies that it could not read

**L9. Partly fixed.** A leaver owed nothing for a copy that it had set aside after a failed read, and so could take a sound last copy with it.

Still open: a node that has a torn or rotten file of a chunk which no other node has never finishes `node leave`, even if that chunk was never saved. That is the price of never leaving with a last copy. Expected to fail: `a_leaver_goes_although_it_has_a_torn_file_of_a_write_that_never_ended`.

**How it showed.** A holder ran out of file descriptors, and the other copies were lost. It was asked to leave, and did so in five seconds, with the record in `damaged/`.

**Cause.** The rule for leaving looked only at the catalog, and any failed read takes a copy out of that.

**Fix.** Copies that are set aside are owed like all others. Proofs are checked against the address, so the leaver need not read its own. If nobody else has the chunk, it waits until a read succeeds, and says so.

**Tests.** `leaver_skips_unreadable_copies`, `a_leaver_waits_for_a_last_copy_that_reads_wrong_until_others_have_the_chunk`.

**Cost.** A node whose last copy of a chunk never reads again, is rotten, or has a damaged stamp, does not finish leaving until the chunk is put again. Its owner can stop it, and should keep the folder.

## The attack

The first fix let a node go with a last copy that six reads in a row had found corrupt. By reading, such a copy may well be sound. The system's cache answers all six from one read of the disk,
so one bad transfer is enough. And a file that has only lost its end reads as corrupt too, although all of the chunk's bytes are in it. The exception is gone.

## A torn copy of what was never saved

In `sim names --seed 927100114` at afa53a55, a section lost power just as its elders stored a new version's record, and each was left with a torn file. The simulator's publishers do not save a record first, as real ones do, so there was no other copy.
One of those elders later asked to leave, and waited for ever. A node cannot tell such a file from the last copy of a saved chunk. The expected failure gets there by a power cut during a write whose publisher dies.

## Why the rest is not fixed

The obvious fix is to mark a file as whole before its receipt is given, and to owe nothing for one without the mark. The real store already does so: a file gets its name only once it is whole and synced, and what a power cut tears stays in `tmp`.
The simulator's disk is harsher, and can leave a torn file under the chunk's name, as a disk does that lies about its syncs. Such a disk can tear a file that has been acknowledged, too.

So any bad file that a node finds may be of a chunk that it has given a receipt for. Nobody tells a holder whether the publisher got its other receipts. A node with a bad file of a chunk that was never saved therefore sees
just what it would if the chunk was saved, its other copies are lost, and this one will read well tomorrow. If it ever leaves in the first case, it loses data in the second.
