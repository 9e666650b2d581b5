# A purge printed an undo that failed, or aborted on a path

**Fixed.** The advice has the numbers that were copied. A path is stored and shown as text. One that is not UTF-8 must be given again with `--copy`, unless it is the usual folder.

**Found** by an independent test of the steward's commands. One of several withdrawals had nothing to delete, or the copy's path was not UTF-8.

**Cause.** The advice had all numbers, and `json!` unwraps a path.

**Test.** `the_printed_undo_works_for_a_purge_that_had_nothing_to_delete_of_one_withdrawal`

**Cost.** None.
