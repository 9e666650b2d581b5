# `log` on a minority's side passed an old history off

**Fixed.** Found by an independent test of the core. It is a second sighting of [that bug](log-passes-an-old-version-off.md).

**Cause.** The same.

**Fix.** The same.

**Test.** `without_a_quorum_a_name_leads_only_to_the_last_version_by_its_number`.

**Cost.** None more.
