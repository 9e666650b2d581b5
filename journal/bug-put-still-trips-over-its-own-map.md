# Put still trips over its own map

Found by an independent test of the mends to the fixes.

**How it showed.** `put` of a folder that holds its own `--map-dir` can fail: `--exclude` that.

**Cause,** by reading. The reading of files lacks the exemption that the last listing has.

**Open.** No fix has been tried yet.

**Test.** `testing/known-bugs/commands/put-still-trips-over-its-own-map.py`.
