# A later purge deleted a file that an earlier one's undo needed

**Fixed.** [The catalog](../catalog-of-copies.md) keeps what each copy relies on until that copy is forgotten. An undo reads its records back, and `--forget` refuses if another copy's undo would lack a chunk.

**Found** by an independent test of the steward's commands. Two boxes shared a letter, and the second was purged and forgotten. The first box's undo then said that the nodes had it again, without the letter.

**Cause.** What a copy relied on was not noted for a grant's versions, was cut at 200,000 chunks, and was dropped by `withdraw --undo` or by forgetting another copy of the same record.

**Test.** `a_later_purge_leaves_what_a_copy_relies_on_however_that_was_made`, `a_copy_opens_whole_by_itself_and_one_that_is_lost_can_be_given_up`, `no_history_with_restored_folders_and_absent_disks_costs_another_record_a_byte`. No test has over 200,000 chunks.

**Cost.** A copy may be larger by 1,024 chunks, or twice as large. An undo reads a kilobyte of each shared chunk. While a thief's version is copied, no file of that version can be purged.
