# The JSON of `log` and `ls` passed an old version off

**Fixed.** Found by an independent test of clients and connectors. With two stale nodes up, only standard error warned.

**Cause.** The JSON had no word for it.

**Fix.** It has `"confirmed"`, as that of `status` does. Failing would take these commands away when the staff need them most.

**Test.** `without_a_quorum_a_name_leads_only_to_the_last_version_by_its_number`.

**Cost.** Scripts must look at that field.
