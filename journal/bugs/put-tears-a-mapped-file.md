# `put` saved a torn file that was written through a mapping

**Fixed.** Found by an independent test of the commands. The link had 7 MiB of the old content and 73 of the new.

**Cause.** Such a write may move no time, and a file that was put by itself was read once.

**Fix.** Every file needs two readings that agree, one begun after the other has ended. [The last look](put-saves-half-a-scan.md) makes the second where reading ahead has not. That also serves on Windows, which gives no `ctime`.

**Test.** `a_rewrite_that_moves_no_time_is_found_by_a_second_reading`.

**Cost.** A single file is read twice. An undated write after both readings goes unseen, and the link is then of the state before it.
