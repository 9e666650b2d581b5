# A purge missed the drafts that 0.4.0 had left

**Fixed.** Found by an independent test of the operator's tools.

**How it showed.** A node of 0.4.0 was killed while it stored, and then upgraded. A purged letter stayed in its `tmp`.

**Cause.** To spare its owner's files, a start deleted only drafts with the new extension.

**Fix.** It also deletes a file that is called by a number and whose checksum shows it to be a chunk's.

**Test.** `a_start_clears_an_earlier_releases_draft`.

**Limit.** An old draft that was cut short cannot be told from an owner's file, and stays.
