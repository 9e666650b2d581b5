# A node with many chunks

Vouchers stay in the journal, the index keeps four bytes for each record, and the catalog has smaller entries. That more than halves a node's memory, and halves its start.
No stored format has changed. The index has since [become a tree](full-nodes.md).

## The problem

At 250 TB a node has about 300,000 chunks. Three maps in memory each named every one of them. The aim was 64 MiB, 0.5% of an idle core, and a start within 1 s.

## Measured

Six real nodes on loopback each had every chunk, of 200 bytes, in folders in memory. 0.3.0 founded the network and gathered the vouchers. The files were written with `Chunks::put`, and linked into each folder.
A start lasts until `status.json` is there. The two builds took turns three times, on four cores of their own in a busy machine. Memory and idle time are from one minute of the first turn.

| | 0.3.0, 300,000 chunks | now, 300,000 | now, 2 million |
|---|---|---|---|
| resident MiB, of which about 25 are the program | 128 to 131 | 59 to 60 | 247 to 248 |
| its peak | 128 to 132 | 81 to 93 | 274 to 277 |
| idle, % of a core | 0.72 to 0.90 | 0.35 to 0.45 | 1.1 to 1.3 |
| start, s | 1.8 to 3.2 | 0.82 to 1.44, median 1.07: **missed** | 9 to 19 |

The last column is one run on overloaded cores, which began with vouchers for 300,000 and gathered the rest. A record was then saved in 0.7 s, and read back whole.
A node of a real section has more neighbours, so its idle time will be higher. A start from a cold disk was not measured.

## Each change

| change | bytes for each chunk, calculated | besides |
|---|---|---|
| A voucher is read from the journal when it is sent. | from about 110 to 25 | A start still reads all of them once. |
| The index finds a record by a scan of four-byte tags. | from about 70 to 4 | Each store scans them. A start no longer decodes stamps, or encodes records byte by byte for their checksums. |
| A set of neighbours takes 16 bytes, and the catalog is built from sorted files. | from about 125 to 58 | A claim by the 65th neighbour or a later one allocates. Chunks that come after the start take about half as much again. |
| Four threads look up the files' lengths. | | That was 39% of a start's samples. Starts took 1.3 to 1.7 s without it, on shared cores. |

Idle time fell with no change to what an idle node does, probably as most of it is spent walking the catalog.

## Not done

A start could take the lengths from the index, and look at no file. A torn file would then be claimed until something read it.
Vouchers for chunks that come one at a time name one chunk each. Their signer is now kept once, but to read them all at a start would take some hundred MB for a moment.
