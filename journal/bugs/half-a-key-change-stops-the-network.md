# Half a change of key stopped all writes

**Fixed.** Found by an independent test of the operator's tools. One of our fixes had caused it: 0.4.0 passes.

**How it showed.** `replace-key steward` ran offline, and then `replace-key service` or `clear-alarm` with a ticket. Both ended well. `put` and `audit` then failed, and a gateway that started served nothing.

**Cause.** Those commands now deliver the root's notice alone. It also named the steward's new key, which voided the network's list of withdrawals, and the new list was not sent.

**Fix.** No delivery of the root's notice alone may change the steward's key. It refuses, and asks for `steward announce`.

**Test.** `a_backup_lifts_nothing_while_the_network_has_only_the_roots_half_of_a_change_of_key`. It used to reach that state by `replace-key service`, and now asserts the refusal and reaches it through the library. With the refusal taken out, it fails.

**Cost.** One more refusal.
