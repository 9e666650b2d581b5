# Placement, and how many spares

A chunk lives on its five closest nodes, and the next few keep spare copies. Home links are too slow to copy a lost node's share in three
minutes, but a spare that becomes a holder has it already. Version 0.2.0 had two spares, which covered 30 of 25,000 nodes dropping at once
in 15 of 16 runs.

**Overtaken.** This is 0.2.0, which deleted extra copies and had two spares. `sim outage` has changed since, and today's figures are in [custody.md](custody.md).

**The problem.** Promise 5 wants every chunk back on its five holders within 3 minutes after churn stops. At 60 TB on
25,000 nodes a node holds 12 GB, and only its few XOR neighbours have the same chunks. They send 20 Mbit/s each.

## Trials before the code

A fluid model with every copy in place at the start, the whole link for repair and no time for detection. Median seconds
back to five copies, of 7 runs:

| nodes dropped at once | 5 closest | + 1 spare | + 2 spares | + 3 spares | 5 scattered in the section |
|---|---|---|---|---|---|
| 1 | 696 | 0 | 0 | 0 | 80 |
| 30 | 1,520 | 0 | 0 | 0 | 128 |
| 250 (1%) | 3,032 | 1,448 | 0 (worst: 384) | 0 | 344 |
| 500 (2%) | 4,168 | 1,896 | 776 | 0 | 512 |
| GB on a node, mean | 12.0 | 14.4 | 16.8 | 19.2 | 12.0 |

- **The five closest alone** cannot keep the promise even when one node drops.
- **Scattering** a node's chunks over its section lets 65 nodes repair in place of 10, with no more disk. But holders would
  no longer be the closest nodes, a split would move half of a section's data, and it misses 3 minutes at 1% all the same.
- **Spares** avoid the race. When a holder goes, the first spare is the new holder and has the chunk already. We chose this.

## With the real code

`cargo run --profile sim --bin sim -- outage --spares S --seed N`: seeds 0 and 1 at `57bdeb5`, and for 2 and 3 spares
seeds 2 and 3 at `fc2f432`. Each takes about ten minutes of a core.

Every section that the outage hits runs the real custody code alone, on home links. First come two hours in
which 4% of the nodes leave for good each hour and as many join, which is harsher than the 4% in all that we plan for.
Seconds until the slowest section has every chunk on five holders, seed by seed, and in brackets the sections, of
about 380, that took over 180 s:

| nodes dropped at once | 0 spares | 1 spare | 2 spares | 3 spares |
|---|---|---|---|---|
| 1 | 2664, 791 (1, 1) | 1233, 0 (1, 0) | 0, 0, 0, 0 | 0, 0, 0, 0 |
| 30 | 2011, 1677 (27, 28) | 1068, 444 (2, 2) | 603, 0, 0, 0 (1, 0, 0, 0) | 0, 0, 0, 0 |
| 250 (1%) | 2507, 2865 (184, 183) | 1704, 1436 (28, 26) | 1035, 418, 0, 1086 (3, 2, 0, 2) | 0, 0, 0, 0 |
| 500 (2%) | 3449, 3903 (273, 280) | 1739, 2899 (66, 50) | 1362, 259, 1385, 2053 (8, 2, 5, 9) | 366, 0, 136, 0 (1, 0, 0, 0) |

No run lost a chunk. The cell that decides is 30 nodes with 2 spares, so it got twelve more seeds
(`outage --spares 2 --at-most 30 --seed 4 --seeds 12`, at `b8af51f`). All took 0 s. That makes 15 of 16.

Chunks weigh 64 MiB here, which makes times coarse by up to a minute or so. Nobody reads, a dead node is removed after 12 s,
and sections neither split nor merge. Sections that the outage misses are not run, although with few spares their ordinary
churn alone breaks the 3 minutes.

**Our wrong guess** was that two spares cover 1%. The model began with full spares. But a spare takes ten minutes
or more to refill, and in some section one is always being refilled, so ordinary churn costs about one spare.

## The choice

The default stays at **2 spares**. They cost 40% more disk than none, and they cover the failure that we set out to
survive, 30 nodes at once, in 15 of 16 runs. A steward who expects 1% of the nodes to drop together should found the
network with `--spares 3`, for 14% more disk again.

**Where the promise ends,** at 12 GB of holders' copies a node on home links: with 2 spares at about 30 of 25,000 nodes at
once, and with 3 between 250 and 500. Beyond that a few sections take 4 to 35 minutes, and their chunks stay readable
meanwhile. With fewer than 2 it does not hold at this size even for one node. At 2 GB a node, see [repair.md](repair.md).
