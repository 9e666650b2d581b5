# A gateway that was cut off served withdrawn records

**W10 (at the gateway). Fixed.** A gateway that could reach no node went on serving a withdrawn record from its cache, also after a restart.

**How it showed.** A reviewer cut a gateway off, withdrew a record, and got it with status 200 after 90 s.

**Cause.** The gateway asked for the notices every three seconds, but went by the old lists when nobody answered, however old they were.

**Fix.** It notes when it last asked a question that was answered, and whose lists it has. Before the first such answer, and from 20 s after the last, every record gives 503,
downloads are cut short, and `/readyz` fails. A request first waits up to three seconds for an answer, so a start costs no reader an error.
The age goes by the wall clock too, as the steady one stands still in a suspended machine.

A first sketch asked one random place at a time. One section that is down would then have closed the gateway now and then. So while an answer is late, another question begins each second.

A gateway that is cut off together with several nodes still hears from those. What they then say is a matter for the nodes.

**Test.** `cut_off_gateway_serves_withdrawn`. Two tests that demanded the old behaviour were [replaced](../changed-tests.md#the-last-round).

**Cost.** Availability: a gateway no longer serves its cache through an outage of the whole network, or of its own link to it. No format has changed.

## The attack

The reviewer's script passes. A gateway that was cut off together with one node served its cache for ever, as that node refuses readers but still gives its notices. An answer now counts only if the same node would
serve a reader, which the gateway tries with a read of a chunk that nobody has. Test: `a_gateway_that_is_cut_off_with_one_node_serves_no_record`. The two waits add up, so such a gateway stops after 40 s.
It costs four more small calls every three seconds.

By reading: a `steward withdraw` that is killed after its notice has spread, and before its list has, closes every gateway until it is run again. That is the price of serving nothing without the newest list.
