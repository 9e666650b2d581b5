# `rescue` passed over a missing register

**Fixed.** Found by an independent test of rescues and upgrades. The records that it listed were absent, with exit 0.

**Cause.** The errors of a register's pages were dropped, and lost registers were filtered out of the report.

**Fix.** Both are named as left out.

**Test.** `a_register_is_read_beyond_an_old_journal_and_named_if_it_is_missing` and `a_register_with_pieces_or_without_its_list_is_named`.

**Cost.** A list that a publisher has made up fails every rescue. All else is still written.
