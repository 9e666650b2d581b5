# A purge of a small file ignored an outage

**Fixed.** The exception is gone, for `--forget` too.

**Found** by an independent test of the steward's commands. The holders of an unlisted folder's page were off, and the purge deleted a letter of that folder.

**Cause.** A file of one chunk skipped the guard against outages and the wait of 35 s. That was sound while a link was purged wherever it lay.

**Test.** `a_purge_spares_an_unlisted_record_whose_top_page_alone_is_away`

**Cost.** The first purge of such a file takes 35 s.
