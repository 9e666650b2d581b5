# Quick versions dated a key in the future

**Fixed.** An independent test of S3 found it in the fixes, which had brought it in.

**How it showed.** After 20 quick `put`s a key was 13 s ahead, and a sync passed over a correction.

**Cause.** Each version moved the time on by a whole second.

**Fix.** A version's own time stands whenever it is later at all. So two `put`s of one file within a second share that second, and a condition with that date counts the file as changed, even if the asker has the later bytes. That takes `--no-wait` or two publishers. Making `put` wait for the next second would have it lose every race with S3.

**Test.** `a_burst_of_versions_dates_no_file_in_the_future`. `a_date_that_two_puts_of_a_file_share_meets_no_condition`.

**Cost.** None.
