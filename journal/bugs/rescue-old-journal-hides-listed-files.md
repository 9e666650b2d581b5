# An old journal hid listed files from `rescue`

**Fixed.** Found by an independent test of rescues and upgrades. A listed file of 3 MB came out in pieces.

**Cause.** A register's versions beyond the journal's word were dropped.

**Fix.** The list of each such signed version is read. A missing one is mentioned but is no failure, as a `put` that was cut off leaves one too.

**Test.** `a_register_is_read_beyond_an_old_journal_and_named_if_it_is_missing`.

**Cost.** None.
