# A lost record closed its name or register

**Fixed, while the section has the entry.** Independent tests of the steward's commands and of registers had found these, and they were known issues.

**How it showed.** With the newest version's record on no node, nothing could be read or published under that name, and a register took no more links.

**Cause.** The next version needs that record's pointers. To let it do without them would let a thief unlist all earlier ones.

**Fix.** The entry that has decided a version holds its whole record. So each command that edits, and each listing, looks for a lost one in the section's history, and saves it again. A register that the steward has given up is left so.

**Tests.** `an_edit_brings_back_the_newest_versions_record_even_if_that_has_been_given_up`, `a_register_whose_newest_record_is_lost_goes_on`.

**Cost.** One more read for each edit. The record gets the stamp of the grant that mends it.

**What is left.** Nodes keep 6,144 entries, which is a month, or under two hours beside a name with a version each second. Readers and S3 mend nothing.
`a_name_whose_newest_record_is_lost_goes_on_although_its_entry_is_dropped` is expected to fail.
