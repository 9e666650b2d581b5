# Uploads stayed down after nodes had moved in a long outage

**Fixed,** for a node that can see that its sockets have changed. It then asks the stable contacts as after a restart.

**Found by** an independent test of the core. Without relays, nodes came back at new addresses after 340 s. Uploads were down for another 296 s.

**Cause.** Only a node's question tells a gateway that is its stable contact where the node now is. Those questions had backed off to one in ten minutes.

**Test.** `a_node_that_moves_after_a_long_outage_asks_the_way_at_once`.

**Cost.** A dozen more questions in the day after each move.
