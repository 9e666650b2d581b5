# Healthy nodes are removed on starved machines, and members pass an owner's limit

**P17. Open.** Smaller broken promises that were known only from the journal.

Still open: a healthy node is removed if its machine is badly short of processor time, and a member's probes and votes can pass an owner's limit on speed. Expected to fail: `no_healthy_node_is_removed_from_a_machine_that_is_far_too_crowded`, `a_members_probes_do_not_pass_an_upload_limit`.

## Removal

The elders have mostly never talked to a suspect, so they do not know that it is slow, and their handshakes make it slower. Their verdict comes after 7 s. The node joins again afterwards, and no chunk is lost by it.
[churn-cost.md](churn-cost.md#starved-nodes) has the measurements, and the fix that halved the removals. The test gives fifteen nodes a thousandth of a core each.

## Limits

Probes and votes of the node's own section never wait for the pacer, so that a full link gets no node removed ([turns.md](turns.md)). Nothing bounds how many a member may send. A ration for each member, well
above what an honest one needs, should close it. That has not been tried.

## Others, without a test

- An allowance that is lowered below what has been used stops the node without handing over, as switching it off would ([allowance.md](allowance.md#limits)).
- A gateway that is short of processor time refuses new reads beside slow downloads ([slow-readers.md](slow-readers.md#limits)). The refusal is explicit.
- A lying proposer can seat up to f successors that have just died ([ready.md](ready.md)).
