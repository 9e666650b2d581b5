# Repair

Each node compares what it should have with what its neighbours have, by digests of ranges, and pulls what is missing. The chunks with the
fewest copies go first. Neighbours challenge each other's copies, so that one which lies about them is stood in for.

**The problem.** Thirty nodes with 2 GB each drop within a minute. Repair must not flood the links, lose a last copy, move
more than is missing, or get anyone evicted; and an idle node must cost next to nothing. Where copies go is in
[custody.md](custody.md), and for 0.2.0 in [placement.md](placement.md).

## The storm

`cargo run --profile sim --bin sim -- storm --spares S --seed N`, at `fc2f432`: 1,000 whole nodes on home links with 2,000
chunks of 1 MiB each, 30 killed over a minute, and 160 chunks read each second. Chunks are 1 KiB and weigh 1 MiB on the links.

| spares | seed | last kill to five holders | what the links allow | to full spares | copies missing | sent | reads, 99% and 99.9% |
|---|---|---|---|---|---|---|---|
| 2 | 0 | 0 s | 0 s | 480 s | 61,439 | 61,439 | 990, 1,312 ms |
| 2 | 1 | 0 s | 0 s | 515 s | 61,207 | 61,207 | 976, 1,289 ms |
| 2 | 2 | 0 s | 0 s | 579 s | 64,496 | 64,496 | 988, 1,292 ms |
| 0 | 0 | 463 s | 398 s | | 61,430 | 61,446 | 1,047, 1,363 ms |
| 0 | 1 | 591 s | 546 s | | 64,146 | 64,390 | 1,106, 1,531 ms |
| 0 | 2 | 481 s | 541 s | | 56,719 | 56,980 | 1,064, 1,405 ms |

No run lost a chunk, failed a read, or removed or demoted a healthy node. Repair's other messages were under 0.1% of its bytes.

"What the links allow" is the busiest link's time if the surviving copies are sent in the best way and nothing else is. It
leaves out detection and readers. It also leaves out that repair begins with the first kill, and that a new copy is a
source at once, so a run can beat it. With 2 spares, these seeds never killed three keepers of one chunk. A run at
`57bdeb5` did, and took 33 s where the links allowed 27. `--together 3` forces it.

## Finding what differs

A node keeps one flag for each neighbour on each chunk that it has or wants. That gives the count of copies, the sources,
and "full and lacks it". The alternative, a set of addresses for each neighbour, would be about five times the memory
(estimated, not built).

A neighbour sends 16 digests of what it has in the asker's share. The asker tries two guesses on each: *all that it
should have*, and *what it had before*. The first alone would list again at every visit whatever a full or waiting
neighbour lacks. The second alone would list everything after each restart. With both, a restarted node and its
neighbour agree on 30,000 chunks in **394 bytes** (`cargo test -p sectionstore-sim neighbours_that_agree -- --nocapture`).
The asker salts the digests, so a publisher cannot grind chunks that hide each other, as it could with a sum or an XOR.

A share travels as its rivals for each bit, not as a list of prefixes. Two nodes that share 29 bits, as some pair among
25,000 will, would make that list millions long.

## Waiting for those who come back

A spare's place is kept for 135 s. With no wait, two neighbours of 40 that were away for 115 s had 1,034 copies fetched;
with it, none (`s37`, with `RETURN_WAIT` set to zero). There is no timer for each chunk: a node computes its share a
second time with the absent counted in, and fetches as a spare only within that. A chunk that is written meanwhile does
not wait. Under churn so heavy that someone close has always just gone, old chunks live on their five holders alone.

Nodes that return together are promoted one by one, and the first would take itself for the holder of all that the others
have. So a node that starts with chunks also waits for the section's recent departures and other newcomers.

## What the tests found

- **Fewest copies first was not enough.** Each puller sorted its own work, but pullers share a source. In
  `s26_last_copies_go_first_and_few_chunks_are_in_flight`, 118 of the first 222 chunks that a survivor sent were not
  its last copies. Now a fetch says how many copies are left, and a source sends a less pressing one only if its link would
  be idle: 1 of 115. The test had passed by luck on another layout. **This needs `--upload-limit`**; without it a source
  does not know when it is busy, and pullers share it evenly.
- **Everyone visited the same neighbour at once.** All nodes went round in the order of addresses, and started together. A
  holder that trickled was first challenged after 170 s, by nine nodes in nine seconds. Now each has an order of its own.
- **A holder could serve proofs and not readers** (sweep seeds 3 and 87 had such a liar; we did not trace them to the end).
  A challenge was a request of its own, at the lowest priority. Now it is an ordinary read of a kilobyte, which also
  catches a trickler in 20 s where it used to pass.
- **Too many neighbours hid a liar** (seed 129). Five nodes that held a half alone counted the whole other half as
  neighbours, because each left itself out of the count, and so they seldom visited each other.
- **Challenges were spent on neighbours that claim nothing** (seed 1046). A corrupting holder went 180 s without one. Now
  such a turn goes to a random claimant, and the check of a written chunk ends in a challenge.
- **A jump of the clock rested a source for a day** (read from the code, after seed 278 left a newcomer stuck). The time that a transfer took is now capped.
- **Surveys of many steps seldom ended under 5% loss** (seed 10). Each lost list cost 90 s and the whole pass. A small share
  is now listed in one step, with a timeout that fits its length.
- **Polite leaves lost a chunk** (seed 119): all its keepers were let go in one entry. That is within promise 1, and still
  absurd. See [leaving.md](leaving.md).

## Testing the order

On real processes, the order is hard to see in a storm: the layout decides who has last copies and who is idle. We planted a random
and a reversed order in the pullers, and tried three checks.

| check | as built | random order | reversed |
|---|---|---|---|
| 30 of 80 die: two copies wait less than four, on average | failed 2 of 19 | failed 2 of 8 | failed 5 of 5 |
| The same runs: fifth copies made while all four sources had a chunk with two | 1 to 33 | 15 to 157 | 83 to 262 |
| **Five nodes lose copies evenly: fifth copies made before the last third one**, of 200; 50 may be | 0 (40 runs, 10 of them on two cores) | 175 to 192 (5 runs) | 200 (5 runs) |

The second overlaps: a puller that learns of a death, or of a chunk, seconds after another leaves its sources idle meanwhile.
Two plants get through the third, and through the simulator's test. If pullers ignore the count, they sort by the set of sources, in
which a subset comes first: nearly the same order. And if a source ignores the need, the pullers' order is enough in these two
layouts. So the source's rule has a unit test of its own.

None of that checked the order after thirty deaths, so the simulator now does, where it can see who sends what. 30 of 80 nodes die, as
crowded as promise 1 allows. We count the fifth copies sent by nodes that still have a chunk with two, for each 100 such chunks. In 12 seeds:

| as built | sources ignore the need | pullers ignore the count | random order |
|---|---|---|---|
| 3 to 12 | 13 to 31 | 19 to 37 | 50 to 95 |

The test takes four seeds together, and allows 14. They give 8, and 24 and 29 with the two plants that got through before.

We also suspected that a crowded group of dead is noticed last, as one run on a very busy machine removed the thirty over 9 s. In those 12 seeds
all went 14 to 17 s after their death, and the last of a row of dead at most 3 s after the first. A busy machine was not tried again.
The order holds only among the deaths that a node knows of.

By our reading, a puller whose *downlink* is the bottleneck shares it among all its sources, whatever they send. That was not measured.

## Holders that will not store

Other holders check one written chunk every 6 s at most, and complain to the elders if a holder twice gives no receipt.
Each elder then writes the chunk itself. Two refusers were demoted 29 s after the write that they blocked began. Two
that hung took 204 s at first, because every question had the timeout of a whole chunk; and were promoted again 1 s later,
by the elder who had taken the seat of one of them. A demotion is now visible in the state.

A full disk is the hard case. If it never demotes, a liar says "full" and blocks writes for good. If it always does, a
section that fills up demotes node after node, and each demotion fills the rest faster. So it counts only after a minute,
and only while two thirds of the adults have room. Neither extreme was built. For writes to come back when nodes are
added (`s31`), the last tenth of a disk takes no spare copies, and a newcomer whose share does not fit is promoted with
what does.

## Holders that withhold

Each node challenged one neighbour every 20 s, in an order of its own. That is often enough on average and bounds nothing: repair
took over 60 s in about one sweep seed of 1,000, and once over 180 s. Only the last of these was built.

| option | |
|---|---|
| Go round all neighbours in a minute. | Nearly four times the handshakes, which are most of what an idle node costs (estimated). |
| Challenge the next member on the ring. | The connection is open. But across a boundary of the tree the two share no chunk, nor any neighbour to tell. |
| **The four nearest that share a chunk with a node challenge it every minute.** | Chosen. Three other liars cannot shield it, and the nearest are mostly ring neighbours anyway. |

A challenge that a lost message cuts short is now repeated at the next visit. Test: `s32_every_holder_is_challenged_every_minute`.
An idle adult then took 0.14% of a core and sent 1.2 KB/s: one run at 80d1477, of `dev --nodes 60` with 600 small files, over
two minutes. The cost before was not measured in the same way.
The bound is for a holder that withholds everything. One that withholds a few chunks is like rot, and is found by chance.

## Not tuned, and not solved

- Two transfers for each source, a visit every 20 s and 4 MiB of scrubbing for each visit were chosen by estimate, and no
  other values were measured. One rotten chunk among 17 GB can take a day to find; once one is found the scrub speeds up.
- Probes wait longer when many neighbours are missed at once, so that a starved node does not dial its whole section. That
  is a precaution, and its effect was not measured.
- A holder that takes members' writes and refuses only strangers' is never demoted, but publishers [go round it](write-path.md). Nor is one that gives receipts and
  drops the bytes: its neighbours stand in for it, and the copies that it displaces are never deleted.
- A chunk whose only copy is on a node that is no member stays there until that node has joined again.
