# Healthy nodes are removed on starved machines, and members pass an owner's limit

**P17. Partly fixed.** Smaller broken promises that were known only from the journal.

Still open: a healthy node is removed if its machine is badly short of processor time. Expected to fail: `no_healthy_node_is_removed_from_a_machine_that_is_far_too_crowded`.

## Removal

The elders have mostly never talked to a suspect, so they do not know that it is slow, and their handshakes make it slower. Their verdict comes after 7 s. The node joins again afterwards, and no chunk is lost by it.
[churn-cost.md](../churn-cost.md#starved-nodes) has the measurements, and the fix that halved the removals. The test gives fifteen nodes a thousandth of a core each.

## Why no fix is possible

In that test, the node that is removed sends its first packet 2.5 s after its machine has filled up, and the packet gets out after 23 s. The removal comes after 14 s. Until then nobody has had a single packet from it.
So every other node has seen just what it would have seen had the machine lost its power, and must do the same in both cases. A dead adult must be removed (D6), after some finite time.
Whatever that time is, a machine that is a little fuller holds its packets back for longer, so D6 and D9 cannot both hold on every machine. A watcher's word that a member is only slow would not help here, as the watchers have heard nothing either.

Only the threshold can move. A longer wait leaves each dead elder in its seat for as long, and that is what [costs sections their quorum](../../docs/known-issues.md#limits). For plain adults it would delay the
stand-ins' becoming holders, and with that the writes that share two dead ones. Neither was changed. The checker now [fails a run](judges-excuse-too-much.md) in which a healthy node is removed.

Longer waits were then tried. The test's first removal came after 16 s with today's probes, after 23 s with twice as many, and after 76 s with four times as many. [The elder beside 32 leavers](leavers-overload-a-starved-elder.md) was removed each time too.

## Limits

Probes and votes of the node's own section never wait for the pacer, so that a full link gets no node removed ([turns.md](../turns.md)). Nothing bounded how many a member could send, and as their bytes are
taken from everyone else, it could also stop the node's readers and repair. A stranger could do the same with notes from behind, each of which the node answered with a note that did not wait.

**That is fixed.** Each member has a ration in each direction: 16 KB of answers and 2 MiB of its own messages, which grow back at a sixteenth of the limit. Probes and votes have one ration, other calls of agreement a second, and other tiny messages
a third. Beyond it the member takes turns as a stranger does. The note that says "you are behind" counts as an answer.

**Tests.** `a_members_probes_do_not_pass_an_upload_limit`, `a_members_votes_do_not_pass_a_download_limit` and `nor_do_the_notes_that_a_stranger_draws`, which all fail without the fix.

**Cost.** Under a limit, a member beyond its ration waits for its turn. No format has changed. The simulator has no pacer, so only real processes meet the rations.

**What it leaves.** The node's own probes and votes still pass its limit, as they must. Each member can pass it by a sixteenth for each ration, and no node can stop packets from arriving.

## The attack

**Strangers could use up a healthy member's ration.** A member passes their requests for confirmations on as its own, 1,024 for each source, and those shared the ration of its probes and votes. Some 200 emptied that for answers.
The member's probes of a node with a limit, and with more requests its votes, then waited among the strangers' flood. Confirmations now have a ration of their own
(`confirmations_do_not_use_up_the_ration_for_a_members_probes`, which fails without that). That a node was so removed, or a vote lost, was not shown: by reckoning it took several hundred sources.

By reading, an honest member that passes its ration, as with large drafts under a low limit, only waits for its turn, and its votes go before its drafts. A probe itself comes in on the second ration, and if that is used up, goes first as the shortest message.

## Others, without a test

- An allowance that is lowered below what has been used stops the node without handing over, as switching it off would ([allowance.md](../allowance.md#limits)).
- A gateway that is short of processor time refuses new reads beside slow downloads ([slow-readers.md](../slow-readers.md#limits)). The refusal is explicit.
- A lying proposer could seat up to f successors that had just died ([since fixed](liar-seats-a-dead-successor.md)).

## Again for 0.6.0

With [needless repeats left out](../repeats.md), the test's starved node is still removed. Nothing else was tried.
