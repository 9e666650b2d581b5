# Thousands of real processes

To run thousands of real processes, each machine works out the same plan from one seed, and does its part by the clock. No machine directs
the others, and their records are gathered and judged whole afterwards. The price is that a phase cannot wait for the one before it to
succeed.

The latest results are in [scale.md](../docs/scale.md), the earlier ones [below](#the-earlier-runs), and those on home links in [measurements.md](measurements.md). This is how the runs came to be as they are, and what they made us change.

## A plan instead of a conductor

A run has no remote shell or command server, so nothing can tell a machine what to do next. Every machine works out
the whole run from the same command line and seed, and does its own part by the clock. The price is that a phase cannot wait for
the last to succeed: if growth is slower than planned, it runs on into what follows. The one feedback is local: a host holds
joins back while too many of its own nodes are still joining.

It went into the checker and not into `lab`, which keeps no record that could be judged. It reuses the checker's processes, log
reader, load and history fetcher.

**Filling without a full mesh.** 200 chunks on each of 25,000 nodes are 714,000 writes. If each of 30 machines wrote random
chunks, each would shake hands with every node. So each host writes only chunks of its own slice of the address space, and finds
them by trying the last two bytes, which costs one block of the hash for each try. Three such chunks in a row are a file whose link
anyone can work out, so readers need no list from the writers.

**The record is not made smaller by checking less.** On paper a full-size run has 3 million acceptances, 50,000 entries and 5
million files in each census. Short hashes and digests of runs of acceptances might have brought that to about 200 MB, but the judge
would have lost the times that promise 4 needs. So the records stay whole, and are gathered on one machine of the fleet. Only the
proofs of the bulk writes are sampled. The judge needed indexes instead: it had searched every disk for every chunk.

## What a node's packets were

The first rehearsal, on five machines with 12 cores, grew to only about 450 nodes in 200 s, at some 5 core-seconds for each join.
On one machine a join had cost 1. Those machines spent about 300 µs on each UDP packet, 27% of it in their tunnels, so packets
were what to count. A node had sent 3.1 MB for 0.7 MB of messages. We listed the packets of single connections on loopback, and
profiled.

| found | change | before | after |
|---|---|---|---|
| The TLS library agreed on P-384 | Offer only X25519 | 6,008 samples for 40 joins, 22% in P-384 | 3,873 |
| Each side searched for the packet size in four steps | Try 1,452 bytes at once | 33 packets and 19 KB for a connection with one call | 22 and 11 KB |
| Every call ended in a reset of its stream, which had arrived long since | No reset once it is answered | 5 packets for a probe | 3 |
| Disk threads took turns, so a trickle kept all of a burst's alive | They end after 1 s, not 10 | 4.6 threads under churn | 2.9, for 5% more CPU |

An idle network of 130 went from 8.7 to 6.9 packets a second for each node, and from 2.5 to 1.6 KB/s (one run each).

**Wrong guesses.**

- We put X25519 *first* in the list, saw it compile, and pushed it (`2740d7f`). Four networks side by side then showed no gain at
  all. The server ranks the groups by itself, so the change had only added a retry to each handshake.
- `malloc` and TLB shootdowns were 32% of an idle node's profile, which looked like the `malloc_trim` that runs every 10 s. Trimming
  once a minute gave 0.271% of a core against 0.267%, and was dropped.
- On a starved machine a section reached 179 adults before it split, which looked like joins outrunning the "ready" statements.
  Joins already wait for those for a second. With enough processor time, splits were on time.
- The first run of 5,400 used one client both to fill the network and to look up sections before each kill. On a full machine that
  client collapsed, and the kills stopped with it. They now have a client each, and the second run gave the nodes a lower priority than
  the harness. That hides the collapse and does not cure it: see [starved.md](starved.md#a-clients-dials).
- That client's profile showed it listing all its connections for each new one, which only a node needs to do. That is gone (`e86e090`).
  Its gain was not measured apart.
- The small fleet's test failed once in CI. When the first victim was an elder, the second kill was left out to save the quorum. Such a
  kill is now put off, and the test is unchanged.

**What is left.** iroh sends a keep-alive on every connection every 5 s, and ignores longer settings for a path. A join makes about
57 dials in all, of which 17 are neighbours comparing their chunks and 13 are the request to each elder. An entry takes about 370
votes and proposals among 13 elders. So joins that come together are much cheaper than a trickle, as they share entries.

## How many fit

We guessed from the rehearsal that 25,600 nodes would just fit on 200 cores, and they did not: the hosts were full at 16,000. We could have let that run go
on, starved. We ended it for 12,300 in smaller sections, since 400 sections under churn say more than a larger number that cannot be loaded. Then a
machine vanished half a minute before the end, with its record. Records should be copied off their machines after each census, and not only at the end.

## A verdict that survives a lost machine

That loss gave 132,341 violations, all of two kinds: holders on the lost host, and addresses whose history only it had fetched. It also
showed a hole: a missing *gateway's* record would not have been noticed at all.

The obvious way was to add the lost nodes to the faults, as kills. Reading the checks showed that this would loosen them: the last fault
starts the three minutes anew, and kills excuse lost chunks. It would also be untrue, as that host had been alive at both censuses, and only
its record was gone. So a lost host is no fault. Its disks are *unseen*, which the verdict counts, and only for 180 s after its last sign of
life. Receipts in the others' records give that sign even when its own record is gone. And the judge never concludes by itself that a machine was
lost, or a harness that crashed would pass: the user must say so.

In a rehearsal with ten hosts and 200 nodes, we killed one host with all its nodes under churn. The judge placed its death within 2 s, and found no violation.

## The second try: fewer nodes on more cores

We chose the size by the sections and not by the nodes: 9,900 is about the least that makes 420 sections if each half needs 16 adults. Fewer elders would have
allowed 7,500, but we kept the default 13. That gave 41 nodes for each core, against 61. The cut's read p99 fell from 5.9 s to 0.9 s. The build had [changed
too](starved.md), so we cannot say how much of that is the slack. Each record was copied to two other machines as it grew. Together they were 463 MB, and 132 compressed.

**Our wrong guesses** were both about time, which is the price of a plan that cannot wait.

- We gave the fill 140 s, from the processor time that it had taken before. It took up to 214 s, on hosts that were 78% busy, because a few writes took
  very long and each host has only 64 under way. Two hosts signed far more than their share of the slow ones. It ran through the minute that was to be the calm.
- We left the last fetch of the history 10 s, as it had taken under one in rehearsals. 28 hosts needed at most 3 s, and two were not done when the others stopped
  their nodes. No machine was lost this time, but fetching each slice twice is what saved the history. The new check refused those two records, as it should.

## Two versions on one fleet

The figures are in [measurements.md](measurements.md#on-home-links). Earlier comparisons showed nothing, as two networks of one build differed by as much as two builds.
So the versions now share the machines, the clock, the records and the faults, and `found-like` draws invites until each node's address has the leading bits of its twin's.
The median then improved in all 15 pairs, and p99 in 14. What still differs is the gateway's machine: one build took 13 processor seconds for a GiB on one, and 21 on another.
Next time the versions should swap those halfway.

**What we would do otherwise.**

- To save machine time, mixed homes followed the storm on the same networks. So their "calm" had repair in it, and the switch of links spoilt the storm's last audit.
- We kept the gateways' logs and not the nodes', so the one bad run on mixed homes could not be traced.
- Starting 250 machines took longer than the storm's whole plan. That is why it ran once.

**A wrong guess.** In a rehearsal every read from Kubo had wrong bytes. We had joined the lists of records with `jq`, which rounds their 64-bit seeds.

**Fairness to Kubo.** IPFS Cluster places pins by free space, which we expected to put a burst of uploads on the same few peers. So we named five at random for each record.

## The third try: 25,000

The results are in [full-size.md](full-size.md#on-real-processes). It took 410 core-hours: 30 for three rehearsals, about 75 until the plan began, and 305 for the plan.

**What the lab needed** (`fbc4c2c`).

- Records had been three full chunks, which tied a fleet to chunks of 16 KiB. With the default size, a record is now one page.
- Hosts get nodes by their measured speed: the geometric mean of signature checks and loopback UDP round trips on all cores. We started 105 machines, gave the fastest 8 the
  gateways, and dropped the slowest 12. The rest were within 17% of each other. Time stolen by other tenants mattered more, and it comes and goes.
- A host leaves its nodes running at its end, and fetches the history only after its last writes. So no record depends on another machine's clock.
- Churn goes on through the cut and the old maps.
- Each record was copied to two small machines as it grew, so the large ones could be given up as soon as the plan ended.

| rehearsal | nodes, and hosts' cores | hosts' CPU: calm, in the cut, after it | found |
|---|---|---|---|
| `d038f33` | 3,000 on 80 | 30%, 73%, 95% | No violation. A join cost 2.3 core-seconds, which set the pace of growth. |
| with `bf78afd` | 1,400 on 40 | 28%, 61%, 91% | No violation. At 13 joins a second the hosts were 88% busy, and growth ran late. |
| `d0bf1d9` | 600 on 40 | no cut | No violation. |

**The two sections without a quorum.** The cut began 855.4 s into the run, and ended at 912.4.

| section | seats in each zone, the cut one last | the six are removed | a seventh elder is killed | its next entry |
|---|---|---|---|---|
| `/00011001` | 5, 1, 3, 4, 6 | 865.5 s | 866.1 s | 918 s |
| `/011100100` | 4, 3, 5, 1, 6 | 865.0 s | 872.0 s | by 920 s |

A removed elder keeps its seat until the handover. The second section spent its seven seconds on removing adults that were cut off too, probably because its next successors were
among them. Spreading the seats evenly over the zones, four at most, would have left both with two to spare. We did not try that, as it gives liars in a small zone more seats.

**Our wrong guesses.**

- The first rehearsal reported two healthy nodes removed. Both had been cut off, removed, and then killed by the churn, and the lab had listed only the survivors as cut off.
- We expected the machines to start in two minutes. They took over four, all of it paid for, so the run had 85 hosts and not 95.
- We tried 400 nodes on a machine where they got about 2.5 cores. With 120 joining at once, the one section, of 99, decided nothing for two minutes, and then our kills cost it its quorum.
  The nodes used a steady 2% of a core each. We put that down to [starvation](starved.md), and did not trace it. It is why the plan grows slowly at first.
## The earlier runs

These were the results until 25,000 processes had run. They had smaller sections and smaller chunks than the defaults.

### 5,400 on one machine

    lab found --binary B --kit KIT --founder 127.0.0.1:10000 --invites 7000 \
        --parameters '--chunk-kib 16 --elders 4 --split-at 8 --merge-at 7'
    P=grow=20:10,grow=200:10,grow=1000:30,grow=5400:150,calm:20,fill=40:50,idle:40,idle:30,calm:60,churn=600:600
    lab fleet --binary B --kit KIT --out out --data data --keep-quorums --gateways 2 --joining 128 \
        --phases $P,storm=30:60,loss=270:30,calm:70,census:20,cold:30,stale:20,finish:40
    checker judge --figures figures.json out/*/record

5,400 real processes in 444 to 463 sections, on 32 cores, with their disks in memory and the nodes at `nice` 10
([how it works](../testing/lab/README.md#a-fleet); [figures](../docs/plots/one-machine.jsonl)). The churn lasts 10 minutes, and not 30. Every node that goes is
killed, but never while its section has a dead elder. Other work used the machine too. The build was `cc8356c` with `e86e090`.

**The lab found no violation** in 15,000 entries, 224,000 acceptances, 40,000 writes and 180,000 reads. All 36,427 chunks were
on their five holders at the census, which ended 81 s after the last of 1,030 deaths.

![Adults, read times and processor use among 5,400 processes](../docs/plots/one-machine.svg)

| phase | splits, merges, handovers | of those, within 1 s of another | read p99, ms | p99.9, ms | requests for each chunk |
|---|---|---|---|---|---|
| growth: 5,400 in 200 s, 130 killed | 443, 0, 1,529 | 1,971 | | | |
| calm | 0, 0, 0 | | 13 | 41 | 1.06 |
| a death and a join each second | 33, 14, 382 | 290 | **131** | **1,204** | 1.07 |
| 30 deaths in a minute | 0, 1, 11 | 3 | 15 | 38 | 1.06 |
| 270 deaths at once (5%) | 0, 8, 112 | 120 | **191** | **827** | 1.10 |
| gateways start with a 20-minute-old map | | | **1,782** | **2,221** | |

No read of a saved record failed, no healthy node was removed, and no section lost its quorum. A dead node was removed after 10 s,
and after 22 s at most. The aim of 1.25 times calm is missed in three phases. The churn's figure comes from two steps of ten seconds, just
after the machine's load had risen to 87%. In the other 58 steps, p99 was 8 to 59 ms, and 14 in the median. The 5% loss filled the
machine. Requests leave out lookups, which are nearly all for the gateways' page.

An idle adult took 5.9 MiB of PSS, 0.23% of a core and 2.2 threads, and an elder 6.1 MiB and 0.29% (aims: 10 MiB, 0.3% and 5).

A first attempt is void: the machine was full, and the client that both filled the network and chose the victims stopped getting
through. See [starved.md](starved.md#a-clients-dials).

### 9,900 on 34 machines

    lab found --binary B --kit KIT --founder IP0:10000 --invites 11000 --parameters '--chunk-kib 16 --split-at 16 --merge-at 13'
    P=grow=100:20,idle:20,idle:10,grow=1000:30,idle:30,idle:10,grow=5000:80,idle:30,idle:10,grow=9900:90,idle:30,idle:10
    P=$P,survey:10,fill=200:140,calm:20,calm:40,churn=600:600,storm=30:60,calm:10,idle:20,cold:50,rush=4:10,rush=2:10,rush=1:10
    P=$P,census:10,cut:60,calm:130,stale:30,census:10,finish:40
    lab fleet --binary B --kit KIT --out out --data data --ip IP --share N --start START \
        --hosts 30 --gateways 4 --joining 24 --rate 5 --phases $P

One run at `7973042`: **9,900 processes in 420 to 442 sections**, with 13 elders each and no rule to spare them. There were 34 virtual machines with 8 cores:
30 hosts in five sites, 20 to 80 ms apart, and 4 gateways. Their traffic goes through tunnels that use the same cores, and their speeds differ by a
factor of two or more. Nodes held 200 chunks of 16 KiB on average, from 60 to 501, and a record is three chunks. One site, a fifth of the nodes, was cut off for 54 s.

**No promise was broken** in 32,000 entries, 836,000 acceptances, 299,000 writes and 812,000 reads ([verdict](../docs/plots/many-machines.txt); [figures](../docs/plots/many-machines.jsonl)).
Every chunk was on its five holders 114 s after the storm, and 162 s after the cut. Both censuses have all 9,870 disks.

**The verdict still has two complaints: two records have no end.** Those hosts were still fetching history when the plan's time was up and the other hosts stopped
their nodes. Their neighbours had fetched the same history, and no accepted entry is missing. With `--lost 12,13` there is no violation. Give `finish` more than 40 s.

![Adults, read times and processor use among 9,900 processes](../docs/plots/many-machines.svg)

| phase | splits, merges, handovers | of those, within 1 s of another | read p99, ms | p99.9, ms | a gateway's messages for each chunk | hosts' CPU |
|---|---|---|---|---|---|---|
| growth, with 244 killed | 419, 0, 4,885 | 5,300 | | | | up to 68% |
| calm: 2,008 reads, after the storm | 0, 0, 2 | 0 | 92 | 125 | 1.4 | 38% |
| a death and a join each second | 22, 0, 640 | 592 | **124** | **172** | 1.3 | 40% |
| 30 deaths in a minute | 0, 0, 21 | 5 | 101 | **166** | 1.3 | 38% |
| a site is cut off | 0, 35, 569 | 604 | **904** | **1,886** | 1.6 | up to 85% |
| the 130 s after it is back | 29, 5, 863 | 894 | **239** | **532** | 1.4 | up to 90% |
| gateways start with a 20-minute-old map | | | **257** | **554** | 1.3 | 37% |

- Bold misses the aim of 1.25 times calm. The minute that was meant as calm is not used, as the fill ran on through it and 14 s into the churn: its p99 was 182 ms and more.
  Messages include lookups and the questions behind `/metrics`. At full load there are 1.07.
- **None of the timed reads failed.** They leave out 885 reads of records that the fill had yet to save. Of all reads, which include chunks that were never saved, 267 were
  "unavailable" and 213 were cut short. 23 tries at a write failed. Writes wait for a quorum: their p99 was 2 s under churn, 43 s in the cut, and 23 s in the fill, which we did not trace.
- **Until the cut no healthy node was removed. In it and after it, 74 were,** nearly all on the slowest machine, which was 69% busy before. All came back.
- **Two sections had no quorum for as long as the cut lasted**, as five or more of their elders were in that site. None lost it otherwise. There were 407 sections at the cut's end.
- A killed node was removed after 8.5 s in the median, and 22 s at most. 21 splits were decided while a member was dead.
- **Growth** took 220 s, without the pauses. At its end 54 nodes joined each second, which is the pace of 25,000 in under 8 minutes (aim: 10).
- Chunks were small and links unlimited. For a zone lost at real sizes, see [the simulator](full-size.md#in-the-simulator).

| gateways without a cache, 256 reads under way at each | 1 | 2 | 4 |
|---|---|---|---|
| records of 48 KiB a second (aim: 2,000) | 2,339 | 4,389 | 9,820 |

Those are small records, and the round trips set the pace. 2,000 of 2 MiB would be nine times as many bytes as the most that we read.

| a gateway, whose metrics are read every 10 s | among 9,900 nodes | aim, among 25,000 |
|---|---|---|
| memory, at full speed | 1.3 GiB | 4 GiB |
| processor time in the 20 s after its readers stop | 0.57 cores | 1 |
| from a cold start to full speed | 20 s; p99 is 3.4 s in the first ten | 60 s |

| an idle adult, and an elder | 100 nodes | 1,000 | 5,000 | 9,900 | 18,196 (`b99ccbe`) |
|---|---|---|---|---|---|
| % of a core | 0.58, 0.76 | 0.59, 0.82 | 0.37, 0.49 | 0.32, 0.45 | 0.28, 0.41 |
| MiB of PSS | 13, 14 | 9.2, 11 | 7.1, 8.2 | 6.6, 7.6 | 6.8, 9.1 |
| connections | 29, 31 | 24, 31 | 16, 19 | 14, 17 | 11, 14 |
| KB sent a second | **3.6**, 4.0 | **4.7**, 5.1 | **3.5**, 4.1 | **3.5**, 4.2 | 2.9, 3.3 |

Nothing grows with the network, but an idle adult misses the aim of 3 KB/s. The first four columns are from 20 to 40 s after growth, with four gateways and their
clients connected. The last is from about a minute after, with none, and was read from `/proc` and the nodes' status by hand. Crowded machines share more pages and wake-ups.

### Why not 25,000, then

**Processor time is the limit.** This run took 141 core-hours. With its tunnel, a node takes 1% of a core under churn, and over 2% when a site is cut off.
So 25,000 with the same slack need about 640 cores, and 330 core-hours. Two earlier runs on 200 cores show what happens with less:

- With the default sections (`b99ccbe`), the hosts were full at about 16,000, and we stopped at **18,196 adults in 257 sections**. That run has no census and no
  history. Its 2.4 million acceptances show no fork, and its reads no wrong byte.
- With 12,300 nodes (`cc8356c` with `e86e090`), the cut filled the hosts for two minutes: read p99 was 5.9 s, and 150 healthy nodes were removed. A machine was then lost with its
  record, which left 132,341 violations, all about its disks and its slice of the history. See [above](#a-verdict-that-survives-a-lost-machine).

## Seen up to 0.4.0, and not mended

- **Cutting off a fifth of the nodes can starve crowded machines,** and healthy nodes are then removed: 74 of 9,900, with 2.4% of a core each on average, and nearly all on the slowest machine ([fleets](fleets.md#9900-on-34-machines)).
  Among 25,000 with 2.7% each, none was ([the run](full-size.md)).
  Nodes are cheaper since, but of 75 that had under half of the time that they wanted, 18 to 39 were still removed ([churn-cost](churn-cost.md#starved-nodes)).
  In a model it takes under 1.7% of a core. A section that restarts at once on under 1% is slow to calm down ([starved](starved.md), [the bug](bugs/starved-machines-and-owners-limits.md)).
- **Among 25,000 processes, 1% of the reads and writes of new and sleeping clients took 4 s,** against 1 s for busy ones ([the run](full-size.md)). [The mend](bursts-of-lookups.md) has run only in the simulator.
  Some waits among 9,900 are not traced, and did not come back: 23 s for 1% of the fill's writes, and 22 to 42 s for three of 30 clients to fetch the history after a cut.
- **Reads under faults miss their aims.** At `f7e2546`, on three fleets of 60 machines, p99 was 338 to 429 ms in a storm, against 320, and 326 to 828 on mixed homes, against 460.
  The worst run was not traced. A gateway takes 14 to 16 processor seconds for a GiB from mixed homes, against 10 ([performance](../docs/performance.md)).
- **After fast growth, a few old nodes are in everyone's routing table** for some minutes: over 130 peers at 25,000 nodes, against a mean of 10 ([the run](full-size.md)).
