# A date before 1970 aborted a node

**Closed in 0.6.0.**

**Found by** an independent test of clocks, with a library that fakes the date. Linux's own clock does not take such a date.

**Cause.** At each handshake, rustls's default clock unwraps the time since 1970. iroh builds the TLS settings, and lets us name no other clock.

**Fix.** At such a date no program dials a peer or takes its dial. A node also leaves the network within two seconds, as iroh dials relays by itself. `node status` names the date, and the node comes back once it is right.

**Test.** `a_node_waits_while_its_date_is_before_1970`.

**Cost.** One look at the clock for each handshake. The section removes a node that waits for long, as if it were switched off.

**A handshake that is under way** as the clock jumps still aborted in 0.5.0. iroh hands its TLS settings to our copy of noq-proto by value, which now gives them a clock that stops at 1970
(`a_date_that_jumps_to_before_1970_during_a_handshake_aborts_nothing`).

**A handshake with a relay.** iroh-relay builds the settings for its TCP connections itself, and offers no way to their clock. So that one panic is let through: it ends the relay's task, which iroh starts again.
iroh does not pause before it does, so at such a date we offer a relay only a signature that it cannot make. It then refuses before rustls reads the date, and iroh backs off as usual.
`a_date_that_jumps_to_before_1970_during_a_handshake_with_a_relay_aborts_nothing` now passes.

A changed copy of rustls-pki-types would need one line. But we would then keep a library that parses certificates up to date by hand, for a date that Linux does not take.
