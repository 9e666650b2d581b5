# Slow readers at a gateway

A response owns 96 KiB: one block of 64 KiB that it fetches, and one piece of 32 KiB that waits for its socket. Whatever else it reads
ahead is borrowed, and is dropped and fetched again if its reader is slow and others need the memory. So a lack of memory costs a
download speed but never its connection, and there is always room for a read that the cache can answer.

## The problem

A response used to reserve all that it might read ahead, up to 5 MiB, for as long as it lasted. So 205 downloads at 0.9 Mbit/s filled the
1 GiB, and all other reads were refused. A reader was cut off once its socket had taken nothing for 2 s, but a slow one's does take something.

Loopback hides this. Its packets have 64 KiB, so the kernel gave each socket 4 MiB: 300 slow readers had 1,096 MiB there, and none noticed
a failure in 18 s. With packets of 1,460 bytes, 80 of the 300 were cut off, and 14 of 294 other reads failed, half of them cached ones
(`lab slow-readers --readers 300 --records 8 --seconds 18`, on 6d35a22).

**Cached records that were refused in an overload had the same cause.** We suspected the cache of evicting them, and logged for each request
of `testing/lab/overload.sh` whether its first chunk was cached and how much was reserved. In seven floods, 44 requests for a cached chunk were
refused, every one with all 1,024 MiB reserved; in floods that stayed under that there was none. First reads had reserved the memory while they
queued, in the tenth of a second before the queue counted as an overload. A cached read then had to wait for memory, and in an overload whatever
would wait is refused.

With that mended, one flood in two still failed 160 of 411 reads of favourites, with a cache of 48 MiB. Memory was not short, so they cannot have been in the cache: the flood
turns it over many times a second, and a record that is shed like any miss does not get back in.

## What it does now

- **Leases and loans.** All 8,192 connections together lease three quarters of the budget. Loans take at most half of what leases leave.
- **The window follows the reader.** It grows by twice what the reader takes, and decays while a piece waits for the socket, so it settles at half a
  second of reading. Under a chunk, the file is fetched in aligned blocks, which readers of one record share in the cache.
- **A new reader is presumed fast**, so a typical record still takes one round trip. The last quarter of the loans is kept for readers who have proved it.
- **Loans end** once their reader has kept us waiting for 2 s, if a quarter of the limit is lent. So fetching in vain is bounded by the loans for each 2 s.
- **A piece is a copy**, and the next is made only when the server has dropped it. `TCP_NOTSENT_LOWAT` keeps the kernel from taking more than it can send.
- **A listing** needs only the last name that it has sent, and borrows the memory for its decoded pages.
- **Only first reads are shed.** A request that has been served, and comes eight times a second, may queue in an overload. A fetch that was shared counts as a second
  read in the cache. And at most a quarter of a round of large fetches stands in the queue, so a block does not wait behind a flood of chunks.

## Measurements

All are single runs of release builds on loopback, on 32 cores that other work kept at a load of 130 to 250. So the times are only a guide.

| `lab slow-readers`, 5,000 readers | slow readers failed | other reads failed | their median; p99, ms | fetched for each byte served | RSS, MiB | kernel, MiB |
|---|---|---|---|---|---|---|
| `--kbit-per-s 90 --records 4 --record-mib 32`, 7 nodes, no cache | 0 | 0 of 949 | 15; 69 | 1.17 | 971 | 220 |
| the same with `MALLOC_ARENA_MAX=4` | 0 | 0 of 937 | 15; 90 | 1.16 | 763 | 217 |
| at 0.9 Mbit/s, `--records 16`, 16 nodes, no cache | **1,967** | **737 of 766** | | 0.76, as readers shared fetches | 1,025 | 115 |
| the same with the default cache | **716** | **952 of 952** | | 0.23 | 1,653 | 143 |
| that at 0.3 Mbit/s | **106** | 0 of 684 | 32; 564, and for the cached one 6; 48 | 0.49 | 1,772 | 166 |

Slow readers failed with 503, as far as we looked: the lab shows only the first failure. At 0.9 Mbit/s the gateway got under two cores, and fetched 125 to 400 MB/s.
The buffers themselves took 540 to 700 MiB; beside the cache, most of the rest is what glibc keeps in 32 arenas.

**On a quiet machine it holds at the full speed.** These are single runs at `fc71077` on 32 idle cores, of
`TMPDIR=/dev/shm lab slow-readers --seconds 42 --records 24 --dev OPTIONS`. No read of either kind failed, and each of the 5,000 kept its 0.9 Mbit/s.

| options | other reads: median; p99, ms | one popular record | fetched for each byte served | the gateway's cores | RSS, MiB | kernel, MiB |
|---|---|---|---|---|---|---|
| `--nodes 16` | 16; 69 | 3.4; 18 | 0.58 | 3.5 | 2,057 | 169 |
| `--nodes 16 --cache-mib 0` | 16; 175 | 15; 29 | 0.99 | 4.4 | 1,737 | 167 |
| `--nodes 48` | 19; 141 | 3.4; 18 | 0.58 | 3.3 | 2,121 | 167 |
| `--nodes 48 --cache-mib 0` | 19; 71 | 19; 70 | 0.99 | 4.4 | 1,599 | 166 |

So the responses keep within their 1 GiB, but **the process does not**: it takes about 600 MiB more than that and its cache. Three more runs on a machine
with a load of 60 to 120 failed as the earlier ones did, with 1,600 to 2,900 slow readers refused. One of them had `MALLOC_ARENA_MAX=4`, which halved the
memory but got no other read through, so we left the arenas alone.

A flood of ten times the capacity (`CACHE_MIB=48 testing/lab/overload.sh`), with 411 reads of two favourites from the same address in each:

| version | failed in each flood | their median, ms | their p99, ms |
|---|---|---|---|
| 0.2.0 without lanes | 14; 0 | | miss; 16 |
| leases and loans | 0; 160 | | 92; miss |
| and popular requests may queue | 0; 0; 0; 0 | | 122; 11,049; 16,946; 12,868 |
| and blocks pass chunks | 0; 0; 0 | 16; 7,063; 7,690 | 82; 10,740; 12,260 |
| **and shared fetches stay, and a flood that comes back is shed sooner** | 0; 0 | 16; 18 | 1,443; 4,997 |

Pieces cost fast readers some processor: a cached read of 2 MiB took 1.4 ms for 0.7 with one reader, and 1.1 ms for 1.0 with eight.

A made-up link of 4 MiB cost 264 to 311 calls each time. The first from a source still costs 286 on a gateway that stripes its reads, and the next ones 12 each.

## Options

| option | why not |
|---|---|
| Smaller fixed windows | 5,000 readers leave 200 KiB each. A fast reader of 2 MiB then needs ten round trips or more. With blocks alone it took 32 (1.9 s at 60 ms). |
| Slow start for everyone | Six round trips for 2 MiB (360 ms for 60), on the main job. It is now only what a reader gets while slow ones pour in. |
| Presume everyone fast, and take back from the slow | Each slow reader of 2 MiB would be fetched twice, and 1,000 arrivals a second would ask the nodes for 4 GB/s (by reasoning). |
| Spool to disk, as nginx does | It fetches each byte once and in large calls, but needs a disk that writes 560 MB/s (by reasoning). A cache on disk can later serve the blocks, as they go through the cache. |
| Search for a link's first chunk before the others | A made-up link would always cost one search, but every real record one more round trip. It is done only for a source that has just failed with a link. |

## Wrong guesses

The first version decided that a reader was presumed fast before it fetched the manifest. Sixty readers arrived during that round trip, all
borrowed, and fast readers were left with single blocks. Then a presumed window counted as proof of speed, with the same effect. The test
`five_thousand_slow_readers_keep_their_pace` showed both.

## Limits

- Blocks cost the nodes sixteen calls for each MiB. If the gateway or its network cannot carry all downloads, they slow down together, and new
  reads are refused unless they are cached.
- For its first half second a flood looks like a crowd of slow readers, and is let in. At ten times the capacity those reads then take several
  seconds, where fewer used to be let in and were served sooner.
- A proxy's own socket buffers take megabytes at once, so behind one a slow reader looks fast until those are full.
- Thousands of slow readers also fill the cache's memory of what it has evicted, so a record needs more reads to count as popular (by reading).

## The exact rules and bounds

These hold in 0.4.0. [docs/http.md](../docs/http.md) has what users need of them.

| part | bound |
|---|---|
| the chunk cache | `--cache-mib`. With 0, no chunk is kept once it has been sent. |
| sorted folders | a quarter as much again |
| decoded pages of folders, the order of small folders, and files' types | about 80 MiB, or up to five times that with folders that were made to be costly. With `--cache-mib 0`, only the types are kept: 20 MiB. |
| the cache on disk | 32 MiB waiting to be written, and an index of about 200 bytes for each chunk |
| indexes | about 350 MiB while two are written, 128 MiB for folders outside a name, and what the system caches of the files |
| reading folders ahead | up to 30 MiB for each of five trees at a time |
| responses under way | 1 GiB by default. Each reserves 96 KiB, so all connections together reserve three quarters. Reading ahead borrows up to half of what is left. |
| uploads under way | A quarter as much, each reserving its length up to 12 MiB. A longer one borrows up to 96 MiB more, and `put --via` reserves each chunk. |
| connections | 8,192, with 64 KiB of buffer each way; beyond that, the address with the most loses its oldest |
| freed memory that is kept for reuse | 16 MiB for each thread; the rest is given back every 10 s. With 32 threads and 5,000 readers, about 600 MiB. |

The kernel's socket buffers come on top: on Linux, what is in flight and about 50 KiB more for each reader.

**A slow reader costs next to no memory.** Its file is fetched in blocks of 64 KiB, as it takes them. A fast one's is fetched in
whole chunks, up to 4 MiB ahead, and a new reader is taken to be fast while there is memory to lend. One who has proved fast gets up to 32 MiB
of a large file at once, while all readers together have borrowed less than 512 KiB for each node. When others need that memory,
a reader who has kept the gateway waiting for 2 s loses what was read ahead, and keeps its connection.
