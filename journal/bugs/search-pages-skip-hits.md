# The pages of one search skipped hits

**Fixed.** Found by an independent test of the clients. Three pages of 150 hits had about 120 different files, if the index was made anew in between. 0.4.0 has this too.

**Cause.** Hits of equal score came in the order in which they were read, which is chance.

**Fix.** They are ordered by a hash of the path. Scores that differ can still change places if a name gets a new version between two pages, or between gateways whose indexes have had different versions.

**Test.** `equal_hits_have_one_order_however_they_were_read`.

**Cost.** Eight bytes of index for each file. A search now scores every match, where it could skip some.
