# `rescue` wrote a bucket once for each lost race

**Fixed.** Found by an independent test of the operator's tools.

**How it showed.** After 120 S3 writes through two gateways, an archive of 16 MB came out as 1 GB. A smaller disk filled before any record without a name was written.

**Cause.** Each version that had lost a race was written whole, among the true records.

**Fix.** Such drafts come after all else, and only with the files that the decided version of that number lacks.

**Test.** `of_a_version_that_has_lost_a_race_only_its_own_files_are_written`.

**Limit.** A version whose record is in none of the folders cannot be told from a record without a name, and is written whole.
