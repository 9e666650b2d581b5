# A loop of `put`s left records that a purge destroyed

**Found** by an independent test of the publisher's commands. After 500 versions the register is throttled, so the last `put`s ended unlisted, and left no other trace.

The fix, its test and its cost are in [purge-destroys-an-acknowledged-upload](purge-destroys-an-acknowledged-upload.md).
