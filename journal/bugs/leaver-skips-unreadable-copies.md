# A leaver skipped the copies that it could not read

**L9. Fixed.** A leaver owed nothing for a copy that it had set aside after a failed read, and so could take a sound last copy with it.

A node that has a torn or rotten file of a chunk which no other node has is never told that it may go. [The command ends all the same](#the-command-ends), and names the file.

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
One of those elders later asked to leave, and waited for ever. A node cannot tell such a file from the last copy of a saved chunk. `a_leaver_stays_for_a_torn_file_of_a_write_that_never_ended_and_names_it` gets there by a power cut during a write whose publisher dies.

## Why the node does not go

The obvious fix is to mark a file as whole before its receipt is given, and to owe nothing for one without the mark. The real store already does so: a file gets its name only once it is whole and synced, and what a power cut tears stays in `tmp`.
The simulator's disk is harsher, and can leave a torn file under the chunk's name, as a disk does that lies about its syncs. Such a disk can tear a file that has been acknowledged, too.

So any bad file that a node finds may be of a chunk that it has given a receipt for. Nobody tells a holder whether the publisher got its other receipts. A node with a bad file of a chunk that was never saved therefore sees
just what it would if the chunk was saved, its other copies are lost, and this one will read well tomorrow. If it ever leaves in the first case, it loses data in the second.

## The command ends

That argument is about the node, and we had let it bind the owner too: `node leave` printed "1 chunk to go" for ever. Now it ends with exit code 3 once every sound chunk has its four proofs, and prints the unreadable files.
`node status` and the node's page say the same. The node runs on, and leaves by itself if a file reads well again or its chunk is put again.

The obvious test, "all that is owed is set aside", is wrong. A leaver owes the chunks that it began with, and turns to those that have come since only when the first are all safe, which here is never.
So the node now turns to them when only unreadable copies are left, and takes its word back whenever it stores another.

| option | why, or why not |
|---|---|
| Stay open to writes, and wait for a moment with nothing sound owed | With a write each second there is no such moment. |
| Stay closed | The keepers of a rotten chunk are neighbours, and two closed holders block writes. |
| **Close for 50 s, at most every ten minutes** | Taken. Without writes it never closes. |

It waits 20 s for others to prove the unreadable chunks, so one that the neighbours have ends in an ordinary leave. The status names the first 1,000 files, and counts all.

**A disk that fails every read.** The first version named whatever was set aside. A disk that was away for 20 s therefore gave exit code 3 for sound copies, and its owner was told to keep `damaged`, although a failing
disk leaves the files in `chunks`. The advice now names the whole folder. A copy is named only if its last salvage has read wrong bytes, or has failed just before another chunk read well. To name wrong bytes alone would have been
shorter, but a bad sector gives an error for ever. The limits: a node that has no sound chunk to try goes on waiting, and a read from the page cache can pass for a working disk. The node stays in either case.
We also moved `chunks` away under a running node. It takes that for a deletion, starts again with an empty one, and can then leave at once. So `chunks` must not be on a disk of its own.

**Tests.** `a_leaver_names_a_file_with_a_bad_sector_but_none_while_its_disk_fails_every_read`, `a_leaver_names_its_unreadable_copy_only_once_four_others_have_each_sound_chunk`, and on real processes `node_leave_ends_with_3_and_names_the_file_if_every_copy_of_a_chunk_is_rotten`.

## A second reading

A developer who had not written [the argument](#why-the-node-does-not-go) checked it against `crates/store/src/chunks.rs`, and it stands. No further fix was built.
The store's index might seem to tell the two cases apart, as a chunk enters it only after its file is synced. But a disk that lies about one sync can lose that line too.
The expected failure `a_leaver_goes_although_it_has_a_torn_file_of_a_write_that_never_ended` had been turned into its opposite. It is back, beside the test that the file is named.
