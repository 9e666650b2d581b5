# Put still trips over its own map

Found by an independent test of the mends to the fixes.

**How it showed.** `put` of a folder that holds its own `--map-dir` can fail: `--exclude` that.

**Cause,** by reading. The reading of files lacks the exemption that the last listing has.

**Fix.** That network's files in the map's folder are left out of the record, and `put` says so. They are the program's own state, which the saving changes, and they name the user's other records.

**Test.** `a_map_that_is_saved_between_the_listing_and_the_reading_fails_no_put`.
