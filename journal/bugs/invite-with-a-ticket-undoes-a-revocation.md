# `steward invite --ticket` undid a revocation

**Found** by an independent test of the operator's tools. An offline `revoke` that overlapped it vanished from the folder.

**Cause.** It wrote the notices back without the folder's lock.

**Fix.** It reads the ticket first, and then opens and saves the folder under the lock.

**Test.** `an_invite_that_waits_for_its_ticket_undoes_no_notice_that_is_signed_meanwhile`

**Cost.** It waits while another command signs, and says so.
