# When nodes share too little processor time

On a machine that is short of processor time, slow answers looked like deaths, and the calls that followed made it worse. So a node now
tells only two elders of a suspect, and slows its probes and lookups when answers come late. In a model a network then calms down on 1.7% of
a core for each node, where it needed 3%, but a node whose machine is full is still removed.

**The problem.** A thousand real nodes that restarted at once on about 1.2% of a core each did not calm down, and every section
became a full mesh ([bugs.md](bugs.md), "On real processes"). A handshake costs as much as a hundred messages. Slow handshakes
look like silence, and silence makes nodes dial others.

`scenarios/starved.rs` is a model of that: a section of 90 restarts, a handshake takes 10 ms of a core and a message 0.1 ms, and
all wait in one queue. It leaves out handshakes that time out and are wasted, so it is kinder than a real machine.
`cargo test -p sectionstore-sim starved -- --nocapture` runs two of the cells. The others are the same function with other
arguments. Each cell has the seconds until calm and the peers of a node, for two seeds. The last two columns were recorded in e388514.

| share of a core | at 7d0b679 | with bounded doubts | and slow to suspect after a restart |
|---|---|---|---|
| 2% | 12, 11 s; 43, 40 | 12, 11 s; 43, 40 | 4, 3 s; 15, 15 |
| 1.2% | 36, 37 s; 59, 61 | 35, 36 s; 59, 61 | 6, 6 s; 15, 15 |
| 0.8% | 64, 71 s; 61, 68 | 60, 63 s; 59, 63 | 58, 24 s; 59, 34 |
| 0.5% | 187, 200 s; 76, 82 | 123, 139 s; 59, 67 | 114, 127 s; 59, 66 |

**Bounded doubts** (`custody/repair/doubts.rs`). A node used to look at every adult that anyone doubted, 16 in 20 s, and passed each on.
Now it keeps doubts for free, and looks only at those whom it would stand in for. Six looks in 20 s may be in vain. Each time that
a neighbour who was given up on answers after all, the node gets more patient, looks at fewer and reviews less often. At 0.5% a
node talked about chunks with 65 others before, and with 18 now.

**Our wrong guess** was that doubts made the mesh. They made only its last part. Counting which message opened each connection
showed that at 1.2% custody opened 8 of 60. Reports of suspects to all 13 elders opened 19, and the lookups of nodes that took
themselves for stranded opened 22, as a lookup asks one more node every half second. Both begin after two seconds of silence. So a
member now starts as if it were short of time, and is slow to suspect for its first 20 s. The price is that a restarted node takes
about seven seconds longer to notice a neighbour that is really dead, or that it is stale.

**A first version looked at too few.** It asked whether the doubted adult was a neighbour, and not whether the node would be a
keeper without it. Scenarios 32 and 33 failed with no spares.

**Not solved.** Once the first answers take over nine seconds, suspicion and lookups spread as before.

## A fifth of the nodes is cut off

**The problem.** Among 12,300 processes such a cut filled the hosts for two minutes, and 150 healthy nodes were removed
([fleets.md](fleets.md#why-not-25000-then)). An adult's dials went from 0.1 to 1.7 a second.

We gave each zone of the simulator one machine, where a handshake takes each end 7 ms and a message 0.3 ms, and counted which
message opened each connection. The queue never drops anything and timers are never late, so this is harsher than a real machine.

- **With enough time, routes were the largest cost:** 0.75 of about 1.2 handshakes a second for each node, in the first 15 s. A node
  checks its leads sooner as members leave, and a fifth leaving made all of them due at once. That is about 12 in the model, and 27 at 400 sections.
- **With too little, it never calmed down.** Late answers made suspects, each reported to 13 elders. Then nodes took themselves for stranded,
  and their lookups dialled one more node every half second. Those lookups were over half of the load.

The table has the longest wait for a machine, in seconds, between one and two minutes after the cut has healed. It is one seed, with 400 nodes and
sections of about 30. Each row includes those above it. An idle node needs 0.3% of a core.

| share of a core for each node | 1.4% | 1.7% | 2% | 2.8% |
|---|---|---|---|---|
| before | 160 | | 84 | 24 |
| a live lead is checked at most every 5 s (`c303fbc`) | 164 | | 85 | |
| an adult tells two elders, and none while it is deaf; a node that has been running looks its section up only once a removal is overdue | 106 | | | |
| and then rests four times as long as that took | 93 | | a healthy node is removed | calm |
| lookups and routes wait for as long as probes take | 32 | 10 | calm | |
| and so do the probes (`ecc8bdf`) | 27 | calm | calm | |

`crowded_machines_calm_down_after_a_fifth_of_the_nodes_has_been_cut_off` is the same with 200 nodes, at 2.5%. Before, it failed
there and passed at 3%. Now it passes at 1.7% and fails at 1.4%.

**Our wrong guesses.** That the routes were all of it: pacing them took the first 15 s from 2.7% of a core to 1.7%, and did nothing for
the collapse. And that a late timer, as in Lifeguard, shows starvation: the observer is often well, and it is the answers that are late.
So a node now keeps its *lag*, the quicker of the last two members' answers. One liar cannot raise that. Several who answered late on purpose
[did](bugs.md#found-in-a-third-review), so now only the answers of those on the node's own rings count (0657eb5).

**The price is a second.** The two elders probe before they tell the others. With `sim scale --nodes 2000 --minutes 5 --reads 100`, one seed,
before and after `ecc8bdf`:

| | before | after |
|---|---|---|
| seconds from an adult's death to its removal: median, most | 11.1, 15.7 | 11.8, 17.5 |
| the same for an elder | 7.6, 10.4 | 7.7, 9.0 |
| read p99 and p99.9 under churn, ms (calm: 80, 80) | 80, 180 | 80, 180 |
| the same in the 90 s after 5% are killed | 80, 185 | **170**, **270** |

A read has two speeds there: at once, or 100 ms later if its first holder is dead. Close to 1% meet a dead one, so p99 jumps between the two:
with seeds 1 to 3 it was 170, 80 and 165 before, and 165, 80 and 165 after. Their median removal was 0.5 to 1.1 s later.
We tried to win the second back by telling the two elders after one missed probe. At 1.7% of a core a healthy node was then removed, so that was dropped.
And a running node whose neighbours have all gone for good looks for its section after about a minute, and not 5 s. One that restarts looks at once.

**Not solved.** Below the threshold the load now settles at about what the machines can do, and does not fall. It is then probes, and rounds
of voting that time out. A node that is silent for seven probes because its own machine is full is still removed.

## A client's dials

A client with 5,400 connections and too little time once failed for minutes, with a profile full of handshakes. Its dials had no bound. Now each of
its endpoints has 128 turns, as a node has 4, and a late dial gives up its turn after half a second and four usual handshakes. So one that hears nothing
begins 256 a second, and a calm one queues only beyond 128 new holders at once. A dial that has queued is dropped if nobody waits for it any more.
A hard limit on dials under way was rejected on paper: after the loss of a zone, dead peers would hold all the turns for 4 s each.
The bound has a test. **The collapse itself was not reproduced**, so that this cures it is reasoning.

[Three gateways among 25,000 homes](25000-homes.md#a-gateway-stops-for-minutes) have since stopped for minutes, which may be the same.
