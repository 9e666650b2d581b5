# A killed purge and an offline notice locked the steward's folder

**Fixed.** Found by an independent test of the operator's tools. One of our fixes had caused it.

**How it showed.** A purge was killed once it had stored its notice, and `steward contacts` then ran offline. `withdraw`, `purge`, `announce` and `replace-key steward` all refused from then on. Nothing was lost.

**Cause.** The folder forgot an undelivered purge only while that was the last thing that the root had signed. No command may deliver it.

**Fix.** The folder also forgets what the root has signed on top, which no command can have delivered, and names those settings. To sign them again without the purge would need the root key, which `withdraw` must not need.
A new steward's key cannot be forgotten so, as the folder's withdrawals and revocations are signed with it. So `replace-key steward` needs a ticket while the folder has not seen its last purge delivered.

**Tests.** `a_folder_can_withdraw_after_a_killed_purge_and_an_offline_notice`, `keys_can_be_replaced_after_a_killed_purge`

**Cost.** The offline command must be repeated. After a purge that was killed, even a delivered one, the steward's key cannot be replaced offline until a command has signed with a ticket.
The folder still refuses if it has seen a later root's notice delivered than any node now shows, as those nodes may only be behind.
