# A purge deleted versions whose changes were not noted

**Fixed.** The folder remembers the names of that warning, and a purge of their folders refuses until `withdraw --again` has noted them, or the name is given up. A warning that 0.6.0 has printed is not remembered.

**Found** by a reading of [the note for S3's times](time-goes-forward.md).

**Cause.** A withdrawal only warns if it cannot write the note. After a purge, nobody can compare those versions.

**Test.** `no_version_is_purged_before_its_changes_are_noted_for_s3`

**Cost.** None.
