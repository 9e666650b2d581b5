# A paused stable contact went on sending

**Fixed.** Its TCP port is closed whenever the node is off the network, and each visit counts against its allowance.

**Found by** an independent test of allowances. One client got megabytes from a paused node, whose count stood still.

**Cause.** The listener ran outside the node's life, and without its meter.

**Fix.** The node posts its directions together with its meter, and takes them down when it rests. A visit counts as 1,000 bytes and its answer, and draws on that address's share like a call.

**Test.** `a_stable_contact_counts_its_visits_and_has_no_port_while_it_is_paused`.

**Cost and limit.** An address that the node has shut out gets 503 there too. Once it is ignored altogether, those refusals are not counted, as its QUIC packets are not.
