# The founder's retired key stops a client's writes

**S16. Open.** The founder's key alone can sign another first handover, which raises the fork alarm for the whole network in any client that is shown it.

Still open: in a network that has no checkpoint yet, whoever has the founding node's key can stop a client's writes to every section until the root clears the alarm. Expected to fail: `the_founders_key_alone_stops_no_writes_once_its_term_has_ended`.

**How it showed.** An outside review built it in the simulator. It is outside the assumptions only because the first term, with one elder, tolerates no liar.

**Cause.** A conflicting entry is no alarm only if its signers count as retired (`Map::is_retired`). That takes a checkpoint, 4,096 generations, or the root's word.

**A fix that we did not take.** The review counted every ended term with f = 0 as retired, and the test passed. But a party that the founder has misled *first* then only logs the true history, and goes on in the false one
with no alarm. That is worse than stopped writes, and four unit tests say so.

**What has not been tried.** Have the root's notice name the entry that ended each such term (`RootNotice::cleared`), which clears the alarm only on the true branch. That takes the root key once more after the founding, so it is a
new step for the staff. A checkpoint ends the exposure too.
