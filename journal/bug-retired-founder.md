# The founder's retired key stops a client's writes

**S16. Partly fixed.** The founder's key alone can sign another first handover, which raises the fork alarm for the whole network in any client that is shown it.

Still open: until the staff have run `steward clear-alarm` once after the founding, or there is a checkpoint, whoever has the founding node's key can stop a client's writes to every section. That key can also lead a new party that hears of no checkpoint into another network, where its writes are lost. Expected to fail: `the_founders_key_alone_stops_no_writes_once_its_term_has_ended`, `the_founders_key_loses_no_write_of_a_new_publisher_before_the_first_checkpoint`.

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

It starts from the genesis, and follows the first proof that it is shown. If that is the founder's other past, its writes are acknowledged there and lost, with no alarm. [SECURITY.md](../SECURITY.md) has always put this outside the
assumptions. It came to light as a failing test once [a false checkpoint needed two keys](bug-stolen-keys-and-many-sources.md#a-second-signature): with a ticket of three nodes of each network, it is a matter of whom the publisher asks first.

The cure is a checkpoint, so the staff's guide now has both signers start with the network. By reading, that still misses a party that no stable contact answers, if the first three of its ticket's nodes to answer are the thief's and keep the checkpoint back.

**No fix was built.** For a party that reaches only the false network there is none, by the argument above. Two narrowings are left for one that also reaches honest nodes:

- *Ask all of the ticket's nodes for a proof before the first write, and raise the alarm if two conflict.* The founder can make its past 4,096 generations long, and a conflict that old is only logged. To alarm on that too would let a retired founder stop the writes of
  an old network that has no service, which scenario 46 forbids. So it would stop only a careless thief.
- *Wait for all of the ticket's nodes, and not three, before believing that there is no checkpoint.* That would end the case that was found by reading. In a network without checkpoints, it costs every new party a second if one of those nodes is dead.

## The attack

The simulator's test and the map's both fail if the founder's terms are not named. The fix and the argument above were only read beyond that, and nothing was found.
