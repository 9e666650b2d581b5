# An edit left a redacted scan's old picture

Fixed for the commands. It is still so through S3.

**Found by** an independent test that followed the guides, at 0da80a8d.

**How it showed.** A one-file `put`, `rm`, `put --add` or a bag that was made again left the unredacted JPEG on the sheet's page. A second batch with `--add` replaced the table. A test of the first fix found three more ways: a text that `--add` kept, a deleted row, and advice that emptied a volume with private masters.

**Cause.** Only the folder on disk was checked, and only if it had its note.

**Fix.** Every edit [checks the version that it would publish](../volumes-by-bytes.md). A folder of outputs without its note is refused.

**Cost.** Single scans of a volume can no longer be edited in place. An edit that replaces or removes anything reads the tables and notes above those paths.

**Tests.** `prepare::tests::marks`, `a_published_volume_changes_as_a_whole`. `a_master_that_is_replaced_alone_leaves_no_picture_on_its_page` is the expected failure for S3.
