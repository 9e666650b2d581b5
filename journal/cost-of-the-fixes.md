# What the last round's fixes cost

Several fixes have a command check what it used to take on trust. A first `put` and a `get` take as long as before, but a second `put`, `audit` and `cp` are slower, and each version takes five seconds more. We keep all of that.

The run is `dev --nodes 16` on one idle machine of 32 cores, over loopback, with a folder of 2,000 files of 64 KiB. The release builds ran in turn, three times each. The figures are medians in seconds, with the range.

| | 9196d54 | c3241c9 | why |
|---|---|---|---|
| `put` | 2.2 (1.9 to 2.5) | 2.2 (2.1 to 2.5) | |
| the same `put` again | 0.17 (0.17 to 0.18) | 1.0 (0.98 to 1.03) | Every chunk gets fresh receipts (L6). |
| `get` | 1.2 (0.5 to 1.5) | 1.4 (0.9 to 1.5) | The difference is within the range. |
| `audit LINK` | 0.53 (0.49 to 0.57) | 1.3 (1.3 to 1.7) | Each copy is checked in full (W5). |
| `put FILE --into NAME` | 0.13 (0.12 to 0.13) | 5.1 (5.1 to 5.1) | It waits until no gateway can still give the version before (W8). |
| `cp LINK NAME/path` | 0.21 (0.18 to 0.23) | 7.8 (7.7 to 7.9) | The same wait, and it reads all that it copies (L6). |

The files were probably in memory, so real disks will add to the second `put` and to `audit`.
Each bug's own file has what its fix costs in availability and formats. The latest are [listed below](#the-fixes-since-ff4875c).

## Reads on home links

The main job is no slower. This is `RECORDS=200 LENGTH=65 testing/lab/home-links.sh calm faults`: 60 nodes behind emulated links, on one idle machine of 32 cores, in turn and three times each.
Each figure is of 657 uncached reads of 2 MiB, none of which failed. Each run draws its own network, and the newer has six spares where the older has four.

| median (range) | 9196d54 | 5f149d6 |
|---|---|---|
| calm: p50, ms | 127 (127 to 134) | 120 (119 to 123) |
| calm: p99, ms | 225 (221 to 256) | 204 (203 to 224) |
| while nodes are killed, frozen and joining: p50, ms | 143 (141 to 144) | 137 (137 to 141) |
| the same: p99, ms | 266 (253 to 267) | 253 (245 to 254) |
| the same: MB sent between nodes | 401 (326 to 497) | 488 (447 to 540) |
| processor seconds of the whole run | 604 (572 to 667) | 642 (637 to 662) |

The medians of traffic and processor time are 22% and 6% higher, but within the older one's range. Writes were not timed on these links, where one that takes over a second now asks its holders again (L16).

## The fixes since ff4875c

The runs above are older than these fixes, and were not repeated. **None of these costs was measured on real processes.** *Simulated* figures are from the simulator, or from tests with a paused clock.
*Calculated* ones follow from the code's constants and formats, or have no run on record.

| | the fix | what it costs | formats | figures |
|---|---|---|---|---|
| [L10](bugs/old-disks-fork-the-history.md#cleared-by-deposed-elders) | A cleared copy is a copy again after a re-founding. | One more false alarm for such a node. A section of former copies waits for a dead elder, which is open. | one more value in the journal | none; the stall is simulated |
| [L12](bugs/refounding-drops-versions.md#nobody-was-told) | Nodes warn of versions that stay out. That brings none back. | A node that yields late asks five holders for log n records, for each name that has moved on. | | calculated |
| [L17](bugs/revoked-node-with-a-last-copy.md#the-fourth-attempt-vouchers-after-the-write) | Vouchers. | For each copy, 140 bytes to 1.2 KB of traffic, 70 bytes to 1 KB of journal that the capacity does not count, and 130 bytes to 1.2 KB of memory. A vote may wait behind a voucher's write. Revoking one of 14 nodes with 2,000 chunks took 60 requests and 144 KB. | two requests, and a table in the journal | calculated; the revocation is simulated |
| [L24](bugs/lying-spares-let-a-leaver-go.md#the-third-fix) | Only the next five holders count for a leaver. | Two holders that answer nothing keep a leaver with a withdrawn chunk for good, which is open under H6, and undoes a part of H24's fix. Such a chunk is sent at once to each holder that lacks it. | | none; the stall is simulated |
| [W1](bugs/refound-after-a-merge.md#no-order-is-forgotten) | A state keeps every re-founding, and takes over only those that are signed and reached. | About 75 bytes for each in a state, and a signature check for each at a merge. An order fits a message after 3,700 and not after 4,000, which is open. A side that withholds a merge's permit must be re-founded. | | calculated; the limit is from a test |
| [W30](bugs/false-fork-after-a-refounding.md) | `audit` ends the right sections at a re-founding. | Nothing. | | |
| [S16](bugs/retired-founder.md#a-new-party-that-hears-of-no-checkpoint) | A new party hears all of its ticket's nodes. | One second for a dead node in the ticket, and up to three for a liar. Without a checkpoint, one or two round trips and up to 230 KiB from each node, and the founder's key then stops writes that it used to lose. | | calculated |
| [S20](bugs/stolen-keys-and-many-sources.md#a-second-signature) | A second key countersigns each checkpoint. | A second process on a second machine. A checkpoint counts up to ten minutes later, and has room for about 2,700 sections, not 5,500. One captured or lost section can hold up all checkpoints, which is open. | the notice, and a new key in the steward's folder | calculated |
| [H23](bugs/fresh-ticket-is-never-asked.md#a-sleeper-that-is-long-cut-off) | A restarted node asks its ticket until it has heard a quorum. | About 15 pings and four more lookups after a restart. Without a quorum, one lookup a minute: 3,630 requests in an hour, against 3,430. | | calculated; the requests are simulated |
| [H27](bugs/dead-elder-outlasts-a-storm.md#the-attack) | Elders keep their counts of silence through a lost quorum. | An elder that fell silent before the quorum, and returns 2 s after it, was removed in 6 runs of 10. Before, that took 6 s. | | simulated |
| [P28](bugs/waiting-leaver-stands-in-for-nobody.md#the-second-fix) | A waiting leaver stands in for other leavers. | While fewer than five adults stay, up to three more copies of a new chunk: 503 fetches for 100 chunks, against 249. | | simulated, one run |
| [P35](bugs/liars-keep-a-chunk-from-its-holders.md) | An extra copy is handed over although three holders claim it. | Where two holders lack a chunk, each node with an extra copy sends it up to four times in the first hour, and in the end once a day. | | the hour is simulated, the rest calculated |
| [P37](bugs/audit-pages-too-long.md#the-third-fix) | `audit` takes no silence for a dropped entry. | It fails at a gap while over a third of the members are silent, and without a link while five adults of a section are. Open gaps cost each audit a request to every member, and 83 s for each 32 if one is silent. It takes about eight minutes to fail if 30 members are all silent. | a file of gaps beside the bookmark | calculated |
| [P39](bugs/liars-keep-a-newcomer-waiting.md) | Nothing waits for sources that keep denying their claims. | A newcomer may ask for its promotion before it has a real chunk, if all sources of that have just denied 32 others. | | calculated; six simulated runs did not show it |

Three fixes were undone, and cost nothing: [two for P36](bugs/lone-elder-repeats-itself.md#two-fixes-that-failed), and [one for L10](bugs/old-disks-fork-the-history.md#a-fix-that-failed-forgotten-rounds).
