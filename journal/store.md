# A node's folder

A node keeps each chunk in a file of its own, with no index, as that was four times as fast as the better database that we tried. Its key,
votes and history share one redb database, so it cannot lose its votes and keep its key. Chunks leave some of the disk free, so that a node
which is full can still vote.

The figures of whole nodes were recorded in 6c4aa74.

## One file for each chunk (trials before the code)

Temporary file, fsync, rename, fsync of the folder. With 32 writers of 1 MiB chunks:

| | durable puts a second | memory |
|---|---|---|
| files | 1,438 | 5 MiB |
| redb | 124 | 90 MiB, and twice the disk |
| fjall | 350 | 329 MiB |

BLAKE3 hashed at 5.9 GB/s. `bao-tree` has the plain BLAKE3 hash as its root, and its tree at 16 KiB is 0.38% of the data.

## No index

A start needs each chunk's length. An index would be a second truth to keep in step through crashes. Instead the tail of a
file has a size that follows from the chunk's, so `stat` is enough. With 30,000 files of 1 MiB (sparse ones, and the
folder in the system's cache), a node went from `exec` to being an elder again in 0.12 to 0.15 s, three runs, at 22 MiB
of RSS. A cold disk is not measured, and a spinning one will be much slower.

The address proves the bytes but not the stamp or the tree. A flipped bit in the stamp would pass every scrub, and then
be refused by each node that fetched the copy. So the tail has a checksum of its own.

## The journal is redb

redb lost the trial for chunks, but the journal has small records, needs several of them written at once, and looks
entries up by hash. A log of our own would need its own compaction and index. We built only redb. With a cache of 128 KiB
a whole idle node had 2.9 MiB of private memory, so there was nothing left to win.

The node's key is in the same file as its votes. Deleting a damaged journal is therefore safe: the node comes back with a
new key, and keeps its chunks.

**A wrong guess:** we took redb's checksums to be checked on reading. They are checked only after a crash. The test that
scrambles a cleanly closed journal panicked inside redb, and a subtler flip would have been replayed as a vote. It now
checks the whole file at every start (2b93968). That grows with the history, and is not measured for a long one.

## A full disk

Chunks leave 64 MiB free, or a sixteenth of a small disk. Against others who fill it, the journal has a file of 1 MiB to
give up. It is that small because one machine may run thousands of nodes. After that it keeps trying, and the node neither
votes nor forgets.

The tests fill only a chunk's file, as a small disk needs root. By hand, with five nodes on a tmpfs of 100 MiB:

- A `put` that was too large stopped at 94% with "the holders' disks are full".
- Then another program took every free byte, again and again, while 24 nodes joined one after the other. Four nodes used
  their reserve, three reported that they could not vote, and the history stood still at generation 9.
- With the space back, all five were at generation 11 within 4 s, none had stopped, and a file saved earlier read back whole.

## Memory in repair

`dev --nodes 8 --elders 4` on a tmpfs, then `dev restart --wipe` of two nodes. Highest RSS of any node:

| | while writing | while the two fetch everything again |
|---|---|---|
| 27,000 to 34,000 chunks of 4 KiB on each | 26 MiB | 28 MiB |
| 300 to 380 chunks of 1 MiB on each | 43 MiB | 36 MiB |
