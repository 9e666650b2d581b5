# Killed get leaves a private file open

Found by an independent test of the mends to the fixes.

**How it showed.** A `get` that is killed just as it replaces a private file leaves that readable by all.

**Cause,** by reading. The mode is set after the rename.

**Fix.** The half file gets the old file's mode before its first byte, and its owner's right to write. So the new bytes are private while they arrive, too.

**Test.** `a_get_of_a_later_version_goes_on_with_the_half_file_and_keeps_the_old_files_mode`.

**Limit.** A kill just after the renaming leaves a read-only file writable by its owner.
