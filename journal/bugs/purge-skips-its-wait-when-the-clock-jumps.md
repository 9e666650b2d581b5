# A purge skipped its wait when the clock jumped

**Found** by an independent test of disks and clocks. The steward's clock was put forwards by a minute, and a purge destroyed a fresh upload.

**Cause.** The purge worked out a withdrawal's age from the date.

**Fix.** The first purge of a withdrawal waits all 35 s by the steady clock, and notes that it has. [Bookmarks](purge-destroys-an-acknowledged-upload.md) spare the upload too. The wait stays for gateways that have not yet heard of the withdrawal, or are older.

**Test.** `a_purge_waits_for_the_note_of_a_small_upload`

**Cost.** A purge of an old withdrawal waits 35 s too.
