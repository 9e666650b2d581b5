# After a crawl, corrections were not served and records could not be withdrawn

**Fixed.** A client that has shown a grant borrows from the reserve for its reads without a class, as for people's. The steward's commands show a grant that only their own process has.

**Found by** an independent test of allowances. Once bulk readers had taken the hour, a gateway sent people to the uncorrected version. Late in a month, `withdraw` failed for days while people read the record from the reserve.

**Cause.** Only reads for people could borrow. Those for versions, registers and takedowns had no class, and the steward had no grant.

**Fix.** One line in the client, so that no caller can forget it. The nodes are unchanged, so it works with nodes of earlier releases. Those reads count, and keep to the reserve's cap.

**Test.** `people_borrow_by_a_grant_that_writes_nothing_until_it_is_revoked_and_get_waits` now reads without a class too.

**Cost.** A purge's search and its copy can use the reserve up, and people then have none until it is repaid.
