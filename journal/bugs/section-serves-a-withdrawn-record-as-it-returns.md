# A section served a withdrawn record as it returned

**Found** by an independent test that recorded readers' requests under faults. All nodes of a section were off or frozen during a withdrawal. In the first moments after their return, 6 of 570 requests got the record.

**Cause.** A node served as soon as it had met one member at its own entry. Notices travel outside the history, and that member had missed the same one. Two members that return together did the same
in a section without a quorum, and so did a node whose machine had been suspended, as its clock shows no silence.

**Fix** (`node/missed_notices.rs`). After a start, a suspension or 20 s of silence, a node answers readers "starting" until it has the notices of a node that serves readers itself, and then their lists.
It asks the member that it heard last, and then two more adults and two nodes of other sections in each round. It uses only requests that 0.4.0 answers. A gateway now asks first whether a node
serves, and then for its notices: asked at once, the two answers could lie on either side of the node's catching up.

**What stays.** A section without a quorum must serve, so a node that finds no such witness in 8 s serves all the same. That is [W10](nodes-serve-what-is-taken-down.md). A lying witness can keep a notice back, and
a node of 0.4.0 that has just returned passes for a witness.

**A wrong guess.** The 8 s were first counted by the clock, and the rounds were spaced by the probes' lag. After a freeze that lag is as long as the freeze, so the time ran out after one round. Now rounds are counted.

**Tests.** `takedowns/returns.rs` in the simulator. Its first three failed before, and `two_nodes_that_return_to_a_dead_network_serve_readers_all_the_same` guards the other side.
`World::stock` restarts nodes only to put chunks on their disks, and spares them this wait as it does the roll call.

**Cost.** Two small calls at an ordinary restart. After a whole network's restart, readers wait up to 8 s longer, and each node dials up to 20 more. A node that restarts while the newest list is nowhere
waits 20 s for it. A gateway's question takes one more round trip.
