# A repeated `put --add` no longer mended an earlier version

**Found** by an independent test of [a fix](added-file-cannot-be-withdrawn.md). No release has it. A folder's page in version 1 was lost after a second batch had been added. The first command succeeded again, and mended nothing.

**Cause.** `put` saved only the pages that the newest version reaches.

**Fix.** A `put` that changes nothing also saves its folder if an earlier version has that at the same path.

**Test.** `adding_a_batch_again_mends_the_earlier_version_that_had_it_alone`

**Cost.** Such a `put --add` reads the name's versions, for up to 30 s. If an earlier version has only a subfolder of the batch, that subfolder must be put by itself.
