# A date before 1970 aborted a node

**Found by** an independent test of clocks, with a library that fakes the date. Linux's own clock does not take such a date.

**Cause.** At each handshake, rustls's default clock unwraps the time since 1970. iroh builds the TLS settings, and lets us name no other clock.

**Fix.** At such a date no program dials a peer or takes its dial. A node also leaves the network within two seconds, as iroh dials relays by itself. `node status` names the date, and the node comes back once it is right.

**Test.** `a_node_waits_while_its_date_is_before_1970`.

**Cost.** One look at the clock for each handshake. The section removes a node that waits for long, as if it were switched off.

**What is left.** The abort remains for a handshake that is under way as the clock jumps (`a_date_that_jumps_to_before_1970_during_a_handshake_aborts_nothing`, where a reader dials).
By reading, so it does for one with a relay before the node has left. Our copy of noq-proto could give peers' handshakes another clock, which is untried. Those with relays take a changed copy of iroh or rustls.
