# A repeated `put` undid a colleague's work

**Fixed.** Independent tests of clients' records and of the promises found two ways.

| how it showed | cause | fix |
|---|---|---|
| A `put` was interrupted during its decision, and a colleague removed the scan. The same command published it again. | Only the base and the newest version were compared, and the removal had made them equal. | Every version between them is looked into (`collection/touched.rs`). A later try goes on from where the last has looked. |
| A resumed `put` could not read its base in an outage. The next run overwrote a correction. | The base was forgotten after any error. | It is forgotten only once a conflict has been told. The error names the files to delete if the base stays unreadable. |

**Tests.** `a_change_conflicts_exactly_if_a_version_since_its_base_has_touched_its_paths`, `no_failed_read_lets_a_repeated_put_undo_a_removal`, `a_base_is_forgotten_only_once_a_conflict_has_been_told`.

**Cost.** None if nobody else has published. Otherwise an edit reads the record and the changed pages on its way of each version since its base, 128 at a time. If one of those is withdrawn meanwhile, the edit is refused once.
