# The checker failed two runs for the wrong reasons

**J4. Fixed.** The checker took chunks on sleeping nodes for lost, and dated an elder's vote by another node's certificate.

For `nights` only the mechanism is proved, and its old record still fails.

Both showed at 9196d54, in the runs `full` (seed 27012) and `nights` (seed 27011). The simulator's part of J4 is apart from this.

## Chunks on nodes that were off

**How it showed.** Six chunks were "on no running node" at one census, and their reads failed. Within 52 s of their writes, two holders had lost their disks and the others had gone
off for the night. The next census had all six on five holders.

**The cause.** Promise 1 allows that after four failures in one repair window, but the judge did not count a node that is off as failed.

**The new rule** (`is_with_sleepers`). A chunk may be missing from a census, and its reads after it may fail, only if all of these hold:

- Four or more of its holders have failed in one repair window. A node that is off for all of the census, or the read, counts as failed.
- Not all of those failures are nights, since a night must cost no copy.
- **The first census after their return has the chunk.** Without such a census it is lost.

So it excuses no loss. The record of `full` now has no violation of Survival. Five doctored records must be caught: the chunk does not come back (the census, and the read), only three holders fail,
all failures are nights, and a read fails after the return. A sixth, which meets all conditions, must pass.

## A vote "while no sync returned"

**How it showed.** Entry 125 of `/01` was first accepted at 0 s, when just 13 elders were neither off nor stalled. The stall ended at 1.2 s, a stalled elder accepted the entry at 2.1 s, and
the observer fetched it at 3.2 s. That certificate has twelve of the 13, and that elder.

**The cause.** An entry's certificate is no part of its hash, so nodes can have different ones. The judge took all votes in the one that it was given to be older than the *first* acceptance.

**What was proved.** That case was rebuilt in the simulator, ten times: 19 elders, two dead, and four whose syncs take 4 s. No vote left any of the four before the others had decided.
Afterwards every elder was asked for the entry. One of the 40 stalled elders gave a certificate with its own precommit, and no other node gave one with a stalled elder's. So a
correct node makes just the record that the old rule condemned. **That this is what happened in `nights` cannot be proved,** as its record does not say who gave the certificate. It fits in every
detail, and judged again, that old record still fails.

**The new rule** (`Facts::certified`). The observer records who gave each entry, and the votes must be older than *that* node's acceptance. The observer also asks the first node to have accepted the entry,
and prefers its answer. For that node's certificate the rule is the old one, unless it has logged the acceptance a second time. If the giver has logged no acceptance, or has lost its disk since, the time of the fetch counts.

**A fix that was not taken.** The review proposed the time of the fetch for all entries. That would pass a vote from a stalled disk whenever the stall ends before the fetch, up to seconds later.
Two doctored records, of a stall and of a partition, are that very case, and must be caught. Two more, in which the giver accepts after the fault, must pass.

**On real processes,** the planted bug `unsynced-vote` is still caught, ten times in one run of 30 nodes. Without it, a run with 12 stalls and 9 partitions passed.

**What is left.** A node may accept a generation from a proof, and fetch the entry later with a younger certificate. If such a node gives it, the rule can still accuse wrongly. It cannot excuse wrongly for that.

**The test** of both is `a_run_under_faults_keeps_the_promises_and_no_doctored_record_does`. **The cost** is one more call by the observer for each entry, and a new event in the record.

## The attack

A reviewer judged both old records again. `full` has no violation of Survival, and `nights` still has its one of Durability. By reading, the rule for sleepers excuses no loss.

The rule for certificates was weaker than the old one. If a node that accepted late gave the certificate, an entry passed that had been accepted while half of the elders were stalled, or on a side without a quorum.
Now some quorum must also have been able to vote before the *first* acceptance (`an_entry_that_no_quorum_can_have_made…`). The old record of `nights` meets that.
One vote from a stalled disk can still pass, if there was a quorum without it, the first node did not give its certificate, and the giver accepted after the stall.
