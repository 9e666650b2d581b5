# When nodes share too little processor time

**The problem.** A thousand real nodes that restarted at once on about 1.2% of a core each did not calm down, and every section
became a full mesh ([bugs.md](bugs.md), "On real processes"). A handshake costs as much as a hundred messages. Slow handshakes
look like silence, and silence makes nodes dial others.

`scenarios/starved.rs` is a model of that: a section of 90 restarts, a handshake takes 10 ms of a core and a message 0.1 ms, and
all wait in one queue. It leaves out handshakes that time out and are wasted, so it is kinder than a real machine.
`cargo test -p sectionstore-sim starved -- --nocapture` runs two of the cells. The others are the same function with other
arguments. Each cell has the seconds until calm and the peers of a node, for two seeds.

| share of a core | at 7d0b679 | with bounded doubts | and slow to suspect after a restart |
|---|---|---|---|
| 2% | 12, 11 s; 43, 40 | 12, 11 s; 43, 40 | 4, 3 s; 15, 15 |
| 1.2% | 36, 37 s; 59, 61 | 35, 36 s; 59, 61 | 6, 6 s; 15, 15 |
| 0.8% | 64, 71 s; 61, 68 | 60, 63 s; 59, 63 | 58, 24 s; 59, 34 |
| 0.5% | 187, 200 s; 76, 82 | 123, 139 s; 59, 67 | 114, 127 s; 59, 66 |

**Bounded doubts** (`custody/hearsay.rs`). A node used to look at every adult that anyone doubted, 16 in 20 s, and passed each on.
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
