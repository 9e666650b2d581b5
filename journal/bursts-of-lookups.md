# A new client's lookups run side by side

A client that has never seen the section under an anchor starts one lookup for each probable section, as soon as any node has said how deep sections are. Before, all addresses under an anchor waited for one lookup.
The price is that each lookup fetches the steps near the genesis again.

## The problem

Among 25,000 real processes, the slowest 1% of the requests of new and sleeping clients took 4 s. Each began 16 at once. A new client has one anchor, so all 16 waited for one walk and one proof. That proof shows one split
for each bit of its prefix, so eight addresses then waited for the next lookup, four for the third, and so on. Five lookups in a row, each with several new connections, fit the 4 s. The real run's record was not read again.

The simulator had hidden this, as connections are free there. `burst` in `testing/sim/src/scale/bursts.rs` now charges a round trip for each, and a slow start for long answers.

| 16 reads by a new client, 706 nodes in small sections, one seed | before | after |
|---|---|---|
| the slowest, begun together | 1.66 s | 0.85 s |
| the slowest, each by a client of its own | 0.73 s | 0.62 s |
| bytes of proofs, together | 134 kB | 156 kB |

The second row differs only because another change gave the seed a different history.

Among 3,500 nodes in 329 sections of four elders, the slowest 1% of 20 such bursts took **2.7 s before and 0.84 s after**, and the median 1.47 and 0.65 s. Proofs are short there.
With the default sizes it is 1.06 s among 1,600 nodes, and 0.94 s among 6,400. Sleeping clients were not timed. The commands are `sim scale --minutes 0 --reads 20 --drops 1`, with `--nodes 3500 --elders 4 --split-at 7 --merge-at 7 --within-f` or `--nodes 6400`.

## Options

| option | why not |
|---|---|
| A lookup for each address | A thousand requests for one stale section would cost a thousand proofs. |
| Branch off once the first proof has shown the depth | It trusts nobody, but leaves two lookups in a row. |
| **Branch off on the first answer's word** | Chosen. A liar can make a client run up to 32 lookups where one would do, but only under an anchor whose section it has not seen yet. |
| Rely on a checkpoint, which has an anchor for each section | A network need not have one. |
