# A node on trial that had lost its journal waited for its disk

**Fixed.** Found by an independent test of updates. This round's wait for an unplugged disk had caused it.

**Cause.** The launcher took a folder without `journal.redb` for one that is away, and so hid the error that says what to do.

**Fix.** It looks for `format`, as the rest of the updater does.

**Test.** `a_program_is_not_blamed_for_its_death_if_its_disk_is_gone` had the same mistake. It now removes the whole folder for a lost disk, and keeps the lost journal as a further case. **Cost.** None known.
