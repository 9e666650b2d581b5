# The simulator

The protocol is a pure state machine, so one process can run thousands of nodes from a seed, and replay any failure. Checkers watch the
simulated wire and disks for a broken promise, while the seed picks faults and liars. It has no real sockets, congestion control or
signatures, so its times are a floor.

## The problem

The failures that matter need a split, a handover and a power cut within one second of each other, in one of 400 sections.
Real processes reach that rarely and never twice. So the protocol is a pure state machine, and `testing/sim` is a second
driver for it: one queue of events, one seed. What it has found is in [bugs.md](bugs.md).

    cargo run --profile sim --bin sim -- sweep --seeds 1000      # small networks, random faults
    cargo run --profile sim --bin sim -- sweep --seed 22 --trace  # one of them, as a story
    cat run1 run2 | cargo run --profile sim --bin sim -- sum     # several runs' output, added up
    cargo run --profile sim --bin sim -- scale --help             # large networks
    SIM_SEED=5 SIM_TRACE=messages cargo test -p sectionstore-sim s09_ -- --nocapture

## Choices

These are by reasoning unless they have a figure.

**The checkers watch the wire and the disks.** They keep their own history, built from the entries that nodes write down,
and their own count of receipts and votes. A client's proof of saving is verified too, but a write passes only if the
checker has itself seen four holders send receipts with the chunk on their disks. A generation ends at the moment at which
a quorum has *sent* precommits for the next, whether or not anybody has counted them. `tests/scenarios/checkers.rs`
breaks one assumption at a time and demands the alarm: f+1 equivocators fork, and a quorum of stale elders gets a write
acknowledged.

**A liar is a real node behind a filter.** It needs no second implementation, and stays up to date with the section for
free. The price is that it lies only about what its node says or hears. Two whole nodes with one key would equivocate in
more ways; the voter's own tests do that.

**Signatures are the digest and the public key, side by side.** They have the real size and fit one key and statement. A
certificate takes 0.4 ms with Ed25519 (trials before the code), and every member checks every entry. Real signatures are
tested in the protocol crate and on real processes.

**Links are fluid, and each is shared alone.** A transfer flows through its sender's uplink and its receiver's downlink at
once and ends when both have carried it. Packets would cost an event for each 1.4 KB, and true max-min sharing a pass over
the whole network for each change. No link ever carries more than its rate. But a downlink can run ahead of a slow sender,
and there is no congestion control, handshake or queueing delay, so simulated latencies are a floor.

**Loss drops whole messages**, which is what the protocol must tolerate and much harsher than the same loss of packets.

**The sweep's faults may stop a section, but never for good.** Passing faults (power cuts of a whole section or zone,
partitions, pauses) have no limit. Lasting ones (liars, lost keys, old disks) are at most f among a section's members, and
among all that it is about to merge with; if shrinking or merging would break that, liars turn honest. Liars go on lying
after the other faults stop. Without that rule most runs would end, rightly, in a lost quorum, and show nothing.

**Calm is a demand of our own.** After the faults, the promise is repair within 180 s. The sweep also demands that within
10 minutes every running node is an adult, nothing is due, and a new client can read everything and write. The first bugs in
the protocol were all found by that, or by a scenario's own assertion, and none by a safety checker.

**Near misses are counted.** A seed that needs 90 s of its 180 is commoner than one that fails, and can have the same
cause. The sweep counts the waits by the minute, and two weaknesses were found by reading such traces. Seeds from a billion
on use a harsher mix, with mostly four elders. One seed in four ends with a shirker in each section that can bear one,
which took demotions from 1.7 to 5.7 in 100 seeds, and ranking last from 3.1 to 5.8 (1,000 seeds before, 8,300 after).

## What it does not check

- Rot is shown to its node by a read when the faults stop. Nothing promises that scrubbing finds it in 180 s.
- For the promise on loss, any copy that fails counts, a spare's too, and so does a node that leaves politely.
- "No healthy node is removed" spares a node for 30 s after its own trouble, or a partition from most elders.
- The transport's own limits (`Refused(Busy)`, rate limits, connection counts) and the store's code are not in it.
- Clocks have offsets and jump forwards, but do not drift.

## Speed

The first profile was a wrong guess put right. We had taken care over the queue and the timers, and those were 3% of the
time. Most of it was the protocol encoding and hashing 13 seats again for every header, slot and signature, into a vector
that grew byte by byte. A `Term` now keeps its id, a header's hash covers that id, a quorum's statement is hashed once,
`encode` measures first, and 32-byte values compare inline. With that and mimalloc, `sim churn` with default sections went
from 35 µs an event (64 sections, before repair existed) to 13 µs (32 sections, with repair), both on a machine that was
several times oversubscribed. The profile is now flat. An entry costs each member about 0.2 ms, so large runs are
dominated by growth, and `churn` grows in waves to keep the entries few.

### 25,000 nodes

The aim is growth and 30 simulated minutes in 20 real ones. At 11 µs an event (3,200 nodes, one thread) and five events a second
for each node, that would have taken about 50. The profile was still flat, with no function over 7%, so we went for threads.

| option | |
|---|---|
| Shards of hosts, each with its own queue and disks, that run 25 ms ahead | Not built. The checkers look at disks at the moment of a send, and would have seen the future. |
| **Beats:** inputs wait for the next 5 ms, then only the machines run side by side | Built, in about 50 lines (`world/beat.rs`). The network, disks and checkers are untouched, and the trace does not depend on the threads. |

The price is that the world's own thread keeps about 30% of the work, mostly cache misses, so more than 8 threads will gain little. Times
also fall on multiples of 5 ms. The sweep and the scenarios have no beat. Three smaller changes went in unmeasured: the queue
sorts only the next 17 ms, messages are measured without overflow checks, and chunks are 1 KiB.
[Probing less often](failure-detection.md) helped too.

| `sim scale`, seed 0 | events | threads | load of the 32 cores | minutes | processor minutes | GiB |
|---|---|---|---|---|---|---|
| before `3fa1517` was pushed, with 16 KiB chunks and twice as many | 256 million | 6 | 30 to 180 | 35 | 53 | 8.6 |
| `f76034a` | 201 million | 8 | 20 to 130 | 26 | 51 | 9.2 |
| `442b46e`, seed 1 | 201 million | 8 | 17 to 80 | 22 | 50 | 9.5 |

**So every run has missed the aim.** We had no quiet machine. In its first three minutes, at a load of 20, the second run took 27 s
for a calm minute under reads, and at a load of 30 to 40 it took 34 to 41 s for a minute of churn. If a quiet machine misses too, the next step is to move
the transport's bookkeeping into the beat.

**Our wrong guess** was that the protocol would break somewhere on the way. The first full run passed, and no rule had to change
([results](../docs/scale.md)). We had feared splits starved by deaths. But one death a second among 25,000 touches one of a split's 26
elders-to-be only once in 16 minutes. At 9 to 25 times that rate (`sim scale --nodes 1000 --joins 4 --minutes 10 --reads 40`), 20 splits were decided, 10 of
them within 20 s of a member's going, and nothing was still due 9 s after the churn.

What we had not guessed is that fast growth makes a few old nodes everyone's leads, with 136 peers against a mean of 10. We left
that: it fades as routes are checked, and moving each new route at once would cost a joiner about a hundred more handshakes (by reasoning).

For a lost zone, "what the links allow" first came out at 4,348 s where repair took 2,360. It had let only the survivors send,
and a node that has got a copy passes it on.

`sim scale` has replaced `sim churn` and `sim maps`, which gave the older figures below and in [maps.md](maps.md). They last
exist at `1467821`.

## Results

All on a shared machine with a load average of 200 to 800, so only CPU times mean anything.

**Splits under churn**, at about 9e68807 (built just before that commit was rebased):

    sim churn --elders 7 --split-at 12 --merge-at 9 --seeds 20

Each seed grows to 400 sections or a few more (7,300 nodes on average). Then for 10 minutes one node goes and three join
each second, under 10 reads and writes a second. Half of those who go are killed, with no rule to spare elders. Sections
are small to make 20 seeds affordable; the default sizes had then been run only up to 64 sections.

| over 20 seeds | |
|---|---|
| forks, or any other broken promise | 0 |
| splits; handovers; merges | 1,522; 17,948; 2 |
| splits that overlapped a handover | 382 |
| splits within 20 s of a member's going from that section | 63 |
| writes saved; failed | 40,103; 0 |
| reads served; "not found" before the write was acknowledged; unavailable | 119,968; 32; 0 |
| events; CPU time | 662 million; 91 minutes |

A split *overlaps* a handover if both were due in the very generation that the split followed. Most of these come from a
newly promoted adult who both fills a half and outranks an elder, and not from a leave: one leave a second is only one in
400 s for each section. Scenario 3 and the sweep are the dense tests of that.

The same command at 661ccad, again with no fork or other broken promise: 1,476 splits and 18,467 handovers, and no failed
write or unavailable read. **The overlaps now end the other way.** Since a split waits for the elders' reports that chunks have
crossed ([not-found.md](not-found.md)), the handover nearly always wins: 383 handovers were decided while a split was due, and
only 3 splits while a handover was. We added the first of these counts on seeing the second fall.

**100,500 seeds of the sweep**, on df1a6c3, 675d213, 524835f and 3c7861d; the last two have the same protocol. That is 143
simulated days, with 210,990 splits, 61,688 merges, 2.0 million handovers, 357,916 entries that needed a second round, 493,972
removals, 16,165 bans, 5,079 demotions and 5,467 members ranked last. 2,752 entries ended up on no running node. Twelve seeds
failed, and two more in batches that were cut short. None forked or gave a wrong byte.

| cause | seeds | |
|---|---|---|
| a handover waited for one who is never ready | 1000143, 2002561, 3003301, 3006345 | fixed |
| the sweep's test for calm | 1200833, 1500087, 2007505, 2012574, 1001215531 | fixed |
| promise 5: a side left without handing a chunk over | 1310232, 1472609 | fixed since |
| promise 5: a lying holder was found too late | 1001111439 | fixed since |
| a stalled merge: the sides had lost each other | 1001373830 | fixed |
| a calm network took no write: two refusers, and no room to demote | 5000383 | fixed |

**During the second review**, with `sim sweep --seed S --seeds N`:

| commit | S | N | failed | entries on no running node |
|---|---|---|---|---|
| 559c37c | 1009200000 | 1,500 | 0 | 2 |
| 559c37c | 9200000 | 500 | 0 | 0 |
| a136e77 | 1009300000 | 3,000 | 0 | 11 |
| a136e77 | 9300000 | 500 | 0 | 2 |
| 5822145 | 1009500000 | 2,000 | 0 | 2 |
| 5822145 | 5000 | 900 | 0 | 0 |

From 95a39b2 on, a parting elder waits for successors that are fetching. The last two lost entries were not traced. The sweep found none of
that review's wrong answers, nor could it: it excuses "not found" once every copy has been away, and its liars tell no doubts.

**On version 0.2.0.** No failure lost data or gave a wrong answer; [bugs.md](bugs.md) has each. `sim exodus` also passed 500 seeds from 8800000 at 0e7aeed.

| commit | S | N | failed | entries on no running node |
|---|---|---|---|---|
| 0e7aeed | 8800000 | 2,000 | 0 | 1 |
| 0e7aeed | 1008800000 | 1,000 | 1008800354: the sweep passed f | 1 |
| 5885bff | 9900000 | 1,500 | 0 | 3 |
| 5885bff | 1009900000 | 1,500 | 1009900876: a leaver waited, fixed | 0 |
| 5adfa01 | 1009900000, again | 1,500 | 0 | 0 |
| 5adfa01 | 11100000 | 1,500 | 11101035: a leaver waited, fixed | 0 |
| e1aa2b0 | 0 | 300 | 0 | 0 |

**An earlier sweep**, at about 07e264e: `sim sweep --seeds 400` broke no promise in 13 simulated hours, with 809 splits, 231
merges, 7,780 handovers, 62 bans and 1,145 entries that needed a second round. Only 7 demotions and 9 members ranked last
were reached, so those paths rest on their scenarios. (`fault: OldDisk` also counts the times when it only took backups.)
On earlier commits about 2,000 different seeds were run, and the last of those runs still failed three times in roughly
a thousand. More seeds will find more.

### Before 0.3.0

At d038f33, on 24 machines with 8 cores each, in 11 minutes. A seed of the sweep took 1.4 s of a core, or 1.9 s with the harsh mix. Each core ran batches of ten from a first seed of its
own, so the seeds are not consecutive: all lie less than 480,000 above the first.

| | first seed | seeds | failed | waited over 2 minutes for repair | over 4 for calm |
|---|---|---|---|---|---|
| `sim sweep`, with its forgers' run | 700000000 | 31,260 | 11 | 129 | 3 |
| the same with the harsh mix | 1700000000 | 41,770 | 31 | 159 | 20 |
| `sim names` | both | 5,970 | 4 | 2 | 33 |
| `sim takedowns` | both | 5,890 | 1 | 5 | 6 |
| `sim forgery` | both | 2,840 | 0 | 7 | 0 |

That is one in 1,900. [bugs.md](bugs.md#in-the-sweep-before-030) has the causes. The commonest were slow or stuck leavers (24 seeds), and a liar that passed its challenges by chance (13).
No seed failed for want of a stable contact, or because an elder was alone in a height. We read the messages of 24 of the 47, and put the rest to a cause by their last state.

**After the fixes** there was time for far fewer seeds, and none failed. That many could not have shown one failure in 5,000, so the near misses say more. They count both runs of a seed.

| commit | first seeds | `sweep` | `names` | sweep seeds that waited over 1 minute for repair | over 2 | over 2 for calm |
|---|---|---|---|---|---|---|
| d038f33, as above | | 73,030 | 5,970 | 5.1% | 0.39% | 4.2% |
| aa7ed80 | 701040000, 1701000000 | 600 | 270 | 3.7% | 1 seed | 3.3% |
| 850ed2c, where a leaver also keeps the proofs that it has got | 702040000, 1702000000 | 2,110 | 880 | 1.0% | none | 0.8% |
| feaf36e | 703040000, 1703000000 | 800 | 340 | 0.9% | none | 0.8% |

Seeds have 32 bits.

### On 0.3.0, under the stricter judge

**9,653 new seeds, of which six failed.** None lost a chunk, forked or gave a wrong answer. The aim was 20,000 of the sweep, and **only 4,075 were run**, as the cores were shared with builds. Each other mode had over 1,000,
but spread over the commits below. The last row but one is the final code, which differs from afa53a55 only in how a map takes a re-founding. `sim forgery` ran only as a part of the sweep.

| commit | `sweep` | with the harsh mix | `names` | `takedowns` | `exodus` | `cramped` | `defaults` |
|---|---|---|---|---|---|---|---|
| 8f69daeb | 425 | 400 | 80 | 80 | 140 | 200 | 85 |
| 153dc390 | 325 | 350 | 70 | 140 |  |  | 60 |
| 8ef9ebfb |  |  |  |  | 70 | 205 |  |
| afa53a55 | 575 | 575 | 575 | 550 | 540 | 210 | 470 |
| 2eb75a7b | 725 | 700 | 400 | 430 | 403 | 430 | 440 |
| all | 2,050 | 2,025 | 1,125 | 1,200 | 1,153 | 1,045 | 1,055 |
| first seed | 927000000 | 1927000000 | 927100000 | 927200000 | 927300000 | 927400000 | 927500000 |

Half of the seeds of `names` and `takedowns` had the harsh mix, and begin 1000000000 higher. Each commit went on where the last had stopped. Batches that were cut short leave a few gaps, and all seeds lie less than 2,100 above their first.

| seed | commit | what happened | cause |
|---|---|---|---|
| `takedowns` 1927200036 | 8f69daeb | A leaver waited for ever. | [H24](bugs/leaver-with-a-rotten-withdrawn-copy.md), fixed since. |
| `cramped` 927400244 | 8ef9ebfb | So did eight, after a split. | [H25](bugs/leavers-wait-for-a-siblings-room.md), open. |
| `names` 927100114 | afa53a55 | So did one, with a torn copy of a record that nobody had saved. | The cost of [L9](bugs/leaver-skips-unreadable-copies.md#a-torn-copy-of-what-was-never-saved). |
| `exodus` 927300771, 927300841 and 927300868 | 2eb75a7b | No chunk could be read. | [H12](bugs/stalls-and-stranded-nodes.md#stranded-nodes), open: every node that the reader knew had gone, and these runs give it no stable contact. |

Three more seeds at 8f69daeb passed the limit of 300 s of real time while they got next to no processor: `defaults` 927500064, and `cramped` 927400158 and 927400173. Each passed when it was run alone.

**Calm takes longer than it did.** For every 100 seeds of the sweep, 4.0 runs waited over two minutes for it, against 0.8 at feaf36e. That is not traced, and the judge has changed too. None waited over four.
Only 0.3 waited over a minute for repair, against 0.9, and none over two. One entry ended up on no running node.

After the last fixes, at 2b60f8bb, **1,200 more new seeds all passed:** 900 of the sweep (200 from 928000000, and 700 from 928001000), and 100 each of `names` (from 928100000), `takedowns` (928200000) and `exodus` (928300000).
`cramped`, `defaults` and the harsh mix were not run again.

## Seen up to 0.4.0, and not mended

- **Some scenarios' thresholds depend on the addresses.** With `SIM_SEED`, those that count stripes or fetches fail on some seeds, with no promise broken.
  `a_few_lost_messages_do_not_keep_a_full_node_from_making_room` looks at one moment in each of 40 seeds, and a node is still fetching in 1% of moments. So an unrelated change can fail it.
