# `audit --sha256` can still lose earlier checksums

**Fixed.** Found by an independent test of the mends.

**How it showed.** `audit --sha256` drops a file that has been given up from its earlier list, and destroys that list if the disk is full.

**Cause.** It keeps the list only for files that are missing, and not for those that are taken down. It empties the file before it writes.

**Fix.** What is taken down keeps its lines of the earlier list, and the command says so. To refuse, as for a missing file, would fail every audit after a withdrawal. The new list is written beside the old one, and then renamed.

**Test.** `a_list_keeps_the_checksums_of_what_is_taken_down_and_is_never_written_over`.

**Cost.** The list's folder must be writable, and have room for both. A line that is kept cannot be checked, so it is that of whichever version the earlier list was made from.

**The fix caused two smaller faults, which are fixed.** An independent test of it found that `--sha256 /dev/stdout >> FILE` lost the report, as the list was renamed over that file. A target that is the command's own output is now written through that stream. The test is `checksums_that_go_to_standard_output_join_the_report`.
Root's run also took a list from its owner, who is now kept. A list that is itself a mount point cannot be renamed over: the command fails and leaves it as it was, so mount its folder.
