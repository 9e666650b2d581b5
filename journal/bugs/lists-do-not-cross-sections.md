# Lists did not get from one section to the next

**W29. Fixed.** In a network of over eight sections, some never got the lists of what is withdrawn, purged or revoked. They served those records, kept the copies, and took a revoked grant's writes.

**How it showed.** By reading, in an attack on [W10's fixes](nodes-serve-what-is-taken-down.md#the-fourth-attack). The outside check's new `scattered` then showed it with no fault at all:
of 14 sections, six still served withdrawn records after 22 s. No earlier run with takedowns had that many sections, and the simulator passes lists on at once.

**Cause.** The steward's command hands its lists to eight nodes, and a node that had a member to ask asked nobody else. So a section got the notice and never the list if it had none of the eight,
or was cut off at that moment. Until a fix for W10, any reader that had a list pushed it to the nodes that it dialled, which hid this where readers went.

**Fix** (`fetch_lists` in `net/tasks/gossip.rs`). A node also asks the nodes that it has dialled. Those are its routes to the other sections, and a stranger cannot become one by connecting.
Each such connection lasts only a few seconds, so one peer in a round would seldom have been that one. The node now compares with eight peers at once, and asks those that do not lack the piece too.

**Tests.** `a_list_is_fetched_from_a_node_of_another_section`, which fails without the fix, and on real processes `a_withdrawal_that_one_node_is_given_reaches_every_section`. `scattered` now passes at its seed.
Another developer undid the cause's fix, so that `sources` gave only members, and ran each test once. Both failed: the one on real processes waited its 360 s in vain for every section to adopt the list.

**Cost.** Up to eight small calls before each piece, where there was at most one, and half a second for each piece while one of those peers is silent. While a list is nowhere, that is eight calls in 30 s for good,
which can keep unused connections to members open. A piece that goes to another section counts there as a stranger's. No format has changed.

**Limits.** A list that comes long after its notice, as when a killed command is run again, meets nodes that ask only every 30 s, and could take that long for each hop. That has [since been fixed](late-lists.md).

## The attack

By reading only, and it was not broken. A stranger cannot become a source while a member is connected. A dialled liar that claims a piece costs its turn, as a lying member does, and the next round begins after it.

A list still moves only when the node that lacks it has dialled one that has it, and asks while that connection lasts. A section that has the notice from a node which dialled in must wait for a dial of its own.
Its nodes' pauses grow meanwhile, and a member that gets the list does not tell the others. So the limit above also applies where the first list is merely slow to come.

A second reading, which also ran nothing, found no way to keep a list from a node, and no hang. The last giver is asked again if none of the next eight peers has the piece, and the turn then goes back to it.
So a slow giver can set the pace, at 10 s a piece, but only while those eight lack the list, and they are fetching it too.
