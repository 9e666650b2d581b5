# The runs of 25,000 nodes, in full

**25,000 real node processes with 19 elders in a section have run on 85 machines,** for 15 minutes of churn and faults under 2,000 reads a second.
The checker found no broken promise, no read of a saved record failed, and no healthy node was removed. That was one run, with small records and
little data, on links that lose nothing. [The simulator](#in-the-simulator) runs the same size on home links. Earlier and smaller runs are in
[the journal](fleets.md#the-earlier-runs).

## On real processes

### The run

    lab found --binary B --kit KIT --founder IP0:10000 --invites 28000 --parameters '--chunk-kib 1024'    # all defaults
    P=grow=100:20,grow=600:30,grow=2500:40,grow=8000:50,grow=17000:70,grow=25000:80,idle:15,survey:10,fill=40:45,census:15,calm:60
    P=$P,churn=240:240,storm=90+60:60,churn=120:120,cut=60:60,churn=120:120,churn=60:60,stale=60:60,churn=180:180,calm:75,census:15,finish:25
    lab fleet --binary B --kit KIT --out out --data data --ip IP --share N --start START --hosts 85 --speeds SPEEDS --gateways 8 \
        --cache-mib 512 --reads 250 --rate 3 --joining 16 --leave-running --phases $P
    checker judge --skew-ms 100 --figures figures.json out/*/record

The build was `d0bf1d9` ([how a fleet works](../testing/lab/README.md#a-fleet)). Sections had 19 elders, split when each half had 45 adults, and kept 4 spares.

- **Machines.** 85 hosts and 8 gateways, each a virtual machine with 8 cores, and all 60 ms apart. A host had about 290 nodes, so a node had 2.7% of a core.
  Their traffic went through tunnels that use the same cores. Other tenants took 6% of the median machine's time, and 31% of the worst one's.
- **Churn.** For all of the 15 minutes, a node was killed each second and a new one joined. No rule spared elders. Within that time came a minute with
  30 more deaths, then 57 s in which one of the five zones was cut off, and then a minute in which all gateways started again with a map that was 13 minutes old.
- **Load.** Each gateway had its default settings, cache included, and served 250 reads a second. A record was one chunk of 16 KiB, of 111,000.
  A fifth of the reads were of any record, and the rest favoured popular ones. Beside that, busy, sleeping and new clients made about 15 writes and 35 reads a second.

It takes 24 minutes and about 300 core-hours. The records are 1.2 GB, and judging them takes 3 minutes and 3.5 GiB.

### Results

![Adults, read times and processor use among 25,000 processes](../docs/plots/full-size.svg)

| aim | measured | |
|---|---|---|
| 25,000 nodes in about 400 sections | 25,000 adults after 5 minutes, in 378 sections. 19 more splits came under the churn. | met |
| A verdict with no complaint and no exemption | No violation in 58,000 entries, 4.2 million acceptances, 140,000 writes and 2.2 million reads. | met |
| No healthy node removed | None. The 6,519 removals were all of nodes that had been killed, or were cut off at the time. | met |
| 2,000 reads a second through 8 gateways | 2,130,081 timed reads, and none failed. | met, with small records |
| p99 within 1.25 times calm, under churn and the 30 deaths | At most 1.14 times, apart from the two minutes after the cut, with 1.38. | met, apart from those |
| p99 within 3 times calm, in the cut and with old maps | 1.94 and 1.64 times. In their worst ten seconds, 3.5 and 3.2. | met |

The [verdict](../docs/plots/full-size.txt) and the [figures](../docs/plots/full-size.jsonl) have the rest. The verdict's 6,810 errors are all reads of chunks that had not been saved,
which the load asks for on purpose. No write failed. Both censuses have the disk of every running node, and at the last, 76 s after the last death, every chunk from before
that was on its five holders.

| phase | seconds | splits, handovers | read p99, ms | p99.9, ms | first reads: share, and p99 | write p99, s | hosts' CPU |
|---|---|---|---|---|---|---|---|
| growth, with 621 killed | 305 | 377, 6,876 | | | | 3.6 at most | up to 71% |
| calm, with new caches | 60 | 0, 0 | 229 | 311 | 59%, 244 | 3.8 | 31% |
| a death and a join each second | 240 | 8, 139 | 193 | 247 | 41%, 208 | 3.7 | 34% |
| and 30 more deaths | 60 | 0, 37 | 164 | 216 | 32%, 197 | 4.0 | 32% |
| churn alone | 120 | 0, 70 | 182 | 258 | 28%, 210 | 4.2 | 31% |
| a fifth is cut off | 60 | 0, 433 | 328 | 943 | 25%, 585 | 12.7 | up to 68% |
| it is back | 120 | 5, 1,148 | 234 | 557 | 22%, 404 | 4.4 | up to 78% |
| churn alone | 60 | 2, 33 | 164 | 209 | 20%, 201 | 3.9 | 29% |
| gateways start with an old map | 60 | 1, 26 | 277 | 580 | 18%, 293 | 3.8 | 28% |
| churn alone | 180 | 3, 107 | 192 | 225 | 16%, 200 | 4.1 | 31% |
| **calm** | 75 | 0, 2 | **169** | 220 | 14%, **197** | 4.0 | 30% |

The ratios are to the last calm, which is the quicker of the two. A *first read* is a gateway's first of a record, which no cache can have answered.
Those are within the same aims, the cut's only just. Their median is two round trips, as a gateway mostly has no connection to the holder yet.

- **A killed node was removed** after 11 s in the median, and 17 s at most under plain churn. In the growth and the cut it took up to 25 s, and in a section without a quorum 68.
- **The cut** cost about 4,980 living nodes their places, after 14 s in the median. They were adults again within 40 s of its end. That return is the
  hosts' busiest time under faults, with the fullest at 97%.

| in the last calm, under the load | % of a core | memory (PSS) | connections | KB sent a second |
|---|---|---|---|---|
| an adult | 0.34; in the cut 0.65 | 8.2 MiB | 13 | 4.3 |
| an elder | 0.56; in the cut 1.24 | 10.8 MiB | 23 | 6.4 |
| a gateway, whose metrics are read every 10 s | 83 | 1.9 GiB | | |

### What went badly

- **Two sections had no quorum, for 49 and 43 s,** until the cut ended. Their writes waited, and their reads went on. Each had six of its 19 elders in that zone, which is
  as many as a zone could then have ([now five](bugs/zone-and-one-more.md)) and as many as a section can spare. Both removed those six within 10 s, but the churn killed a seventh before the handover, 11 and 17 s into the cut.
  [The journal](fleets.md#the-third-try-25000) has the trace.
- **A client without a fresh map is slow.** The sleeping and new clients, which make half of the writes in bursts, had a p99 of 4.0 s for a write and 4.3 s for a read
  before the cut. The busy ones had 1.1 and 0.9 s. That network had no checkpoint, and a new client's lookups waited for each other. They now [run side by side](bursts-of-lookups.md): among 25,000 simulated nodes, 320 reads of new clients had a p99 of 1.1 s.

### What it does not show

- **Real amounts of data.** A node held 60 chunks in the median, about 1 MB, and not 26 GB. So repair took no time, and 2,000 records of 2 MiB would be 128 times the bytes.
  [earlier-figures.md](earlier-figures.md#repair-with-2-gb-on-each-node) has repair with gigabytes, among 250 nodes.
- **Home links.** There was no loss, no limit on rates, no NAT and no relay. Nodes did not lie, and no section shrank enough to merge.
- **Promise 5 after the cut.** A census needs a pause in the churn, so the next one came eight minutes later.
- **Less processor time.** A node that is starved of it is still removed ([known issues](../docs/known-issues.md#speed-and-small-costs)).

## A tenth is lost at once

By formula, that stops some section of 25,000 nodes with a chance of 0.25% ([the sizes, and what they cost](seats.md)). `sim scale --drops N` plays it, once a minute. Meanwhile a node goes each second, and one joins the
section that is nearest to a split. A section has *stopped* if it has not replaced its dead after 35 s. Before each drop, 2,000 more are drawn against the seats of that moment, and only counted.

| with the default sizes | [25,000 nodes](../docs/plots/sim-drops-25000.txt) | [300 nodes](../docs/plots/sim-drops-300.txt), two seeds added up |
|---|---|---|
| after `sim scale --minutes 0` | `--drops 1` | `--nodes 300 --drops 50 --reads 20 --seeds 2` |
| played drops that stopped a section | 0 of 1 | **3 of 100** |
| drawn drops that leave a section no quorum | **4 of 2,000** | 1,121 of 200,000 |
| splits; merges | 5; 0 | 48; 41 |
| forks, lost chunks, failed reads or writes, healthy nodes removed | none | none |
| processor time | 42 minutes, and 17 GiB | 46 minutes |

At full size, all 2,500 dead were replaced within 21 s. **A hundred drops have not been played at that size,** as they take 25 to 70 core-hours.

`--worst-of 100` is the cheap stand-in. It draws 100 drops, gives each section the one that takes the most of its elders, and plays them all at once. In one run of `sim scale --minutes 0 --drops 1 --worst-of 100 --seed 1` at `2e96b45e`, that killed 3,894 of 25,000 nodes.
All 257 sections had replaced their dead after 22 s, and the closest had no elder to spare.

The run with 300 nodes misses the aim of 1%, and two sections lost their quorum in it. Each of its nodes has 80 times the churn, so its sections shrink to 19 elders, and churn kills more of those while the dead are being found.
The formula [gives as much](seats.md#wrong-guesses) for such sections. A section that merges or splits several times in a row can also list a dead adult for over 40 s.

## In the simulator

    cargo run --profile sim --bin sim -- scale --elders 19 --split-at 45     # 400 sections; RAYON_NUM_THREADS=8 limits its threads

This runs the real protocol code on home links. Without those two flags it has the default sizes, and 256 sections. These figures are with `--elders 13 --split-at 45`. It grows 25,000 nodes from one and saves 25,000
chunks. Then for 30 minutes a node goes and one joins every second, under 200 reads and 10 writes a second through 8 clients.
Half of those who go are killed, with no rule to spare elders. Four minutes before the end, one of 20 zones is killed for good.
In the last minute, 30 more nodes are. Every promise is checked at every step, and a broken one ends the run.

Chunks are 1 KiB, signatures are free and there are no handshakes. So this shows the rules and the messages at full size,
and its times are a floor. The figures are seed 0 at `f76034a` ([output](../docs/plots/sim-scale-25000.txt)).

**No fork, lost chunk, wrong byte or stale acknowledgment.** All 415,599 reads and 43,609 writes succeeded. When the storm
ended, every chunk was on five holders already, and the network was calm 8 s later.

| | growth | 30 minutes of churn |
|---|---|---|
| sections at the end | 398 | 427 |
| splits; merges; handovers | 397; 0; 1,506 | 29; 0; 979 |
| overlaps: a split and a handover were due in one generation | 351 | 1 |
| splits within 20 s of a member's going | 44 | 0 |
| healthy nodes removed or demoted | 0 | 0 |
| sections that lost their quorum | 0 | 0 |
| most elders down at once in a section (4 can be spared) | 0 | 4 |
| seconds from a death to its removal, median and most | 17, 21 | adult 11, 15; elder 8, 9 |

No section shrinks to 20 adults at this size, so merges are tested by the sweep and the scenarios. The zone used up all of
some section's slack. One more death among its elders in those 8 s would have stopped it until a dead elder came back.

**Growth** to 25,000 adults took **43 s** (aim: 10 minutes), with as many joining at a time as there were adults, and with no
data to move. Sections admit their newcomers side by side and in batches, so each doubling takes a few seconds.

![Reads by phase, and an idle node's cost by the network's size](../docs/plots/sim-scale.svg)

| phase | seconds | p99, ms | p99.9, ms | requests for each read |
|---|---|---|---|---|
| calm | 60 | 80 | 80 | 1.00 |
| churn | 1,380 | 80 | 80 | 1.08 |
| zone lost | 180 | 80 | **185** | 1.19 |
| storm | 60 | 80 | 80 | 1.09 |
| a client with a 25-minute-old map | 60 | 80 | **180** | 1.05 |
| a new client, from a checkpoint as old | 60 | 340 | 850 | 1.13 |
| a new client, from the genesis | 60 | 435 | 1,255 | 1.11 |

The aim is 1.25 times calm. Among clients that have a map, p99.9 misses it twice. A read whose first holder is dead waits about
100 ms before it asks another, and after the loss of a zone that is one read in twenty until the dead are removed. A new client is at
full speed after 6 s (nine reads in ten within the calm p99), and takes 12 MB of proofs in its first minute.

| an idle node (`--nodes N --minutes 0`) | 100 | 1,000 | 5,000 | 25,000 |
|---|---|---|---|---|
| messages sent a minute: adult, elder | 86, 189 | 88, 197 | 88, 197 | 87, 195 |
| their bytes a second, without the transport's | 62, 79 | 68, 83 | 70, 82 | 66, 80 |
| peers within 30 s | 10, 13 | 9, 12 | 12, 14 | 10, 13 |
| peers of the busiest node | 17 | 20 | 64 | **136** |
| seconds to grow | 8 | 23 | 31 | 43 |

The average node does not notice the network's size. **The busiest does, after fast growth.** Newcomers copy their routes into
other sections, so at first they all check the same few old nodes. Routes spread as they are checked, and 25 minutes later the
busiest had 55 peers, under churn. The count is too low when it is large, as it is kept in a table of 256 places.

**A zone at real sizes** is measured by `sim outage`, which runs only custody: see [the journal](custody.md#what-was-measured).

**The run itself** took 9.2 GiB (aim: 20) and **26 minutes** (aim: 20), with 8 threads on 32 cores that other work kept at a load
of 20 to 130. That was 51 minutes of processor time, for 201 million events. Seed 1 at `442b46e` took 22 minutes at a load
of 17 to 80. It broke no promise either, lost no quorum, and had the same read times to within 15 ms. See [the journal](simulator.md).

**At `0e7aeed`** seed 0 broke no promise either, in 387 to 412 sections: no read or write failed, no healthy node was removed, and no quorum
was lost. Reads had the same p99 of 80 ms, but p99.9 in the storm was **160 ms**, and a new client from the genesis had a p99 of 590 ms. It took
30 minutes with 6 threads at a load of about 150, and 49 minutes of processor time. We never had a quiet machine for this run.

## What a volunteer sends in a month

At 4% churn: each hour 2% of the nodes leave for good, and 2% join with empty disks. This is worked out from the simulator's run of 0.2.0.
Now that nodes keep their copies, and a chunk has eleven of them, the first row is about 510 GB, and 30 if volunteers come back with their disks ([large drops](bugs/large-drops.md)).

| | GB sent in 30 days | from |
|---|---|---|
| **copies for newcomers and new spares** | **480**, and as much received | Each leave or join moves one node's load, 16.8 GB. The run moved 0.92 of a load. |
| readers | up to 435 | 2,000 reads of 2 MiB a second, all month and with no cache. An ordinary day needs far less. |
| new scans | 2, and 8 received | 1 TB every day. |
| the protocol's messages | 0.2; an elder 0.3 | Calm, plus a seventh of what the run's churn added. |
| the same with the transport's handshakes and keep-alives | 3.2; an elder 4.7 | [66 real processes](upkeep.md) with 43 elders, and 1 GB for routes by arithmetic. The aim for an elder is 2. |

So churn is nearly all of it: 1.5 Mbit/s each way on average, or 7% of a home uplink. It doubles if 4% leave and another 4% join.
A volunteer who comes back with the same disk fetches nothing again, and one who is back within two minutes costs nobody anything.

## At a million nodes

On paper: 16,000 sections, with the same load on each node. A node's own costs stay as they are, apart from five more bits of
routes, which it checks at the same rate. In the order in which we expect things to break:

1. **Some section is always unlucky.** If a random 2% of nodes vanish or lie, some section has more than 4 such elders with a
   chance of 5.6%, against 0.14% now. At 5% it is 99%. With 19 elders that is 0.08% and 31%, for twice the votes in each entry.
   With 43 it is 0.002% at 5%. Likewise, ordinary churn would empty a chunk's spares somewhere 40 times as often, so
   the 3 minutes may need another spare.
2. **A gateway cannot stay connected to every holder.** A million connections would be 200,000 keep-alives a second. So most
   uncached reads would begin with a handshake, unless each gateway serves only a part of the addresses.
3. **Watching the whole network.** At 50 members a second, a gateway's page goes round in over five hours. A map remembers
   32,768 ended terms, to recognise a forked past. That is about four hours of handovers.
4. **The checkpoint.** It takes 70 bytes for each section, and a notice has room for two of about 2,700: the countersigned one, and the next.
5. **The steward** signs up to 20,000 invites an hour with a key that should be offline.
