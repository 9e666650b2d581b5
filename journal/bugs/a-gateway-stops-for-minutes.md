# A gateway that was short of processor time stops for minutes

**Mended in a model, and not confirmed at full size.** A model reproduces it, and [the mend](#the-mend) cures it there. The large run has not been repeated.
A client now also [does less while it lags](../gateway-shortages.md), which ends the widening of points 3 and 4 below, and stops a starved gateway from blaming the volunteers' links.
No byte was wrong, and nothing was lost. [Three of thirty gateways](../25000-homes.md#a-gateway-stops-for-minutes) answered only 503 for one to seven minutes among 25,000 homes.

`a_client_finds_sections_again_once_its_driver_is_no_longer_starved` failed before the mend. "As released" below means before it.

## The cause

1. **Timers go before replies.** A turn of the client's driver takes one reply, or one command, or all timers that are due. So a lookup is hedged while its answer waits in the driver's own queue.
2. **That queue has no bound.** A call that has ended stays in it when it is cancelled, with its decoded proof. Once the queue is 20 s long, every lookup gives up before its first answer is taken.
3. **A lookup that hears nothing makes about 400 calls instead of one.** It hedges twice a second. After 12 s it *widens*, and asks twelve more nodes each half second. Each call is followed by a ping.
   **Widening is new since 0.5.0.** It is for a client whose known nodes have nearly all gone, and a client that is behind looks the same to it.
4. **The gateway keeps such lookups going.** It refreshes its map with 64 at once, however many fail. Late reads add more, up to one for each section.
5. **Ending a call goes through all open pings,** in `Resolver::end_call`. With 256 lost lookups, one turn then takes seconds.

So a driver that needs 17 replies a second has to take over a thousand before it can catch up.

## The model

The test runs the real lookups among 256 sections, with the gateway's scan and a model of the driver's queue. Every node answers after 60 ms. For the first 30 s a reply takes the driver 100 ms.
The times for a reply are assumed, and the model has no reads, dials or transport. The figures are those of the tenth minute.

| lookups at once | rules | a reply then takes | calls a second | sections found | most replies waiting |
|---|---|---|---|---|---|
| 64 | as released, never starved | 1 ms | 17 | 1,024 | 64 |
| 64 | as released, starved for only 10 s | 1 ms | 17 | 1,024 | 64 |
| 64 | as released | 0.7 ms | 17 | 1,024 | 64 |
| 64 | **as released** | 1 ms | 1,075 | **0** | 174,920 |
| 256 | as released | 1 ms | 3,174 | **0** | 1,400,252 |
| 64 | no widening | 2 ms | 17 | 1,024 | 64 |
| 256 | no widening | 1 ms | 18 | 1,024 | 256 |
| 64 | no widening | 5 ms | 192 | **0** | 15,884 |
| 64 | replies before timers | 1 ms | 17 | 1,024 | 64 |
| 256 | replies before timers | 1 ms | 17 | 1,024 | 256 |
| 64 | replies before timers | 20 ms | 13 | 768 | 64 |

So widening makes the load about six times as great, but the trap is there without it. With replies before timers no lookup failed, not even during the starvation.

## How that fits the real run

- Gateway 142 sent about 2,000 requests a second and took in no proof, with no read under way. The model's 64 lookups send 1,000 to 1,500, and a gateway has a few more for names, takedowns and readiness.
- Its profile shows proofs being decoded and checked, which the machine then did not count. The function with the most time of its own under the driver was `Resolver::settle`, which calls `end_call`.
- The 250,000 requests of the silent minute are about 4,000 a second. The model's 256 lookups send 2,200 to 4,000. Late reads had just begun to hedge, and those look their sections up. The 5 GB would be 20 KB for each request.
- **That minute was not one turn.** The counters reach the metrics through the driver's queue of commands, and so does the count of connections. At all three gateways that count changed while the counters still stood. So commands were taken, but very late.

**Not explained:** why the real driver took fewer than 2,000 replies a second once its machine had recovered. It had only 4% of the process's samples, so it mostly waited, perhaps for a core or for the allocator's locks.
The length of its queue was not recorded, so that is inferred too. Nor do we know what ended each stop. The pause of 15 s between scans would, if the queue was short enough by then.

## The change to first lookups

"client: draw less from a ticket's only node" has no part, by reading. It adds four starting points, in that build only for a section that has never been seen, and these gateways had seen all 256. It changes no timer or bound.
The model stops without any deputies.

## The mend

It came after the last check of the promises, so it got [a test of its own](../checks/0.6.0-driver.md). It has two parts.

| part | by itself |
|---|---|
| The driver takes all results that wait before it handles timers. | The last three rows above. The model's order was changed to match, and a test of the real driver's order fails without it. |
| A call finds its ping in a map. | With 256 lookups, the longest turn took 42 ms of real time instead of 4.1 s, and the ten minutes 3.8 s instead of 58. The calls were the same, so this alone cures nothing. Each is one run on busy cores. |

With it, the unit tests of the client and the protocol pass. A hedge now waits for the replies that have come. That does not help if the transport's threads are the ones behind, and commands are still taken one in a turn.
