# `rescue` failed for chunks that no folder should have

**Fixed.** `rescue` makes up the blank chunks. A version is known to be unpublished if so many of its section's journals are there that one would have it, and the section was never re-founded. One that is later than they know must also lie in a folder of that section, beside such a journal: the first fix lacked that, and an independent test had it call a published version unpublished, with last night's backups. So among several sections, an interrupted edit can still fail a rescue until its name gets another version. What it lacks is named, and is no failure. Notes of up to a chunk are known, also to `adopt` and `purge`. A longer one still passes for a file.

**Found** by independent tests of the steward's commands and of a record of requests. A purged scan with a white part could not be written from its copy. After an interrupted `put --into`, all folders together were called incomplete. And a note for S3's times of over 32 KiB was written as a file.

**Cause.** Blank chunks are never purged, so no copy had them. An edit saves its version's record first, and `rescue` took each signed version for a saved one. The search read no chunk that is longer than a manifest.

**Test.** `blank_chunks_are_made_up_and_a_long_note_for_times_is_not_written`, `a_version_that_was_never_published_may_lack_chunks_unless_too_few_journals_tell`, `a_note_that_is_longer_than_any_manifest_is_no_record_either`

**Cost.** A purge and `adopt` read nine bytes of each long loose chunk.
