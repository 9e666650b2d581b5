# The figures before the release of 0.4.0

These stood in the manual until [the release's own timings](release-timings.md). [measurements.md](measurements.md) has earlier runs.
Unless noted, a read is an uncached record of 2 MiB, reads arrive at random, every byte is checked, no read failed, and times are in ms. Commas separate runs.

A **home link** has 20 Mbit/s up and 100 down, a round trip of 60 ms and 0.5% loss each way. Each ten **mixed homes** have uplinks of 2, 5, 5, 10, 10, 20, 20, 20, 50 and 100 Mbit/s.
One of the ten is 50 ms further, one 140 ms, and one has jitter and 2% more loss.

    cargo build --release -p sectionstore -p sectionstore-lab

## Among many homes

    lab reads --mixed --same-nodes --build NEW --build OLD faults,rate=48,seconds=20,warm=8 faults,seconds=25,warm=8
    lab reads --mixed calm,rate=300,cores=8,seconds=8,warm=13 calm,rate=100,cores=1,seconds=8,warm=2

600 nodes of 0.4.0 ran behind [emulated mixed homes](../testing/lab/README.md#the-table-of-reads) on an idle machine of 32 cores (AMD EPYC). The two gateways took turns on that one network, while nodes were killed, frozen and added.
The runs are too short for a p99.9. [The journal](intake.md#beside-030) has every column.

| | 0.4.0 | 0.3.0 | aim |
|---|---|---|---|
| 48 a second, about 1,000 reads a run: p50 | 150, 140, 138 | 148, 145, 144 | 150 |
| p99 | 297, 240, 234 | 284, 265, 263 | 350 |
| hedges | 92, 27, 31 | 72, 28, 48 | |
| the gateway's processor s a GiB | 15.7, 14.5, 13.5 | 22.1, 20.8, 20.4 | 10: **missed** |
| 12 a second, one run of 309 reads: p50; p99 | 137; 234 | 143; 382 | 140; 260 |

In an overload that lasts, a gateway refuses the excess with 503, and the other reads stay quick. These rows had no faults. Their gateway began to refuse after 350 ms.
Below twice its capacity it now [first lets readers wait for seconds](intake.md#the-attack), so runs as short as these would show fewer refusals and longer times.

| | served | their p50; p99 | aim |
|---|---|---|---|
| 300 a second on 8 cores, two runs | 90%, 91% | 232; 455 and 232; 423 | all, within 1.25 times the idle p99: **missed** |
| 100 a second on one core | 37% | 254; 739 | |

Those rows are from before readers were allowed to wait out a short overload.
At `c7f884ec`, one core served 36 a second from 120 mixed homes with a p99 of 516, 867 and 525. 0.3.0 took 8,231 and 10,308, and then missed 17 reads (`--nodes 120 --records 100 calm,rate=36,cores=1,seconds=30`).
But 1,000 readers at once on one core have a median of 11 to 13 s, against 7 to 8 ([every run](intake.md#release-builds-after-the-attack)).

At 300 a second, a GiB took the gateway 11 processor seconds, and the nodes 23 to 24, which **misses** their aim of 20.
A cached 16 KiB is served 49,000 times a second on two cores (`wrk -t2 -c64 URL`, at `38e208c`). That **misses** the aim of 80,000.

## On home links

60 nodes each had a virtual machine with one core, and the gateway one with three. These are three fleets at `f7e2546`, with 10 reads a second.

| | p50 | p99 | p99.9 of all three | aim for p99 | s from the last kill to five holders |
|---|---|---|---|---|---|
| `faults`: each minute 2 killed, 2 frozen, 2 joining | 158, 178, 154 | 289, 402, 274 | 549 | 320 | 18, 14, 21 |
| `storm`: each minute 6 killed and 6 joining | 182, 197, 174 | 365, 429, 338 | 497 | 320 | 17, 18, 15 |
| mixed homes, `faults` | 173, 217, 237 | 326, 503, 828 | 1,032 | 460 | 17, 14, 15 |

The aim of 450 for p99.9 is missed. Give a fleet its delay and loss, build `sectionstore` and `lab`, and run `testing/lab/home-fleet.sh`:

    home-fleet.sh found IP_OF_MACHINE_0                  # once; copy kit/ to every machine
    home-fleet.sh shape N IP && home-fleet.sh host N IP  # on machine N, as root; shape N IP 5 for slow
    home-fleet.sh save                                   # on the gateway's machine
    home-fleet.sh fill                                   # on each machine N, a few at a time
    export START=...                                     # everywhere: a Unix time 20 s or more ahead
    home-fleet.sh faults N IP &                          # on each machine N, for faults, drop or storm
    home-fleet.sh measure faults IP                      # on the gateway's machine, as root; or: cold

To compare two versions, give each its own `SECTIONSTORE`, `KIT`, `WORK` and `PORT` on the same machines. `lab addresses` lists the first kit's nodes, and
`found-like` draws the second kit to match. `shape N IP mixed` and `distance N` make mixed homes.

### Beside Kubo with IPFS Cluster

Kubo 0.42.0 and IPFS Cluster 1.1.6 ran on the same machines at the same time, behind links of their own. Each row is one run of 630 reads through a new gateway.

| p50; p99 | `322b02e` | Kubo with Cluster |
|---|---|---|
| home links | 147; 303 | 1,357; 2,006 |
| the same, while 3 nodes are killed and 2 frozen | 168; 419 | 1,387; 2,191 |
| mixed homes | 184; 450 | 1,583; 9,229 |

Kubo had TCP BBR, raw leaves of 1 MiB, no DHT, and a connection from its gateway to every node. It kept five copies, and Sectionstore nine. Writes were not compared.

### Caches and reading ahead

    home-fleet.sh save-collection && home-fleet.sh readers IP links paths turns tiles restart masters   # on one machine: testing/lab/home-links.sh

These are single runs of `322b02e` on such a fleet, without faults.

| | reads | p50; p99 | aim |
|---|---|---|---|
| a page by its link | 300 | 147; 250 | |
| a page by its path | 300 | 147; 296 | 1.1 times a link's p99: missed |
| the next page after 3 s | 513 | 2.6; 17 | 10; 100 |
| 64 KiB of an opened scan | 309 | 73; 125 | 90; 220 |
| a favourite, after a kill and a crawl | 30 | 2.2; 3.7 | p99 of 10 |
| a master of 64 MiB, without a cache | 26 | 1,104; 1,873 | p50 of 1,500 |
| `get` of a master, from its start | 4 | 2,590 | the same: missed |

Reading ahead takes 11% more bytes from volunteers if readers turn ten pages in a row, and 23% if they turn two. The gateway's disk takes 130 bytes for each file in a folder.

## Behind routers, and without open connections

    lab routers --records 24 --reads 200 --rate 3 warm cold idle    # as root; also --mixed

28 nodes on one machine are behind emulated home links. Four in five are also behind real NAT, and one in seven can be reached only through the relay ([the method](routers.md)).

| p99; the aim is 600 | home links | mixed homes |
|---|---|---|
| `warm`, at `22fb929` | 340, 304 | 339, 386 |
| `cold`: a map but no open connection, at `a5582cc` | 513, 449, 459 | 710, 903, 746 |

The rest is extrapolated from 28 and 140 nodes to 25,000.

**Relays at 2,000 reads a second** (34 Gbit/s). They carried 0.2% of the bytes, which would be 70 Mbit/s. In a large network more reads probe a
relayed home, with 16 KiB for a chunk at most, so plan for 0.5 Gbit/s. The keep-alives of eight gateways add 0.3 to 0.5 Gbit/s in, and as much out.
So plan for **1 Gbit/s each way over all relays**. An equal share for relayed homes would have been 4.8.

| keeping a connection open to every node | memory | packets a second | bytes a month, both ways | cores |
|---|---|---|---|---|
| a gateway | 4 GB | 50,000 | 22 TB (70 Mbit/s) | 4 |
| a home, for eight gateways | about 1 MB | 18 to 30 | 10 to 14 GB | not measured |

A gateway keeps a connection for five minutes after its last read, and in a network of up to 1,024 members it keeps one to each. So from about 15 uncached reads a second it is connected to 95% of
25,000 nodes anyway, and pays this. Only in quieter hours are reads as slow as `cold`.

## Writing through a gateway

These are single runs. The first two are of the development build on four shared cores, and the others of `lab reads --mixed --records 200` on 32.

| | command or row | measured | aim |
|---|---|---|---|
| `put --via` over 100 Mbit/s, through nginx | `KB=100000 testing/lab/put-via.sh via` | 11.1 MB/s | 10: met |
| bytes that it sends for each saved | the same | 1.05 | 1.15: met |
| one gateway to 600 mixed homes | `publish,way=via,rate=2` | 12 to 14 MB/s | 50: **missed** |
| readers beside a `put` of 2 TB a day | `publish,way=via,pace=23,rate=24,seconds=35` | p50 376 ms, against 146 when calm; **4% of reads fail** | p99 within 1.25 times calm: **missed** |

The last two overloaded the machine, so the lab calls them void. Among 100 homes, with the same load on each and cores to spare, no read failed, and the p99 was 386 ms against 242: [journal/put-via.md](put-via.md).

## Repair with 2 GB on each node

Each node has a virtual machine with one core, and a home link. [lab.md](lab.md#repair-at-full-size) has the commands. Each column is one run, in which the judge found no violation.

| from the first fault on | 250 nodes, of which 30 are lost within a minute (`65fb469`) | 100 nodes: 9 lost, 6 off for 100 s, 1 wiped, 9 joining (`7a026e5`) |
|---|---|---|
| s from the last fault until every chunk has five holders | 8 | 9 |
| reads: p50; p99 | 199; 453 | 247; 509 |
| reads and writes; those that failed | 6,319; 0 | 7,068; 0 |
| GB of new copies until there were five holders; until 265 s after the last fault | 4.7; 54.8 | 25.7; 43.2 |
| s until a dead node is removed: median and range | 10.3 (7.2–16.3) | 10.4 (7.4–14.5) |

**The 8 and 9 s are only the time to remove the last dead node,** as every new holder had been a spare. [The simulation](custody.md) gives the chances of that.
New spares were filled at about 1 MB/s a node, which was not over when the runs ended. Newcomers took 311 to over 548 s to become adults.

## An old network

    ulimit -n 20000; unshare --net --map-root-user lab aged --readers 50    # 8 minutes, and 8 GB of memory

One section lives for five years by the real rules, with 19 elders and 2% of its nodes leaving each hour: 214,580 entries. It then splits into 512 sections
of 25,145 members, which live for a month. The last checkpoint is a day old. The real `get`, `gateway` and `audit` come with the first day's ticket, whose nodes have all gone.
They meet stand-ins for the members, each with a real transport behind a home link. This is one run at `48d22ba`, on 32 cores that were busy with other work.

| | aim | measured |
|---|---|---|
| a five-year-old ticket, no saved map: the first 2 MiB, from the start of `get` | 2 s and 1 MB of proofs | median 1.4 s and 0.19 MB; the worst of 50, 1.7 s and 0.35 MB |
| a new gateway, until it has the whole map | 20 s and 100 MB | 10 s and 49 MB, of which 32 are proofs; 17 s of processor |
| a node's history on disk | 25 MB, and no more than after one month | 22.0 MB after a month, and the same after one, two and five years |
| its start, after a crash | 3 s | under 0.1 s |
| a daily `audit` of all histories, with 60,844 new entries | 500 MB of memory and 10 minutes | 409 MB and 3.2 minutes; it fetches 574 MB |

Only 11 elders of each section answer, and the holders of the records. A real audit makes four times the connections, and takes longer. The reader's own link has no limit.

## On loopback

    loopback() { taskset -c 0-11 target/release/lab loopback --seconds 5 "$@"; }
    TMPDIR=/dev/shm loopback reads frozen ingest writes --once --records 600 --ingest-seconds 6 --timeout 15
    loopback ingest --ingest-seconds 18

16 nodes, a gateway and the load share 12 cores (AMD EPYC). For another store, add `--gateway URL --node-pids … --gateway-pids …` and its routes or `--s3`.
Figures are medians of [three runs in turn](../docs/plots/loopback-rivals.csv). **`559c37c` used TCP between near machines, which has since been removed, so today's reads on loopback are slower.**

| | `559c37c`, 7 copies | Garage 2.5.0, 5 copies | Kubo 0.42.0, 5 copies |
|---|---|---|---|
| one reader, p99 | 6.5 | 116 | 76 |
| 32 readers, MB/s | 2,827 | 842 | 794 |
| two nodes frozen: reads that failed or took over 15 s, of 621 | 0 | 561 | 0 |
| writes, p99: calm | 20 | 152 | 49 |
| with two nodes killed | 20, 8,193, 9,014 | 162 | 16 of 222 failed |
| 16 writers for 6 s in memory, MB/s | 452 | 251 | 432 |
| for 18 s on a disk, MB/s; the last 3 s | 125; 46 | 99; 98 | 170; 167 |

Garage and Kubo sync their writes too. Kubo had no Cluster here, but a small proxy of ours that repairs nothing.
Writes are slower than both once the disk is the limit. A chunk with two dead holders waits about 8 s for their removal.

## Removal and idling

One run each of `df1a6c3`, on a 32-core machine that other work kept busy, with the data in memory (`TMPDIR=/dev/shm`).
Start-up times are in [the journal](v0.1.0.md), and so are [the results of removed commands](lab.md).

| | measured | aim |
|---|---|---|
| A killed adult is out of the history | 9.2 to 11.5 s, of five | 20 s |
| A killed elder is replaced | 7.4 to 8.3 s, of five | 15 s |
| An idle node in a section of 60 | at most 23.5 MiB; 0.13% of a core, or 0.29% for an elder | 25 MiB, 0.3% |
| The same with 21,500 chunks each ([`dc136b7`](guest.md#idle)) | 31 MiB, 0.22% and 1.9 KB/s; an elder 32 MiB, 0.33% and 2.4 KB/s: **missed** | 30 MiB, 0.2%, 2 KB/s |
| A node with 36,000 chunks | starts in 0.21 s; at most 36 MiB in a storm | 3 s, 64 MiB |
