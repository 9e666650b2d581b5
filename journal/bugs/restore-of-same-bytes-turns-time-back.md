# A restore of the same bytes turned the time back

**Fixed.** An independent test of S3's fixes found it.

**How it showed.** A key had A, B and A again. A `restore` of the first A brought its time back, and a reader with B got 304.

**Cause.** Only changes of bytes were looked for.

**Fix.** The gateway also keeps the rows that an undated version has dropped, and takes the latest time among them.

**Test.** `a_restore_of_the_same_bytes_with_an_older_row_or_none_keeps_the_later_time`.

**Cost.** After a start it also reads the changed shards of such versions, and keeps up to 32 MiB of rows for a name. Past that, a version dates every file anew.
