# The founder's retired key stops a client's writes

**S16. Partly fixed.** The founder's key alone can sign another first handover, which raises the fork alarm for the whole network in any client that is shown it.

Still open: until the staff have run `steward clear-alarm` once after the founding, or there is a checkpoint, whoever has the founding node's key can stop a client's writes to every section. Expected to fail: `the_founders_key_alone_stops_no_writes_once_its_term_has_ended`.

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

## The attack

The simulator's test and the map's both fail if the founder's terms are not named. The fix and the argument above were only read beyond that, and nothing was found.
