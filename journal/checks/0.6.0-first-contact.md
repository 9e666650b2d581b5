# A new client's first contact, and a crawl's late reads

An independent test of two late changes for 0.6.0. Each had one flaw, which is mended. Neither lost data or gave a wrong answer.
All ran on loopback with no added delay, on a busy machine.

## Drawing less from a ticket's only node

[The bug's page](../bugs/tickets-node-shuts-new-clients-out.md#drawing-less) describes the change.

### By reading

- `Map::begin_with` follows only re-foundings of all addresses, and entries by terms of the first section that tolerate no liar. The short page keeps all of those, so a client compares as much as before.
- A lookup takes the short page as any first page, in 0.5.0 too. One whose target is a section's first address asks once more.
- An audit asks members for their own addresses, and an elder that missed a split asks from its own generation. Neither gets the short page.
- The proof of the ticket's node's own section now mostly comes from another of its members, as that of any other section did.

### The flaw

The four members were put before the ticket's node in every lookup of a section that had not been seen, also once the map had proved members to start from.
So a lying or stale ticket's node had five paths of such a walk, where it had had one. If the first two members were late, three stale answers ended the lookup with "behind".
The four are now asked only while the ticket's node is a walk's only starting point. `a_tickets_only_node_gets_one_path_once_the_map_has_members_of_any_section` failed before.

### On real nodes

Networks of 48 nodes had three to five sections of four elders. They were of this build, of 0.5.0, and of 0.5.0 with every second node upgraded.
Clients of both releases had no map, and a ticket of one node or of many. They ran `status`, `get`, `put`, `audit`, `audit --from-start`, a gateway and a joining node, after splits and again after a merge.
All succeeded, except that an audit of 0.5.0 refuses a section with rules of protocol 6. With half of the nodes frozen or dead, `get` and gateways gave the right bytes.

These are the seconds that `get` took for 20 KB, with a ticket of one node.

| | before the change | with it |
|---|---|---|
| all alive, the means of six runs of 24 | 0.07 to 0.19 | 0.08 to 0.21 |
| half frozen or dead, the mean of twelve runs of 24 | 0.93 | **1.36** |
| the slowest of those | 3.3 | 3.9 |
| all other members of that node's section frozen, the medians of three runs of 8 | 0.15 to 0.24 | **2.3 to 2.5** |

Each dead one of the four costs a hedge of half a second. Six of the twelve runs came before the mend. A ticket of many nodes showed no difference.
With that whole section frozen, one read in ten had not ended after 90 s, with all three builds. We infer that its file was in that section.

In one mixed run, the frozen half never came back. We first suspected the nodes. But the test's shell had ended meanwhile, which killed stopped processes in a separate trial too. Three shorter runs and a whole one did not show it.

Not tried on real nodes: forks, re-foundings, checkpoints, stable contacts and liars.

## Counting a crawl's late reads

Heavy reads cannot stand still for good. They are barred only while some are under way. Each of those runs in a task of its own, ends by a timeout, and then wakes the queue.

Sixteen real nodes sent at most 4 MB/s each. A ZIP, a large file and a mirror of 16 connections each ran for 12 s beside three people, before the gateway's mend. Nobody was refused.

| | MiB/s before the change | with it |
|---|---|---|
| one node frozen (dead in the later runs) | 29 to 36 | 30 to 36 |
| one node at 300 KB/s | 30 to 39 | 32 to 40 |
| one node frozen for three seconds in four (likewise) | 30 to 33 | 29 to 34 |
| six nodes at 300 KB/s: the ZIP and the file | 0.6 to 3.6 | the same |
| six nodes at 300 KB/s: the mirror | 5.6 and 6.7 | **3.2 and 3.3** |

People were no faster in those last two runs.

### The flaw

One late arrival made all late reads count, also those of chunks that never come. So one reader of such chunks stopped all other heavy readers.
Now no more count than the late arrivals account for, by Little's law. That only ever bars less. In the model, a mirror has 16 connections, and another address has 16 reads that fail after 20 s.

| | no bar | as first written | one read always allowed | twice what arrivals show | what arrivals show |
|---|---|---|---|---|---|
| 1 chunk in 50 takes 3 s: MiB/s | 29.6 | 7.1 | 7.8 | 19.9 | 24.1 |
| its longest standstill, in s | 1.6 | 16.8 | 16.5 | 2.5 | 2.0 |
| 1 in 16: MiB/s | 22.0 | 3.3 | 4.0 | 9.8 | 13.8 |
| its longest standstill, in s | 0.6 | 18.8 | 10.2 | 5.2 | 3.2 |
| beside a crawl at full links, people's slowest read, in s | 37.3 | 15.5 | 15.5 | 17.6 | 19.4 |
| the same after the first 30 s | 37.3 | 8.1 | 8.1 | 7.6 | 8.8 |

All figures above are with late bytes counted once. They have [since been weighed four times](../bugs/a-crawl-fills-a-few-uplinks.md). With that weight, and 1 chunk in 50:

| | all late bytes | arrivals measured over at least 1 s | 2 s | 3 s | **5 s** |
|---|---|---|---|---|---|
| the mirror's MiB/s | 8 | 14 | 13 | 13 | 17 |
| its longest standstill, in s | 18.3 | 5.4 | 5.7 | 4.0 | 4.4 |
| beside the crawl, people's slowest read, in s | 15.5 | 15.9 | 15.9 | 16.5 | 17.5 |
| the same after the first 30 s | 6.9 | 6.6 | 6.6 | 7.7 | 6.7 |

`a_few_late_arrivals_do_not_let_chunks_that_never_come_stop_another_readers_mirror` holds the standstill under 5 s. The mend was not run on real nodes.

The bar still has its price. If one chunk in 16 takes 10 s, a mirror of 64 connections beside people got 12 MiB/s in the model, and not 26, with late bytes counted once.
