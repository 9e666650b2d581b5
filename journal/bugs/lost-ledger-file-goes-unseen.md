# A lost part of the ledger went unseen

Found by a reading of the journal and the manual, at 71c9db53.

**How it showed.** Without the newest `ledger.N`, commands went on, and a new key voided the 50,000 invites in it.

**Cause.** Only a gap in the numbers was noticed.

**Fix.** `ledger-files` counts them. A line in `ledger` could not, as people edit and merge that.

**Test.** `a_ledger_that_has_lost_the_newest_file_that_was_set_aside_is_not_read_without_it`.

**Cost.** A folder of 0.4.0 gets the count with its next invite, grant or revocation.
