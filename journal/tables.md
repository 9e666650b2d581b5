# One table of speeds, and one routing table

A client keeps one table of how fast each node serves it, for striped reads and plain ones alike. A node keeps the nodes of other sections in one
routing table, with Kademlia's buckets and replacement caches. Reads take as long as before, and a section finds lost neighbours more surely.

## Speeds

**The problem.** Plain reads chose by a node's time for a whole read, and stripes by its time for each KiB. Each table had its own count of calls under
way, its own expiry and its own idea of a dead node. Whatever comes next for reads would have had to be built twice.

We kept the stripes' measure, as it knows the size of a read. A node that fails or falls silent is *suspected* for 15 s or until it answers, and one
that lies is *banned* for ten minutes. A plain read is still late by one average over all nodes, as in TCP.

`cargo run --profile sim -p sectionstore-sim --example reads` gives 14,400 reads for each cell: p50, p99 and p99.9 in ms, with two tables and then
with one, on the same networks and before the two changes below. No read failed. The simulator's links are fluid, so it cannot show what packets cost.

| links | KiB | faults | two tables | one |
|---|---|---|---|---|
| home | 16 | no | 72; 83; 84 | 72; 83; 84 |
| home | 16 | yes | 72; 83; 184 | 72; 83; 185 |
| home | 1,024 | no | 155; 282; 389 | 155; 282; 389 |
| home | 1,024 | yes | 159; 317; 402 | 159; 318; 398 |
| mixed | 16 | no | 70; 95; 135 | 70; 90; 135 |
| mixed | 16 | yes | 70; 98; 181 | 70; 93; 183 |
| mixed | 1,024 | no | 171; 517; 698 | 171; 517; 688 |
| mixed | 1,024 | yes | 177; 689; 1,364 | 177; 685; 1,364 |
| fast | 16 | no | 9; 13; 13 | 9; 13; 13 |
| fast | 16 | yes | 9; 13; 40 | 9; 13; 41 |
| fast | 1,024 | no | 17; 21; 22 | 17; 21; 22 |
| fast | 1,024 | yes | 17; 21; 48 | 17; 21; 49 |

**Our wrong guess** was that a queue's bytes say all about it. `sim storm --nodes 200 --chunks-each 300 --kills 20 --reads 40` has chunks of 1 KiB that
weigh 1 MiB on the links, so its queues became invisible. A read of unknown length is the same. So a read now counts as at least one stripe.

| p99 of that storm, in ms | seed 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| two tables | 1,258 | 1,290 | 1,193 | 1,223 |
| one | 1,397 | 1,412 | 1,316 | 1,280 |
| **one, and a read is at least 32 KiB** | 1,251 | 1,245 | 1,226 | 1,221 |

**A rule that stayed.** Only a *spare* that has lately lacked a chunk is held to an even share of stripes. We tried holding any copy to that (cfdf250), as
a test had failed. Under faults on home links, whole chunks then had a p99 of 340 ms against 312, and on mixed ones 841 against 616. By our reading, a node that lacks one chunk as a spare
was held back for all those of which it is a holder. So we went back, and [the test turned out to be wrong](changed-tests.md#spares-that-were-any-two-keepers).

## Routes

**The problem.** A node knew five kinds of node in other sections, each under a word of our own.

| before | now |
|---|---|
| lead | a route's node; on the wire `NodeInfo`, asked for with `FindNode` |
| closer, standby | `next`: the best of the route's last answer |
| reserve | the replacement cache |
| saved | goes straight into the table at a start |
| check, aim | refresh, target |
| trail, seed | a walk's disjoint path (S/Kademlia), and its starting point |

**Plain Kademlia was rejected on paper.** With one list for a bucket, a liar's answers fill it with its friends. So each route still learns only from its
own questions. A fresh random target at each refresh would make every route a random walk that ends at a liar, so targets stay fixed. Refreshing
by a full lookup would fetch and check proofs on machines that are already starved.

**The fold showed an old bug.** A node whose three routes into a bucket were dead named those three to all who asked the way, although its replacements
were alive. A joiner whose ticket led only there never found its section. Now a silent node changes places with its replacements, as in Kademlia.

| seeds that fail (`SIM_SEED`) | before | folded | and taking turns |
|---|---|---|---|
| `a_section_finds_its_sibling_again…`, 1 to 80 | 3 | 3, with its own seed among them | **0** |
| `one_contact_reaches_every_section…`, 1 to 40 | 2 | not run | **0** |

`sim scale --nodes 3000 --minutes 3 --elders 7 --split-at 12 --merge-at 9 --within-f`, once each, shows no cost. An idle adult sends 87 messages a minute
both before and after, and the busiest has 82 peers. A new gateway's p99 was 850 ms and is 755, which is within what two networks differ by.

## Size

Without tests, comments and blank lines, the two tables of speeds had 235 lines and the one has 188. The routes had 271, and have 252. That is
little: the rest of them is pacing, which [starved machines](starved.md) need.
