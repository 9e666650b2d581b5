# A lost file failed the audit of its version for ever

**Fixed.** Found by an independent test of the operator's tools. It had been withdrawn and removed, and the whole audit passed.

**Cause.** Only the whole audit gave up what earlier versions have lost and is withdrawn.

**Fix.** An audit of `NAME@N` does too, unless that is the newest version or a holder is silent. An audit of a bare link still calls the file missing.

**Test.** `a_lost_file_that_is_withdrawn_and_removed_fails_no_audit_of_its_version`.

**Cost.** One lookup.
