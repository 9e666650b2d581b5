# `--forget` and `--no-copy` went on although an unlisted file could need the chunks

**Fixed.** Both refuse while the archive has a loose chunk, until `--despite-unlisted` is given: [why](../catalog-of-copies.md#unlisted-small-files). An unlisted record that lies wholly inside the purged one has no chunk of its own, and can still be lost.

**Found** by the project's own tests, and listed as having no fix.

**Cause.** Only its link ties the chunks of a small file together, so the commands only warned.

**Test.** `nothing_is_deleted_for_good_unasked_while_an_unlisted_small_file_may_need_it`

**Cost.** An archive with files of 0.3.0, or with an upload under way, needs the flag.
