# One harness

All code that starts, disturbs or loads real processes is in `lab`. `checker` keeps only the record's format, the test data's
definition and the judge, so it opens no socket and starts no process. `lab churn`, `lab storm` and `lab moves` are gone.

**The problem.** The checker was written apart from the lab so that it would be independent, and so it got its own HTTP client,
generator of data, reader of `/proc`, listing of disks and runner of programs. Only the judging gains from independence. A new
kind of run had two places to go, and `lab churn` and `lab storm` did what a plan of `lab fleet` does, but without a judge.

**What is still there twice, and why.**

- *Starting nodes.* The tests of the commands use `sectionstore dev`, as users do. A judged run needs liars, a disk and a clock for
  each node, and several machines, none of which belongs in the shipped binary. Each has its own way to choose victims.
- *Workloads.* One load measures times on any store, and one records proofs from the library. Each is the seeded workload of
  fault tests, which may not change. They share the HTTP client and the data.

## The last results of the removed commands

The commands are in `53fe7d7`. These are single runs of `df1a6c3`, but for the storms, which are of just before `v0.1.0`. The storm had 1,000
nodes, of which 30 died within a minute. It divided data, link speeds and reads by 100, and had no delay or loss. Churn killed and added one of
200 nodes each second.

| `lab moves` | measured | aim |
|---|---|---|
| A split | moves no chunk, with 2 spares or none | none |
| A node that is back after 115 s | moves no chunk with 2 spares; its whole share with none | next to none, with spares |

| `lab churn` | kills, skipped | failed reads, writes | chunks lost | repair windows: median, longest | sections stopped |
|---|---|---|---|---|---|
| 2 spares | 299, 1 | 0 of 17,250; 0 of 1,937 | 0 | 10.6 s, 32 s | 0 |
| no spares | 296, 4 | 0 of 17,873; 0 of 2,005 | 0 | 11.0 s, 35 s | 0 |
| `--any-elder` | 300, 0 | 0 of 20,028; 333 of 2,192 | 0 | 11.4 s, 45 s; 596 never closed | 2 |

No run forked, and `audit` found every history sound. Shrinking took 13 sections to 7, and to 6. A stopped section
cannot remove a dead holder, so its windows stay open although others stand in.

| `lab storm` | last kill to five holders | the links allow | moved, over missing | healthy nodes removed | failed reads | largest node |
|---|---|---|---|---|---|---|
| 2 spares | 14 s (all spares: 483 s) | 0 s | 1.03 | 0 | 0 of 30,658 | 66 MiB |
| no spares | 379 s | 316 s | 1.02 | 0 | 0 of 25,424 | 37 MiB |

Removal took 11 s of those times. The 66 MiB is a peak over the node's life, which includes a restart on a starved machine.
**Four attempts never got as far as the storm**, because 1,000 nodes that restart at once need more processor time than
they got; see [starved.md](../journal/starved.md) for what has been done since.
