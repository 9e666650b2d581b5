# A record was reported as spared, and stayed down

**Found** by an independent test of the steward's commands. A withdrawal never shrinks, or any publisher could end one, and the command did not say so. It now does. Lifting was rejected, as only `--undo` may do that.

The fix, its test and its cost are in [purge-forgets-spare](purge-forgets-spare.md).
