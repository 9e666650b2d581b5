# A lying proposer could seat successors that had just died

**Found** by reading, when [a quorum's "ready"](../ready.md) was made enough. In the simulator, one elder then had a dead node seated, by handing the others a handover a second after it was due.

**Cause.** Honest elders wait for each new successor before they propose, but voted for any valid proposal.

**Fix.** An elder ignores a new proposal or draft that seats an adult without its "ready", as if that were lost. It takes it if it has that "ready" itself, if the adult has answered its probes for 4 s, or after 20 s.
An honest proposer waits for 8 s of answers, so it is seldom ignored. The 20 s keep a successor that answers only some elders from having a veto. What makes an entry valid has not changed.

**Rejected.** Ignoring only proposals that seat a *suspected* adult: the liar is quicker than two missed probes.

**Test.** `nor_can_a_lying_elder_have_that_successor_seated`, which fails without the rule.

**Cost.** A successor that answers the proposer and not the others delays a handover by up to 20 s. A node that dies after its "ready" is seated as before, and so is a dead one whose removal takes over 20 s.
