# Thousands of real processes

To run thousands of real processes, each machine works out the same plan from one seed, and does its part by the clock. No machine directs
the others, and their records are gathered and judged whole afterwards. The price is that a phase cannot wait for the one before it to
succeed.

The results are in [scale.md](../docs/scale.md), and those on home links in [performance.md](../docs/performance.md). This is how the runs came to be as they are, and what they made us change.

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

The figures are in [performance.md](../docs/performance.md#on-home-links). Earlier comparisons showed nothing, as two networks of one build differed by as much as two builds.
So the versions now share the machines, the clock, the records and the faults, and `found-like` draws invites until each node's address has the leading bits of its twin's.
The median then improved in all 15 pairs, and p99 in 14. What still differs is the gateway's machine: one build took 13 processor seconds for a GiB on one, and 21 on another.
Next time the versions should swap those halfway.

**What we would do otherwise.**

- To save machine time, mixed homes followed the storm on the same networks. So their "calm" had repair in it, and the switch of links spoilt the storm's last audit.
- We kept the gateways' logs and not the nodes', so the one bad run on mixed homes could not be traced.
- Starting 250 machines took longer than the storm's whole plan. That is why it ran once.

**A wrong guess.** In a rehearsal every read from Kubo had wrong bytes. We had joined the lists of records with `jq`, which rounds their 64-bit seeds.

**Fairness to Kubo.** IPFS Cluster places pins by free space, which we expected to put a burst of uploads on the same few peers. So we named five at random for each record.
