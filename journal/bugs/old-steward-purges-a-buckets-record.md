# 0.3.0's purge destroyed a bucket's record

**Found** by an independent test of S3. It purged another name's folder, and with it a record that a bucket had too.

**Cause.** 0.3.0 finds nothing to spare in a version with attributes, and nodes take the root's notice from any program.

**Fix.** 0.3.0 and 0.4.0 stop if they cannot parse `withdrawals.json`. So a field that they need is renamed, and the file is written whenever a steward's folder is made or opened. Nodes cannot refuse instead, as a notice does not say which program has worked it out.

**Test.** `earlier_releases_cannot_read_the_withdrawals_of_a_folder_that_this_one_has_made_or_opened`

**Cost.** The folder cannot go back to those releases for takedowns. A copy that this release has never opened is not guarded.
