# Copies that cannot be read, and the room that a chunk takes

A copy that fails a read, for any reason, is no longer served or claimed, so that repair replaces it. Its file is moved to
`damaged/ADDRESS.bad` and read again now and then, and if that succeeds the chunk is written afresh. The capacity counts what a chunk takes on
disk, by `chunk::footprint`, and not its payload.

## The problem

A review of 0.2.0 found two opposite mistakes. An I/O error changed nothing, so the copy stayed claimed for ever: the scrub passed over it,
and a new write was refused with "the disk failed". A failed check deleted the file, although the cause could be an error that passes (a
ranged read reports one as damage) or a flipped bit in the tail, and although it could be the last copy. The simulator's disk never failed a
read, so no sweep could show either. A trial also saw a node report 189 kB while it used 18.6 MB, as each tiny chunk fills a block.

## The options

These were weighed by reasoning. Only the last was built.

| | why not |
|---|---|
| Retry the read a few times, and then delete | No number of tries tells a loose cable from a dead sector. |
| Leave the file where it is, and only stop claiming it | A restart would claim it again, and tools that count files would count it. |
| Set it aside, and move it back when it reads well | That keeps the sector that has failed, and cannot mend a tail. |
| **Set it aside, and write it afresh when it reads well** | Chosen. It needs room for a second file for a moment. |

The second reading ignores the tree and the checksum, which follow from the rest. It checks the bytes against the address, and the stamp by its
signatures. The rest between passes starts at 1 s and doubles up to 10 minutes, and a restart tries at once.

## Limits

- A file whose stamp is damaged is [served to readers](bugs/sound-copy-never-served.md), but repair cannot pass it on. A new `put` replaces it.
- Files that are set aside count against the capacity. The node deletes them to make room like any other copy, on five proofs, and the owner may at any time.
- `footprint` assumes blocks of 4 KiB and ext4's 400 bytes for an inode and a name. The journal is not counted.
- The tests on real processes make reads fail with a loop of links, as a real EIO needs a device of one's own. The node does not tell them apart.

The tests are `s42_*` and `tiny_chunks_*`, in the simulator and on real processes. The sweep has the fault `ReadError`.
