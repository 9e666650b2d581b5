# A gateway whose nodes were slow refused nobody at once

**P26. Open.** Past its capacity a gateway is to refuse at once, but it does not notice an overload in which each fetch takes over two seconds.

Still open: if the nodes' links are what is overloaded, a gateway may let readers wait for 5 to 20 s before it refuses them. Expected to fail: `a_gateway_whose_nodes_are_slow_refuses_at_once`.

**How it showed.** In the scenario `crowded` of the [outside check](../testing/promises/RESULTS.md), twelve nodes sent 100 KB/s each, which is five records of 256 KiB a second, and readers asked for fifty.
Of 700 requests 624 got 503, none sooner than after 4.6 s, and 227 after 20 s. The gateway served again once the overload was over, and gave no wrong answer.

**Cause.** A gateway is at its capacity while a request waits for its turn to fetch. But a fetch gives up its turn after `LONGEST_TURN`, two seconds, and goes on without one, so that missing chunks hold up no others.
So 32 MiB of new fetches begin each second in a small network, however little arrives, and nobody waits. The bound of 4 MiB at a time for each node, in [http.md](../docs/http.md#memory-and-capacity), is passed too.

**No fix has been tried.** Fetches that have given up their turns could count towards a second, larger bound. That must not let made-up links shut other readers out (`chunks_that_never_come_do_not_keep_their_turns`).

**Test.** It offers 400 reads a second where 512 would be needed to fill the turns. With 1,000 a second, the gateway does refuse at once.
