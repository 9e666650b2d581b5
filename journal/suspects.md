# Naming the member that brings chunks under a revoked grant

Nodes note whom they got each doubtful chunk from, and `steward suspects` follows those trails back. It calls a member a source only on the word of four others.
This closes nothing of [W12](bugs/revoked-grant-writes.md), whose remedy was to revoke an invite that nothing named.

| option | why not |
|---|---|
| Count, for each member, the chunks that it has brought under revoked grants. | Honest repair brings all that a dismissed publisher has saved. And a thief hands a chunk to one holder, which gives it to ten: the holder gets the blame. |
| Count only chunks with fewer than four known copies. | That leaves out ordinary repair, but still blames the first holder. It is the filter that nodes use. |
| Have the sender sign each copy. | It would be proof, but changes every fetch, and an honest last holder signs the same. |
| **Follow each chunk from node to node.** | Chosen. |

A source can name one of those that it has given the chunk to, so that the trail goes round. The first rule counted every witness inside such a round. Then one liar who always used the same
first holder got honest witnesses against that holder. Now only two that name each other count, as one of them lies. A source that closes longer rounds stays UNPROVEN, but is in every round, and so has the highest count.

A node keeps its last 1,024 notes, in memory. One that has restarted, is silent or still runs protocol 4 ends a trail, and may be named by four honest members. So may the last holder after a real loss. Neither count goes on growing,
unless the thief keeps using that node. That is why the command advises and does not revoke.

## The exact rules and bounds

These hold in 0.4.0. [docs/takedowns.md](../docs/takedowns.md) has what users need of them.

Each node names the members that have brought its last 1,024 chunks under a revoked grant since its start, apart from those of which it knew four copies. The command follows each chunk back past those who
only passed it on, and prints the addresses at which the trails end, which `steward revoke` takes. Any node can name any other, so a row says UNPROVEN unless four members bear it out.
An honest member is named too if it had the last copies after a loss, or has forgotten where it got them. Revoke one whose count goes on growing.
