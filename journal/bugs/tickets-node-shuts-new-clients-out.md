# A ticket's node shuts new clients out until the full hour

**Open** for addresses that have read their share, and otherwise fixed. Found among [5,000 homes](../where-the-time-goes.md#what-else-it-found).

Six addresses each started a client without a map every ten seconds. Their ticket named only the founder, whose allowance gave each hour what 300 GB a month do.
After twelve minutes, all new clients of all six addresses failed, until 13:00:00 exactly. Clients that had a map went on.

- Reads said "unavailable" after 35 s.
- Writes said "no node of the network answers: check the connection, or get a newer ticket" after 20 s.
- Two new gateways did not get ready in 90 s.
- The founder logged nothing.

## The cause

The founder's accounts were not recorded. We first inferred that a lookup's answers are rubbish, of which an address may move 20 MB. That was wrong in two ways.

- **Answers are rubbish only once the address's share is gone.** Each of the six also had a gateway, which reads a fast home's share within minutes.
- **Six addresses may move only about 3.5 MB each,** as each halves the others' limits. Twelve minutes of clients reach that at 40 to 50 KB each. That figure is calculated, and was not measured among many sections.

`new_clients_at_the_addresses_of_six_busy_gateways_are_not_shut_out` shows this with the real `Allowance`. With the same 40 KB, one such address lasts the hour, and so do 800 addresses with one client each.

The tests found two more causes:

- **A handshake was always rubbish,** however much share was left. It takes about 4.5 KB on loopback. The 59th client of one address was shut out by a node with 3 GB, with most of its share unused.
- **A new client mostly dialled a ticket's only node twice,** from two of its endpoints.

## What is fixed

| change | what it gains |
|---|---|
| A stranger's handshake draws on its share, by the rule for answers. | All 90 clients of that test get in. Nobody gains by it, as asking takes the same share. |
| The first question goes from the endpoint that makes the later ones. | One handshake and not two, with a ticket of one node. With both changes, a node that has next to no share to give took 15 to 20 real clients in five runs, and 10 in one run before. |
| A node closes with a code, and refuses dials where it ignored them, up to 128 in ten seconds. | A client that has not found the section names the cause and the full hour. |

A refusal is QUIC's own, so it is not signed, and a node that is stopping sends the same. So it only changes the words of an error, and nobody waits for the hour because of it.
A client still says that no node answers if the node is of 0.5.0, or if a flood takes all the refusals.

## What is left

Keep the map between commands, as is the default, and use a ticket that names many nodes. Neither of these is built:

1. Give answers an account apart from reads. That would mend it, but an address in a crowd could then take more of a node's hour than it can now.
2. Draw less. Without a checkpoint, a new client takes up to 96 steps from the genesis from each node of its ticket. That is probably most of what it draws.
