# A killed purge and an offline notice lock the steward's folder

**Open, and no fix was tried.** Found by an independent test of the operator's tools. One of our fixes has caused it, and the old bug, which delivered such a purge unasked, was worse.

**How it showed.** A purge was killed once it had stored its notice, and `steward contacts` then ran offline. `withdraw`, `purge`, `announce` and `replace-key steward` all refused from then on. Nothing is lost.

**Cause.** The folder forgets an undelivered purge only while that is the last thing that the root has signed. No command may deliver it.

**Test.** `a_folder_can_withdraw_after_a_killed_purge_and_an_offline_notice` is expected to fail.
