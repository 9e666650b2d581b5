# A network whose nodes had all moved stayed down beside its stable contact

**Closed in 0.6.0.** Found by an independent test.

**How it showed.** Without relays, 14 nodes restarted at other sockets. The gateway that was their stable contact ran on, and nothing could be read after three minutes.

**Cause.** Asking a stable contact went one way. A gateway takes no calls, so it went on naming the old sockets. A node that is a stable contact has no such trouble, as it names itself.

**Fix.** A node puts its signed contact into a header of the request. The gateway takes it only for a node in its map or ticket, and only if it is newer, so strangers fill no memory and cannot replay an old address.
A second route or a `POST` would have needed a change to each archive's web server. Earlier gateways ignore the header.

**Test.** `nodes_that_have_all_moved_find_each_other_through_a_gateway_that_is_their_stable_contact`

**Cost.** About 300 bytes for each question, and one signature check for each move.
