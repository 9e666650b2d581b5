# Many small files

Spares fetch up to 16 small chunks in one call, and a node stores those that wait together with one sync of its folder. `put` narrows its window
when small writes queue, as a write that takes a second asks its holders twice. By the medians of five noisy runs, a file of 16 KiB now costs the nodes 31% less, and `put` saves 1.5 times as many a second:
**the aim of twice as many is missed.**

All figures are of 16 nodes and `put` on four cores of a machine with a load average of 45 to 160, from optimised builds. Processor time counts until the last
spare is made. Other work took part of those cores, and one build's processor time varied by up to a factor of 1.9, so no single run shows anything. `lab writes small,loopback=16` is the same trial in memory.

## Where the time went

A file cost 11 copies, 22 syncs, 14 to 18 requests and 18 checks of a signature. The profile of the nodes was flat:

| | share |
|---|---|
| QUIC's drivers | 23% |
| the transport's tasks for each call | about 12% |
| the disk's threads, half of it waking and sleeping | 22% |
| waking them | 5% |
| signatures | 14%, a third of it for the source's check of each stamp that it sends |
| the rest of the state machine | about 12% |

In `put`, receipts and confirmations were 23%, the transport 28%, and the machine 11%.

**The floor.** The same bytes as one large file cost the nodes 2.3 ms and `put` 0.5, in an earlier trial on six cores. Eleven checks of a stamp, five receipts and eleven files add about 1.3 ms
(calculated from the profile), and their checks 0.25 ms for `put`. So one file for each copy and one receipt for each chunk cannot cost the nodes much under 3.5 ms.

## What each change gains

| 8,000 files in memory, one run each | files a second | ms: nodes | `put` | requests |
|---|---|---|---|---|
| before, while the cores were scarce and writes took over a second | 424 | 8.3 | 2.1 | 18.1 |
| bundles alone | 471 | 7.1 | 1.9 | 12.2 |
| bundles and groups | 621 | 5.6 | 1.5 | 10.2 |
| the window alone, in its first form | 838 | 6.1 | 1.3 | 13.8 |
| all three | 1,059 | 4.9 | 1.1 | 7.7 |

| 4,000 files on ext4 without a journal, with the window | files a second | ms: nodes | `put` |
|---|---|---|---|
| nodes as before | 491 | 9.1 | 1.3 |
| bundles | 447 | 10.0 | 1.6 |
| bundles and groups | 634 | 7.1 | 1.3 |

The load differed between those rows, so they overstate the window: later, with writes under a second, it gained nothing (below). On the disk, bundles alone gained nothing that we could see.

| the final build beside 0.5.0, in turn | files a second | s until all copies | ms: nodes | `put` |
|---|---|---|---|---|
| 8,000 in memory: 0.5.0 | 703, 637 | 16.1, 18.3 | 6.4, 6.7 | 1.3, 1.4 |
| its nodes with the new `put` | 631, 635 | 17.3, 18.3 | 6.4, 6.8 | 1.4, 1.4 |
| **all new** | 955, 956 | 12.9, 12.3 | 4.6, 4.4 | 1.2, 1.1 |
| 12,000 in memory: 0.5.0 | 1,117, 444, 604 | 19.0, 37.1, 28.4 | 5.1, 9.7, 7.5 | 0.9, 2.2, 1.5 |
| **all new** | 638, 1,178, 978 | 27.4, 17.2, 18.2 | 7.0, 4.3, 4.6 | 1.8, 1.0, 1.2 |
| 4,000 on the disk: 0.5.0 | 441, 409, 262 | 13.4, 14.6, 19.0 | 10.6, 11.3, 14.4 | 1.5, 2.0, 2.6 |
| **all new** | 454, 645, 562 | 13.1, 10.4, 12.9 | 7.8, 7.4, 9.4 | 1.2, 1.3, 1.4 |

When `put` ended, a file had 6.5 of its 11 copies, and about 7.5 with 0.5.0. So part of its gain is spares that come after it, and the time until all copies is the fairer figure.
The best runs of the two builds are only 5% apart in files a second, and 16% in the nodes' time. An idle machine may well show less than the medians.

## Bundles

`FetchSpares` is a `Fetch` with up to 15 *companions*, within a quarter of a full chunk. The source is judged by the first chunk alone, by the old rules. A companion that is missing, damaged,
taken down or forged goes back into the queue, and is asked for again. That made the rest simple:

- For protocol 5 the transport sends the `Fetch` of the first, which is a bundle without companions.
- A stranger gets only the first, so allowances and classes work as before. The owner's limit counts the whole bundle.
- Only an adult's spares travel so. Holders' copies and newcomers' shares do not, so a join with many small files is no faster.
- The source reads the companions in one piece of work, on the writers' turns, and checks no stamp of theirs. The asker does.
- A bundle is no longer than what its source has just sent in a second, or than 20 KB. Full ones [made spares late on slow links](checks/0.6.0-t-store.md).
- Companions go to the disk ten at a time. Ten whole bundles would fill the 128 places that readers share.

The simulator's weighted chunks stand for large ones, so there they travel alone. Tests: `scenarios/bundles.rs`, and the sweep's corrupter and trickler.

## Groups

The chunks that wait when a writer's turn comes are written, synced one by one, renamed, and then share one sync of the folder. On Linux the disk is first told to begin on all of them.
No chunk waits for company. If the folder's sync fails, or another thread's does meanwhile, every new name of the group is taken away again.
[An earlier trial](ingest.md#it-was-not-fsync) found no gain in files a second from a shared sync. It had not counted processor time, or the threads' wake-ups.

A receipt now waits for up to 15 other files' syncs, in turn. We had no spinning disk, Windows or macOS to try that on.

A node also answers `Has` without its disk if it holds none of the chunks. That was 3% of a profile, and was not measured by itself.

## The window

`put` keeps 512 small chunks under way. Below 512 files a second each write then takes over a second, and so [asks its holders again](write-path.md#acknowledged-with-no-copy): five more
reads, receipts and checks, just when the nodes are short of time. The window now grows less as small writes queue, and shrinks once they take 0.5 s and three times as long as the fastest.

The first form only shrank. It overshot to over a second in its own test, as it had opened fully before any write was late. The rule has not been measured over homes, where it may open the window later.

## Not built

- **Several chunks in one write.** Bundles saved about 0.1 ms for each call that went, so five writes would save 0.5 ms, and perhaps a third of `put`'s time (calculated). It touches receipts, passes and allowances, and cannot be translated for protocol 5.
- **One receipt for many chunks** would change what a proof is, which takes two releases.
- **Fewer rounds of confirmation.** They are most of the two requests a file that are neither writes nor fetches, and about 5% of the nodes' time (calculated).
- **Putting the spares off while a node takes writes** would show more files a second and save nothing.
