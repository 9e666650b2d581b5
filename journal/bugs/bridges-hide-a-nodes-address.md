# Containers' bridges hid a node's address

**Closed in 0.6.0.** Found by an independent test.

**How it showed.** On a machine with six bridges, a node named only those, and without a relay no new caller could reach it.

**Cause.** A contact has room for six sockets, and the node took the six lowest.

**Fix.** Public IPv4 addresses come first, then global IPv6 ones, then the rest. That alone would lose a local network's address among the bridges, and one IPv6 address among temporary ones.
So if there are more than six, those from which the system would send to the ticket's nodes go before all others.

**Tests.** `a_node_names_its_public_address_although_its_machine_has_many_bridges`, `neither_bridges_nor_temporary_addresses_hide_one_that_can_be_dialled`

**Cost.** On such a machine, a few system calls each time that the node looks at its addresses.
