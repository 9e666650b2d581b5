# A gateway that was killed went back a version

**Narrowed.** Found by an independent test of the core. A gateway served `maps@2`, was killed within 10 s, and then reached only four nodes that had missed that version. It redirected `/c/maps/page` to `maps@1`.

**Cause.** Its map was saved every 10 s.

**Fix.** It saves the map before it serves a new version. The first fix waited for the disk without a limit, and a test of it showed that a hung disk then stopped all names. So it waits for a second, and then logs a warning and serves the version.

**Test.** `a_gateway_has_saved_each_version_that_it_serves`.

**Cost.** Each new version, also of an S3 write, waits for one synced write of the map, a second at most. That was not measured on a large map.

**What is left.** It can still go back if the disk takes longer, and the crash and the partition both come before that write has ended.
