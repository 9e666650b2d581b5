# A gateway's cache on disk

A gateway keeps whole chunks as plain files, and verifies each against its address when it reads it back. `quick_cache` is the index and
decides what goes, and once the room is used a chunk is written only on its second read. We did not use `foyer`, because a full disk makes it panic.

## The problem

The cache was 512 MiB of memory, and a restart emptied it. A trial before the code modelled 60 TB read by Zipf's law, at 250 reads a second. It gave these shares
of hits, with a perfect policy's in brackets:

| skew | 512 MiB | LRU of 1 TB | of 4 TB | what LRU of 1 TB writes in a day |
|---|---|---|---|---|
| 0.7 | 0% | 16% (29%) | 30% (44%) | 38 TB |
| 0.85 | 4% | 38% (51%) | 53% (64%) | 28 TB |
| 1.0 | 23% | 70% (77%) | 79% (85%) | 14 TB |

So a disk spares volunteers much. But a cache that writes every miss rewrites its SSD thirty times a day. And no size moves the slowest 1% much, as those are misses.

## Why not foyer

A throwaway program inserted values of 1 MiB into foyer 0.22.6 with a device of 256 MiB and otherwise its defaults.

- **On a file system of 40 MiB it panicked in five runs of five** (`assertion failed: inserted`, `engine/block/manager.rs:326`). Our release builds abort on a panic, so a full
  cache disk would have ended the gateway. Its files are sparse, so that also happens when something else fills the disk later.
- With room, none of ten values that had been read three times was left after twice its size had been inserted. Its disk is a FIFO of blocks. It has filters
  for admission and reinsertion, which we did not try: the policy would have been ours in any case.
- By reading its code: it loads a value only as a whole, and a slow reader takes 64 KiB of a chunk at a time.

What is left to write is small, as libraries do the parts that are hard: `quick_cache` the eviction and `bao-tree` the proof of a range.

## What it does

- **A file** is the chunk, its hash tree and its length. A range is cut and verified by the code that nodes and clients use. Nothing is synced or renamed,
  since a torn file fails that check like any other damage, is deleted, and is fetched again.
- **Admission.** While there is room, a first read is written, which costs each byte of the disk one write. After that a chunk must be among those that were lately read.
  A crawler that reads everything once therefore writes nothing, and evicts nothing.
- **Eviction.** A fifth is for probation, and the rest for what has been read again. A restart forgets which was which, and what was lately read. That is harmless, as only second reads evict.
- **Manifests have their own share**, on disk and in memory. A page of a folder is a hundredth of a scan, and saves as many round trips.
- **One thread writes**, from a queue of 32 MiB that drops what does not fit. A read that takes half a second is hedged with the network.
- **In an overload** a request used to be served only if it needed no wait at all. It may now wait for the disk.
- **The default** is 16 GiB beside the saved map, of which a quarter holds the folders of 30 million files. It never takes the last tenth of the disk that was free at its start.

[measurements.md](measurements.md#caches-and-reading-ahead) has the measurements.

## A wrong guess

The first version gave up on a read from disk after half a second, and asked the network instead. Then the test machine ran out of memory for ten minutes, for
reasons of its own. Both were slow, and 30 reads of 30 failed although their bytes were on disk. Now whichever answers first is taken.

## Limits

- Only whole chunks are written, because the gateway does not keep the proofs of ranges. The tiles of a popular scan are cached in memory only.
- A start lists all files, in the background. Until a file has been listed, its chunk is a miss. That was not timed for millions of files.
- A record that is read twice in a row by two crawlers is admitted. It then displaces what is on probation, which after a restart is a random fifth.
- If something else fills the disk later, the cache keeps what it has and takes nothing new.

## Mutants

`cargo mutants -f 'crates/gateway/src/cache/**'` made 283 mutants, of which 50 do not build. It ran with the dev profile, and without the gateway's slowest tests.

| | failed a test | only hung | survived |
|---|---|---|---|
| the first tests | 169 | 13 | 51 |
| with eight more, and two made stricter | 204 | 10 | 19 |

No survivor of either round could serve a wrong byte: each mutant of the checks, of what counts as a whole chunk, and of cutting a range failed a test at once. The first round did show
that nothing tested the bound on memory, the room left on the disk, that a crawl writes nothing, or that a fetch ends with its last reader. Of the last 19, six move a boundary by one,
four size a table, four change what is logged or counted, two are never called, and three change only whether something is read ahead or fetched again.

## The exact rules and bounds

These hold in 0.4.0. [docs/http.md](../docs/http.md) has what users need of them.

| flag | default | |
|---|---|---|
| `--cache-mib` | 512 | The cache in memory. **0 turns off both caches and reading ahead.** |
| `--disk-cache-mib` | 16,384 | The cache on disk, or 0 for none. It takes at most nine tenths of the room that the disk has for it at the start. |
| `--cache-dir` | `gateway-cache` in `--map-dir` | Its folder. A second gateway with the same one does without until the first has ended. |
| `--collection` | | A name or a link. All of its folders are read into the cache at the start and for each new version, the top ones first. |

**The cache on disk** outlasts a restart or a crash, and the folder can be deleted at any time. What comes from it is verified against the link again. Once it is full, a chunk is
written only on its second read, so a crawler neither flushes it nor wears the disk out. It holds whole chunks, so a file that is only ever read in small scattered ranges is cached in memory alone.
A full, damaged or hanging disk costs only time: the read goes to the network, after half a second at most, and `disk_cache_errors_total` counts it.
