# An upload turned the time back after a restore

**Fixed.** An independent test of S3's fixes found it.

**How it showed.** During a multipart upload its key was written, read and deleted, and the name was restored. The reader then got 304 for the upload.

**Cause.** The deletion had left its time in a row for its key, and `restore` dropped that row. A folder that `restore` removed whole also lost its rows' times.

**Fix.** One row leads back through the versions that have deleted anything, as [told here](deleted-keys.md), and a write also starts from each such row that `restore` has dropped. A new key under a removed folder is dated after the last version that had the folder.

**Test.** `an_upload_is_newer_than_an_object_of_which_a_restore_has_left_no_trace`, and `times` in `s3_faults.py`.

**Cost.** An upload into a folder that `rm` removes meanwhile can be dated later than its start.
