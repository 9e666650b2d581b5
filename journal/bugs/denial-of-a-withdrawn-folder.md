# Denying a withdrawn folder without the steward's key misses some of its files

**Open.** Found by [an independent test](../checks/0.6.0-deny.md). The command fails, and says so. A file that the withdrawal has spared stays served by its own link. After an undo, so does any of the folder's files where another folder has it, until the command is repeated.

**Cause.** Only the folder's pages name its files, and nodes give a withdrawn page to nobody but the steward. So the command cannot know them. `--steward` reads them, now also while the allowances are used up.

**What is left to try.** A gateway could finish an incomplete denial once the pages return. It would need the command's whole search for what is spared, and the flags that the list does not store, or else it would close every bag's `bagit.txt`.
That is [the design that was taken out](../deny-list.md), and the files would still be served while it searched. It has not been built.

**Test.** `a_folder_that_is_denied_while_withdrawn_has_all_its_files_refused_after_the_undo` is expected to fail.
