# A purge waited for nodes that had left in good order

**Fixed.** Found by an independent test of the core. Our [guard against outages](purge-in-an-outage-takes-an-unlisted-record.md) had caused it.

**How it showed.** Four nodes were off until they were removed, came back, and later ran `node leave`. For the next 1,024 entries a purge asked to wait until they were back.

**Cause.** Each removal as unreachable counted, whatever that node had done since.

**Fix.** Only a node's last departure counts. A node asks to leave only once others have its chunks.

**Test.** `a_node_counts_as_silent_only_if_it_was_so_when_it_last_went`

**Cost.** None.
