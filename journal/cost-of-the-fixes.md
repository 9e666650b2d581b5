# What the last round's fixes cost in time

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
Each bug's own file has what its fix costs in availability and formats.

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
