# A reader delivered a notice without its list

**Found** by an independent test of the mends to the fixes. A `withdraw` was cut off just after it had signed. A plain `ls` later closed the gateways, or ended a withdrawal if the failed command was an `--undo`.

**Cause.** The client saved the new notice with its map, and every client passes its notices on, without their lists. Only a purge was kept out of the map.

**Fix.** A client that announces saves no map while it has a notice of the root's or the steward's that no node has taken. Nor does it pass one on in the background meanwhile.

**Test.** `nor_is_a_withdrawal_or_its_undoing` in the client's `driver.rs`.

**Cost.** What a failed command has learnt of the sections is fetched again. A map that 0.4.0 has saved in that state still delivers its notice: run the failed command again.
