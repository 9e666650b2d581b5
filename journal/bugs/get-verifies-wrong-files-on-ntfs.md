# `get` called another folder's bytes verified

**Fixed.** Found by an independent test of rescues and upgrades. With `Box/` and `box/` on a disk that ignores case, both were written into one, and only one was named.

**Cause.** Names were checked only afterwards, and only the one that the disk did not list was blamed.

**Fix.** Before a folder is filled, its names are compared, and the disk is tried. Of those that differ only in case, it writes the one that is there already, or else the first. The check afterwards stays for disks' other rules, and blames both names.

**Test.** `of_names_that_differ_in_case_every_run_writes_the_same_one`.

**Cost.** On such a disk, the pages of a folder that has several are read twice, and its names are in memory.
