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

The files were probably in memory, so real disks will add to the second `put` and to `audit`. Nothing was measured on home links, where a write that takes over a second now asks its holders again (L16).
Each bug's own file has what its fix costs in availability and formats.
