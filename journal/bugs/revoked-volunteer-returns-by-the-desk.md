# A revoked volunteer returned by the desk

Found by an independent test of the steward's commands, at 71c9db53.

**How it showed.** Under `--approval`, a revoked invite was exchanged for a new one, whose node joined.

**Cause.** A replacement never asked whether the old invite was revoked.

**Fix.** The desk asks the network about that very invite, and refuses if it is revoked or void, or if the lists have not come. It checks the invite's signature first, as altered terms would be judged otherwise.

**Test.** `a_lost_journal_is_mended_with_the_same_invite_but_a_revoked_or_running_nodes_is_not_replaced`.

**Cost.** A volunteer whose idle invite `revoke --unused` has taken back must apply again.
