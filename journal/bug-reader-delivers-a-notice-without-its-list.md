# Reader delivers a notice without its list

Found by an independent test of the mends to the fixes.

**How it showed.** After a withdrawal has failed, any command with that saved map can close the gateways.

**Cause,** by reading. The notice is saved with the map, and then delivered without its list.

**Open.** No fix has been tried yet.

**Test.** `testing/known-bugs/steward/reader-delivers-a-notice-without-its-list.py`.
