# A purge destroyed an adopted scan

**Found** by an independent test of the steward's commands. A scan of three chunks was adopted, and a later copy was purged by its path.

**Cause.** Such a file is adopted as pieces, and those spared nothing from any takedown of the same file.

**Fix.** They spare from a purge unless the file was withdrawn by its own link.

**Test.** `adopted_pieces_are_purged_only_by_their_files_own_link`

**Cost.** None for other files.
