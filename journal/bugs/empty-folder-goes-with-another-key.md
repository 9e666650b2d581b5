# An empty folder went with another key

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** A key was written into an empty folder from `put`, and deleted. The folder went too.

**Cause.** A folder stays only if it has a row, and this one had none.

**Fix.** It gets one when its first key comes.

**Test.** `an_empty_folder_from_put_outlasts_a_key_in_it`.

**Cost.** None.
