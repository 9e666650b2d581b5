# `put` saved a folder that nobody could read

**Fixed.** Found by an independent test of clients and connectors. An editor saved a file on XFS during the listing. 446 of 2,000 files could never be read by that link.

**Cause.** The system may list such a name twice, and readers refuse a page that has one twice. Btrfs can leave it out instead.

**Fix.** Each name is kept once. [The last look](put-saves-half-a-scan.md) finds one that was left out.

**Test.** `a_name_that_the_system_lists_twice_is_saved_once`.

**Cost.** None.
