# A ticket's node shuts new clients out until the full hour

**Open** for addresses that have read their share and then draw over about 2 MB each. A new client now draws about 10 KB of that. Found among [5,000 homes](../where-the-time-goes.md#what-else-it-found).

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

## Drawing less

A new client drew two things from its ticket's node that it did not need from there.

| change | what it leaves out |
|---|---|
| Asked from the genesis for the first address of its own section, a node ends the page after the founding, once there are several sections. | Up to 96 steps, the section and its contacts. The client had compared only the founder's terms and re-foundings, and dropped the rest. Clients of 0.5.0 ask the same question. |
| If its ticket names one node, a client asks that for four members of its section, and begins its first lookups at those. | Sixteen answers and more, and the whole proof for any address in that node's own section. It costs a round trip and a handshake. |

These are the bytes that the ticket's node counted for strangers, for each client that looks up 16 addresses. The network had 40 real nodes in 5 or 6 sections of 4 elders, on loopback.

| | lookups begin at the ticket's node | at its members |
|---|---|---|
| whole page | 17,400 | 16,100 and 15,400 |
| short page | 17,200 | **9,400 and 9,100** |

Neither gains much alone there, as among so few sections some lookup fetches the node's proof anyway, and a proof of four elders is short.
Among hundreds of sections the page is the larger part: 96 steps of 19 elders are 230 KiB. That is calculated, and was not measured.
`a_new_client_draws_little_more_than_a_handshake_from_its_tickets_only_node` holds the figure under 14,000.

All of it draws on the address's share, and is rubbish once that is gone. With the real `Allowance`, thirty addresses with gateways each start a client every ten seconds for twenty minutes.
The table gives the first of the 120 turns in which one is shut out.

| chunks read from the node in a turn | 12 KB a client | 15 | 20 | 40 | 100 | 200 |
|---|---|---|---|---|---|---|
| 1, as at an average home | never | never | never | never | 91 | 52 |
| 4 | never | never | never | 102 | 60 | 39 |
| the whole hour at once | never | never | 102 | 51 | 20 | 10 |

## What is left

The allowance is unchanged, so the expected failure stands: its clients draw 40 KB each. With 9,400 bytes its hour passes.
No rule for the accounts passes it for free. Its eight gateways read 275 MB of an hour of 309, and its clients need 86 more. So these addresses would get more than they do now, or all readers about a quarter less.

- Thirty such addresses that go on for a whole hour are still shut out, by calculation after about half of it.
- A client that has a checkpoint, or whose ticket names several nodes, begins its lookups at the ticket's nodes as before. A liar among several would otherwise get more of a walk's paths.
- A node of 0.5.0 still sends the whole page, and so does any node while there is one section.

Keep the map between commands, as is the default, and use a ticket that names many nodes.
