# The simulator

## The problem

The failures that matter need a split, a handover and a power cut within one second of each other, in one of 400 sections.
Real processes reach that rarely and never twice. So the protocol is a pure state machine, and `crates/sim` is a second
driver for it: one thread, one queue of events, one seed. What it has found is in [bugs.md](bugs.md).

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
10 minutes every running node is an adult, nothing is due, and a new client can read everything and write. Every bug in
the protocol so far was found by that, or by a scenario's own assertion; none by a safety checker.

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

The aim of 25,000 nodes for 30 simulated minutes in 20 minutes is not met yet, or even tried. The run below cost 8 µs an
event and about 0.2 MB a node. At that rate, and five events a second for each node, it would take over half an hour
before any growth, so the next step is probably to run sections on several threads.

## Results

All on a shared machine with a load average of 200 to 800, so only CPU times mean anything.

**Splits under churn**, at about 9e68807 (built just before that commit was rebased):

    sim churn --elders 7 --split-at 12 --merge-at 9 --seeds 20

Each seed grows to 400 sections or a few more (7,300 nodes on average). Then for 10 minutes one node goes and three join
each second, under 10 reads and writes a second. Half of those who go are killed, with no rule to spare elders. Sections
are small to make 20 seeds affordable; the default sizes have been run only up to 64 sections.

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
| promise 5: a side left without handing a chunk over | 1310232, 1472609 | **open** |
| promise 5: a lying holder was found too late | 1001111439 | **open** |
| a stalled merge: the sides had lost each other | 1001373830 | fixed |
| a calm network took no write: two refusers, and no room to demote | 5000383 | fixed |

The open seeds are not yet in `seeds_that_once_failed`; each belongs there with its fix.

**An earlier sweep**, at about 07e264e: `sim sweep --seeds 400` broke no promise in 13 simulated hours, with 809 splits, 231
merges, 7,780 handovers, 62 bans and 1,145 entries that needed a second round. Only 7 demotions and 9 members ranked last
were reached, so those paths rest on their scenarios. (`fault: OldDisk` also counts the times when it only took backups.)
On earlier commits about 2,000 different seeds were run, and the last of those runs still failed three times in roughly
a thousand. More seeds will find more.
