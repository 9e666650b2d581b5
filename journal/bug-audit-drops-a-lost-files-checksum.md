# `audit --sha256` can still lose earlier checksums

**Open.** Found by an independent test of the mends. No fix has been tried yet.

**How it showed.** `audit --sha256` drops a file that has been given up from its earlier list, and destroys that list if the disk is full.

**Cause,** by reading. It keeps the list only for files that are missing, and not for those that are taken down. It empties the file before it writes.

**Test.** `testing/known-bugs/gateway/audit-drops-a-lost-files-checksum.py`.
