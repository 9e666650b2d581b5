# A ticket's node shuts new clients out until the full hour

**Open.** Found among [5,000 homes](../where-the-time-goes.md#what-else-it-found). No test in CI shows it.

Six addresses each started a client without a map every ten seconds. Their ticket named only the founder, whose allowance gave each hour what 300 GB a month do.
After twelve minutes, all new clients of all six addresses failed, until 13:00:00 exactly. Clients that had a map went on.

- Reads said "unavailable" after 35 s.
- Writes said "no node of the network answers: check the connection, or get a newer ticket" after 20 s.
- Two new gateways did not get ready in 90 s.
- The founder logged nothing.

## The cause

We infer it from the hour's end, as the founder's accounts were not recorded. A new client asks its ticket's nodes for the way, and those answers count as rubbish (`allowance/mod.rs`).
An address may move about 20 MB of that in an hour, and less as other addresses use theirs. Then it is shut out, and its handshakes get no answer.

That is as designed, but a client cannot tell it from a dead node. Every reader of a published ticket asks the same few nodes, and 200 busy addresses leave nothing for any other.

## What helps

Keep the map between commands, as is the default, and use a ticket that names many nodes.

## A proposed fix

1. A node that shuts an address out closes its first handshakes with a code for that. It allows three handshakes anyway. The client then names the cause, and the time at which it ends.
2. The node logs once an hour how many addresses it has shut out.
3. Measure what one new client draws from its ticket's nodes among 400 sections. It should turn to the members of the first section that it learns.
