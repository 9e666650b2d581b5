# `purge --forget` deleted another record's only copy

**Fixed.** Commands find a copy through [the folder's catalog](../catalog-of-copies.md), which knows what each holds.

**Found** by an independent test of the steward's commands. A folder from a backup gave a number twice. `--forget` was repeated, or run while its disk was unplugged.

**Cause.** The command fell back on the usual folder, and picked a purge there by its number alone. `--undo` did the same.

**Test.** `a_number_that_was_given_twice_never_leads_to_the_other_records_copy`, `no_history_deletes_another_records_copy_or_loses_track_of_one`, `the_copies_and_the_folder_of_0_6_0_undo_and_forget_rightly`

**Cost.** `withdrawals.json` has a new field, which 0.6.0 would drop. Each takedown reads the indices of the copies at hand.
