# An upload after a deletion turned the time back

**Fixed.** An independent test of S3's fixes found it.

**How it showed.** A key was written, read and deleted during an upload to it. The reader then got 304 for the upload.

**Cause.** An object is [dated by its start](sync-skips-a-file-corrected-during-its-upload.md), and a deletion left no time to stay behind.

**Fix.** Every deletion through S3 leaves a row with the object's time, unless the name has no attributes. So a deletion no longer waits for the next second.

**Test.** `an_upload_is_newer_than_an_object_that_was_written_and_deleted_since_it_began`.

**Cost.** About 55 bytes for each deleted key, until it is written again. Whoever guesses such a key can confirm it and read its time, even in a withdrawn folder. So those rows were [replaced](deleted-keys.md).
