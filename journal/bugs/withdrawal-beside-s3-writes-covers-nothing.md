# A withdrawal beside S3's writes covered nothing

**Found** by an independent test of clients' records under faults. 7 of 68 withdrawals left their object readable, spared by a record that nobody had saved.

**Cause.** By reading: members list their chunks at different moments, so the top page of a version that lost a race was seen without its record.

**Fix.** If an unlisted record spares anything, a withdrawal searches again, and counts only records that both searches have found. A version's record is saved before its pages, so the second search has it.

**Test.** `a_version_that_is_saved_while_the_members_list_their_chunks_spares_nothing`

**Cost.** Such a withdrawal takes twice as long.
