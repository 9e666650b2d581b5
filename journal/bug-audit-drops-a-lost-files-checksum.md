# `audit --sha256` can still lose earlier checksums

**Fixed.** Found by an independent test of the mends.

**How it showed.** `audit --sha256` drops a file that has been given up from its earlier list, and destroys that list if the disk is full.

**Cause.** It keeps the list only for files that are missing, and not for those that are taken down. It empties the file before it writes.

**Fix.** What is taken down keeps its lines of the earlier list, and the command says so. To refuse, as for a missing file, would fail every audit after a withdrawal. The new list is written beside the old one, and then renamed.

**Test.** `a_list_keeps_the_checksums_of_what_is_taken_down_and_is_never_written_over`.

**Cost.** The list's folder must be writable, and have room for both. A line that is kept cannot be checked, so it is that of whichever version the earlier list was made from.

**The fix caused a smaller fault, which is open.** An independent test of it found that the list is now renamed over its target, so `--sha256 /dev/stdout >> FILE` loses the report. That has no test yet.
