# A node with a small allowance was never admitted

**H13. Fixed.** A node counted the answers to its own questions against those who gave them, and so shut out the nodes that it wanted to join.

## How it showed

A node with the least allowance, 100 MB, said "nobody answers" and was not admitted. It was worst early in a month, when the hour's budget is smallest. `.ci/run`
failed on a clean checkout in `an_allowance_is_never_passed…`, which starts just such a node. That run kept no log, so the link is an inference.

## The cause

Until a node has its section's state, everybody is a stranger to it. The transport charged all of a connection's bytes to the stranger's address, whoever had dialled. With 100 MB a
source may move about 27 kB in an hour, and one handshake and one lookup take more. The connection was then closed, and so was every new one for the hour.

There was a sibling. A node that hands chunks over to another section, or fetches from one, is among strangers too. Once it was low, as every node is that steps aside, it
closed those connections after a 12,000th of its allowance, although repair is never to be held back.

## The fix

- The first 4 MB of each hour on connections that the node has dialled are its own business. They count against the month, and against no source (`Allowance::excuse_dialled`).
- So is all on a connection on which it has made a request of custody. Those go only to the adults of a verified section.

We rejected the simpler rule that nothing counts against a peer that the node has dialled. A tip is not signed, so any stranger can have a node ask it the way twice a second, name its own
nodes, and answer at length. One address could then have used up any allowance in days.

## Tests

| test | without the fix |
|---|---|
| `joiner_shuts_out_its_section` (real processes). Its node has used the readers' part, so the date does not matter. | waited 360 s for its admission |
| `a_low_allowance_does_not_shut_out_those_whom_the_node_asks_the_way` | fails |
| `a_low_allowance_does_not_hold_back_a_hand_over_to_another_section` | closed after one chunk |
| `but_being_dialled_does_not_let_a_stranger_use_the_allowance_up` | passes; it holds the limit |

The script that first showed the bug passes too.

## The cost

Strangers can make a node spend 4 MB more in an hour, which is less than it costs when idle. One that has done so leaves the node as it was before the fix for that hour. An adult of
another section that is handed a chunk can draw on the allowance as a neighbour can, while that connection lasts. It still gets no more chunks than a reader.

## The attack

The bug came back in a network with large lists. A joiner fetches the table of zones and the lists of takedowns from strangers, and 8 MB of those used up the 4 MB, after which it closed its connections as before.
Each notice or piece that is new to the node now adds 160 kB to that hour's 4 MB (`Allowance::excuse_news`). Only the network's own keys can make those. The test is `nor_those_from_whom_it_fetches_the_stewards_lists`,
between two transports. The simulator's meter does not have this rule.
