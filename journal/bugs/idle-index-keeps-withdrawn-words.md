# An idle index kept words that were taken down

**Fixed.** It was a stated limit of 0.4.0, found by an independent reading of the documents.

**How it showed.** After a restart, withdrawn words stayed in `--index-dir` until somebody searched that name.

**Cause.** Only a search opened an index.

**Fix.** A gateway opens the index of each name at its start, and follows it as any other.

**Test.** `an_index_that_nobody_has_searched_since_the_start_loses_withdrawn_words`.

**Cost.** A name that was once searched is kept indexed until its folder is deleted.
