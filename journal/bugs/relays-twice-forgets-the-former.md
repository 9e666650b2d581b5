# Naming relays twice forgot the former ones

Found by a review of the steward's commands, at 30235a48.

**How it showed.** After `steward relays NEW` was repeated, as after a failed delivery, nodes that still waited at the old relay could not be dialled there.

**Cause.** Each run made the last list the former one, also if it was the same.

**Fix.** The same list changes nothing. The command also names each relay that it drops. `--none` and then the list forgets a former relay at once.

**Test.** `naming_the_same_relay_twice_does_not_forget_the_former_one`.

**Cost.** None.
