# A new service's key erased an old backup's own notice

**Fixed.** Found by an independent test of the operator's tools.

**How it showed.** A backup was from before a change of the steward's key. After `replace-key service` in it, `replace-key steward --overrule` dropped all relays, or was refused for good. A refused `invite --ticket` did the same.

**Cause.** Those commands took the network's root's notice, which voids what the folder's older key has signed, and stored the result. The next key then had nothing to take over.

**Fix.** They refuse before they store, and so does `clear-alarm`. The error asks for `replace-key steward` first.

**Test.** `a_backup_from_before_a_new_key_keeps_its_own_notice_for_the_next`. `root_notice_rolled_back` ran `replace-key service` in just such a backup, and did not look at the steward's notice. It now asserts the refusal there, and has that command succeed both before the change of key and after the advised step.

**Cost.** In such a backup the two keys can be replaced in one order only, and no alarm can be cleared before that.
