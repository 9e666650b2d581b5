# `put` missed a file that moved within its folder

**Fixed.** Found by an independent test of the commands. It moved during the listing, and the version had it nowhere.

**Cause.** Each folder was listed once.

**Fix.** [The last look](put-saves-half-a-scan.md) finds it as a new name.

**Test.** `a_change_after_a_file_has_been_sent_fails_the_put_unless_it_is_excluded`.

**Cost.** None more.
