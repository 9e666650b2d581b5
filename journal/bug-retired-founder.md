# The founder's retired key stops a client's writes

**S16. Partly fixed.** The founder's key alone can sign another first handover, which raises the fork alarm for the whole network in any client that is shown it.

Still open: until the staff have run `steward clear-alarm` once after the founding, or there is a checkpoint, whoever has the founding node's key can stop a client's writes to every section. That key can also lead a new client that no honest node answers in time, or a new node that hears of no checkpoint, into another network, where writes are lost. Expected to fail: `the_founders_key_alone_stops_no_writes_once_its_term_has_ended`, `the_founders_key_loses_no_write_of_a_new_publisher_that_no_honest_node_answers`, `the_founders_key_misleads_no_new_node_that_also_reaches_an_honest_one`.

**How it showed.** An outside review built it in the simulator. It is outside the assumptions only because the first term, with one elder, tolerates no liar.

**Cause.** A conflicting entry is no alarm only if its signers count as retired (`Map::is_retired`). That takes a checkpoint, 4,096 generations, or the root's word.

**A fix that we did not take.** The review counted every ended term with f = 0 as retired, and the test passed. But a party that the founder has misled *first* then only logs the true history, and goes on in the false one
with no alarm. That is worse than stopped writes, and four unit tests say so.

**Fix.** The root's notice names the entry that ended each such term (`RootNotice::cleared`), before any alarm. That silences the founder only in maps on the true branch. `steward clear-alarm` used to need an alarm,
so the attack always came first. It now names those entries whether or not there is one, and the staff's guide has it as a step of the founding.

**Tests.** `the_founders_key_alone_stops_no_writes_once_the_root_has_retired_it`, `the_root_can_retire_every_term_of_the_founder_before_there_is_an_alarm`, and on real processes
`the_root_retires_the_founders_key_before_it_has_raised_any_alarm`.

**Cost.** The root key is needed once more after the founding. The saved map has one more field.

## Why no fix is possible

This is about the time before the root or the checkpoint service has spoken. Let the founder's key sign two first handovers, A and B, each to invited nodes that go on from there. In one run the archive's volunteers are
under A, and in the other under B. In both, a client is shown A and then B, and gets the same messages, as nothing but the founder's key says which came of the genesis. It must go on writing in the first run to be rid
of this bug, and must stop in the second, or it saves to a false network with no alarm. It cannot do both. So some other key must say which branch is true, and only the root's and the service's are trusted with history.

## A new party that hears of no checkpoint

It started from the genesis, and followed the first proof that it was shown. If that was the founder's other past, its writes were acknowledged there and lost, with no alarm. [SECURITY.md](../SECURITY.md) has always put this outside the
assumptions. It came to light as a failing test once [a false checkpoint needed two keys](bug-stolen-keys-and-many-sources.md#a-second-signature): with a ticket of three nodes of each network, it was a matter of whom the publisher asked first.

The cure is a checkpoint, so the staff's guide now has both signers start with the network. That still missed a party that no stable contact answers, if the first of its ticket's nodes to answer kept the checkpoint back, or showed an early one.

**Fix,** for a party that one honest node answers. For one that reaches only the false network there is none, by the argument above.

- **It waits for all of its ticket's nodes,** for up to a second after the first, and takes the newest checkpoint (`net/tasks/gossip.rs`). It used to stop at the first checkpoint, or after three nodes without one.
- **If there is none, a client asks each of those that answered for its proof from the genesis,** or else two that a stable contact names. It follows them side by side, through the terms that tolerate no liar (`Map::begin_with`). A conflict raises the alarm, and the write is refused.
  If the root has named the true entry, that goes first, and the write is saved. To compare whole proofs would stop only a careless thief: the founder can make its past 4,096 generations long, and the true one would then only be logged.

**Tests.** `the_founders_key_loses_no_write_of_a_new_publisher_before_the_first_checkpoint` was the expected failure, and is otherwise unchanged. `a_new_party_gets_the_newest_checkpoint_from_the_last_of_its_tickets_nodes` fails without the first part.
`a_new_map_that_is_shown_both_of_the_founders_pasts…` has the long past, and a fork in the founder's second term. `once_the_root_has_retired_the_founder…` has one true node in a ticket of nine.

**Cost.** A dead node in the ticket costs a party without a map one second, unless a stable contact answers. Without a checkpoint, a new client takes one or two more round trips, and up to 230 KiB from each node. One that then keeps silent costs it two seconds.
Until there is a checkpoint or the root has spoken, the founder's key stops the writes of every new client whose ticket names a node of the thief's, however old the network is. Before, it lost some of them.

**Limits,** by reading. An honest node that is over a second slower than the thief's is not heard, nor a proof that takes over two. A stable contact's word that there is no checkpoint is taken at once. A new *node* waits for the checkpoint, but compares no proofs, which a test now shows.
Only the first 96 steps are compared, and a founder that has sat alone for longer can fork after those.

## The attack

The simulator's test and the map's both fail if the founder's terms are not named. The first fix and the argument above were only read beyond that, and nothing was found.

Another developer attacked the comparison of pasts.

- **A fork that the root had ended by a re-founding raised the alarm again,** by running. Anyone can show the founder's two old entries, with no key. The re-founding was left out of the comparison, and a write is refused before it looks anything up.
  So one liar or two stale nodes in a ticket stopped each new publisher until its first read. A re-founding of all addresses is now followed first (`a_fork_of_the_founder_that_a_re_founding_has_ended_alarms_no_new_map`, which fails without that).
- **Without a real fork, no alarm and no lock-out was found.** `no_stale_or_spoilt_proof_alarms_a_new_map_or_keeps_it_out` pairs proofs from each stage of a history with splits, a merge and re-foundings, also reversed or spoilt.
- **A new node is misled,** on real processes, although its invite names a true node too (`the_founders_key_misleads_no_new_node_that_also_reaches_an_honest_one`). No fix was tried: a node would have to make the same comparison before it asks to join.
- **The wait,** by reading: a liar can add three seconds, once for each client without a map. If all of the ticket's nodes are dead, a checkpoint in the ticket no longer spares the five seconds. A caller that gives up sooner makes the next begin again.
  Only a gateway's look for a name (2 s) and the lab's observer (3 s) do so, and both go on without it. The tests with a mixed ticket need a true node to answer within a second of the thief's.

**Following a re-founding first** was attacked by reading alone, and nothing was found. A forged order moves nothing and costs one signature check. Two true ones give the same map in either order.
If the new elders tolerate no liar, their terms are still compared. An order for a part of the addresses ends no alarm for the whole, as in any other map.
