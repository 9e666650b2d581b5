# `--overrule` lifted withdrawals after half a change of key

**Found** by an independent test of the operator's tools. The steward's key was replaced offline, and `replace-key service` then delivered the root's notice without the steward's. `replace-key steward --overrule` in a backup lifted the later withdrawals, and said nothing.

**Cause.** Until a new key has signed, the root's notice has the list of withdrawals. No client fetches that list, and the check for lifted chunks took it for an empty one.

**Fix.** A list counts as one that has not come if neither the network's notices nor the folder's have all of its pieces. The command then refuses.

**Test.** `a_backup_lifts_nothing_while_the_network_has_only_the_roots_half_of_a_change_of_key`

**Cost.** If the newest folder is lost in that state, the steward needs `--lift`, and must withdraw the later records again.
