# `--lift` ended the folder's own revocation

Found by an independent test of the operator's tools, at 71c9db53.

**How it showed.** A revoked grant wrote again.

**Cause.** `--overrule` takes a revocation into the folder's notice, but not into its ledger, and a new key went by the ledger.

**Fix.** What the folder's notice revokes stays revoked, and is left off the root's list. `steward ledger` shows it as `REVOKED elsewhere`. Writing it into the ledger would not have helped folders that lack it already.

**Test.** `a_new_key_keeps_what_the_folders_notice_revokes_whatever_the_ledger_says`, and `revoking_a_nodes_key_removes_it_and_no_lift…` on real nodes.

**Cost.** A thief's revocation that the steward has taken over with `--overrule` is final in that folder.
