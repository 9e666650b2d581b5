# Killed get leaves a private file open

Found by an independent test of the mends to the fixes.

**How it showed.** A `get` that is killed just as it replaces a private file leaves that readable by all.

**Cause,** by reading. The mode is set after the rename.

**Open.** No fix has been tried yet.

**Test.** `testing/known-bugs/commands/killed-get-leaves-a-private-file-open.py`.
