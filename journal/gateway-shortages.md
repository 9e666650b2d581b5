# A client does less while it lags

A client measures its own *lag*: how long replies wait, if its timers are late too. From 250 ms on, it asks no further nodes for what is only late in its own queues, and a gateway lets fewer reads be under way.
That helps a starved gateway somewhat, but it still closes for want of the takedowns during a deep shortage.

## The problem

[Gateways stopped for minutes](bugs/a-gateway-stops-for-minutes.md) among 25,000 homes. An independent test then repeated it on one machine with 0.6.0, among 1,500 nodes: after a minute's shortage, reads failed for 25 to 99 s more.

We counted calls by kind first, with replies already taken before timers. There were 600 nodes behind emulated home links, and 40 uncached reads of 64 KiB a second. The gateway needed 16% of a core, and got 6% for a minute.

| calls in a minute | calm | starved |
|---|---|---|
| reads | about 4,200 | 3,000 |
| proofs | 350 | 580 |
| pings of late lookups | 20 | 300 |
| probes | 0 | 85 |

So lookups grew, but did not dominate at this size, and nothing stayed down afterwards. Nearly every failed read was refused because the takedowns were not current.
The count missed one kind, as does `sectionstore_messages_total`: the questions for the takedowns, which pass the state machine by. By reading, a question that is a second late asks up to 32 more nodes, twice each, and another question begins every second.

## What tells a shortage

| signal | verdict |
|---|---|
| The time since a packet thread was last idle | It read zero for seconds while replies were 2 s late. A thread that waits for a core counts as idle. |
| The median delay of replies | It also rises when the nodes' links are full, and is zero when few replies come. |
| **That delay or the timers' lateness, if timers are 20 ms late on average** | Chosen. It read 0.3 to 2 s in the shortage, mostly under 100 ms on the share before and after, and zero with a core to spare. |

The driver gives it to the state machine, so the simulator's clients never lag.

## What shrinks with it

| work | while the client lags |
|---|---|
| A lookup's hedges and pings | wait for eight times the lag, up to 4 s. It does not widen. |
| The map's refresh | has one to four lookups under way, in place of 64. A silent one gives its turn up after 4 s. |
| Greetings and probes | two at once, with longer timeouts |
| Questions for the takedowns | two at once. Further nodes are asked later and more slowly, and a late answer still counts. |
| Threads for packets | none is added |
| Reads under way | may fall from 8 MiB to 1 MiB, until the lag is 500 ms |

A refusal names the gateway's processor from a lag of 100 ms on. Before, a gateway on 1% of a core blamed the volunteers' links for 133 of 446 refusals, and for 174 of 174. Now it did for none of 481.

## What it gains

These are lightly optimised builds, side by side among 300 nodes, on six cores of a machine that was overloaded by other work. Each gateway had 1.2 times its measured need, and about a third of that need for a minute. The parts were not measured apart.

| | without | with |
|---|---|---|
| reads served in the shortage, of 2,400 | 823, 444, 227 | 1,179, 596, 236 |
| the last failed read after it | 3, 2, 0 s | 0, 2, 0 s |
| the slowest 1% in the minute after it | 9.3, 4.5, 7.1 s | 3.6, 5.7, 4.4 s |

The runs differ more than the builds do. An earlier state without the change to the questions for the takedowns served 829 against 732, and 591 against 485, and its reads were slower afterwards.

## Not shown, and not built

- Neither build stayed down at this size, so this does not show a cure of the long stall. That needs 1,500 nodes and twelve quiet cores.
- The question for the takedowns has no lane of its own. It takes three round trips through the same starved threads as all reads. An endpoint of its own would dial a random section's nodes every three seconds. Skipping its lookup would let a node answer that has left the network.
- A starved gateway's read can run out of time and say "no node has chunk".
- A full downlink is no lag. Nodes' speeds that are measured in a shortage are still kept.

The tests are `a_client_that_is_behind_does_not_take_its_own_queue_for_a_lost_network`, `no_more_are_asked_for_answers_that_wait_in_our_own_queue`, `a_starved_gateway_keeps_its_own_queue_short_blames_itself_and_recovers`, and those in `client/src/lag.rs`.
