# A mirror gave up files that the network had lost

**Fixed.** Found by an independent test of the mirror, in three ways:

- The network lost a box's page, and staff removed or renamed the box. The mirror moved its last copy out.
- One lost page of version 2 cost all of `NAME@1/`, although the network had version 1 whole.
- After a re-founding had undone a version, deleting a damaged index made the mirror follow the network back.

**Cause.** The rows of `NAME/` went at once, and those of `NAME@N/` came only from the network, all or none. Only the index knew the versions.

**Fix.** [The mirror makes a lost page again from its own rows](../mirror-keeps.md). A page that it cannot make affects only its own folder, and the files that it may have stay. A new index learns the versions, links and files from the lists and the disk.

**What remains.** If a file lies in a folder that is withdrawn, and an earlier version has it under a lost page, it goes to the shelf. It is named and kept there.

**Test.** `a_folder_that_the_network_has_lost_stays_when_it_is_renamed`, `a_lost_folder_whose_pages_cannot_be_made_again_keeps_its_files`, `an_unread_page_affects_only_its_own_folder…`, `a_new_index_keeps_an_undone_version…`.

**Cost.** A name's plans are now stored all at once, so a run that is killed while it plans begins that again.
