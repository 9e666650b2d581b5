# Checking the promises from outside

**The problem.** The simulator shares its rules with the node, and has no real sockets, disks or processes. So a second
check was written from the documents and the public types alone. [docs/checker.md](../docs/checker.md) says how to run it.

## Choices

These are by reasoning. Only the chosen one of each was built.

- **A record, judged afterwards.** A failing run cannot be replayed, as keys and scheduling differ. Its record can be
  judged again, merged with other machines', and doctored to test the judge.
- **Our own replay.** The judge applies each entry to its own list of members, and counts signatures against its own 4 and
  floor(2n/3)+1. `Proof::verify` would agree with a bug in the protocol's constants.
- **Times from the reader of the logs,** which looks every 100 ms. The nodes' clocks are made to jump by up to 28 years.
- **A stalled disk tests fsync on one machine.** `strace` holds up every sync, and a receipt or vote from that node is then
  a violation. It also makes the slow disk. A full disk is a tmpfs that is remounted at the size of its contents.
- **Delay in user space,** as the kernel at hand had no netem: nftables turns packets aside to a second loopback address.
  With that fault alone, the median write took 277 ms, against 6 ms for the fastest tenth, and none failed.
- **Liars are all of one zone,** so that the cap on a zone's seats keeps them within f through every handover.

## The first runs

`checker run --isolate --seed S --rounds R`, on 210 to 243 nodes, before the fixes below. Several shared each machine.

| seed | rounds, and other flags | seconds | faults | writes | reads | splits | merges | handovers | violations |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 4 | 795 | 241 | 14,999 | 58,558 | 24 | 17 | 289 | 0 |
| 2 | 3, all ten kinds of liar | 556 | 160 | 10,956 | 41,777 | 23 | 20 | 204 | 0 |
| 3 | 3, no spares | 622 | 175 | 9,851 | 37,913 | 12 | 8 | 171 | 0 |
| 4 | 2 | 333 | 108 | 7,599 | 28,711 | 17 | 15 | 149 | 0 |
| 5 | 2 | 323 | 111 | 7,734 | 28,593 | 14 | 12 | 162 | **8 Denial** |
| 8 | 2, no spares, four kinds of liar | 509 | 119 | 7,606 | 28,792 | 9 | 7 | 107 | **17 Denial**, 96 Placement |
| 9 | 2, 13 elders | 328 | 114 | 7,670 | 28,913 | 12 | 9 | 129 | 0 |

Apart from seed 8, the copies were in place 4 to 77 s after the last fault. Four more runs were stopped in their first
minute, as their machines were needed, and were not judged.

**"Not found" for saved chunks** (seeds 5 and 8). In seed 5 a section sealed, 14 of its 18 nodes were killed a second
later, and its sibling absorbed it and removed them. In seed 8 a partition put all five holders on the small side, and the
other removed them. Both times their successors, who had never heard of the chunks, denied them until the old holders were
back. No disk had lost anything.

**The judge was wrong once** (seed 8). It took every liar for a failed holder, and wanted a sixth copy of 96 chunks that
were whole on their five closest adults. One of those was an elder that voted twice, but stored and served honestly. Now a
liar counts as a holder if its file is sound and it is not of a kind that withholds chunks.

## Power cuts

60 nodes on two machines and the clients on a third, at 30 writes a second. Both hosts lost power four times and one of
them once more, with partitions, 300 ms of delay and 2% loss between. It was done twice.

| binary | acknowledged writes | lost chunks |
|---|---|---|
| as shipped | 4,815 and 3,572 | 0 and 0 |
| with no fsync of a chunk | 4,816 and 3,555 | 3,869 and 2,389 |
| with no fsync of a vote | 4,816 and 3,574 | 0 and 0, and no elder voted twice: **not caught this way** |

Neither run of the shipped binary counts as a pass. In the first, the founder would not start again, because the checker
had copied its folder without a sync, and the census was late. In the second no entry was decided, as losing either host
cost every section its quorum, and the judge refused it as vacuous. So start more nodes after each cut.
