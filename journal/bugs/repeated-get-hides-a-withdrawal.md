# A repeated `get` hid a withdrawal

**Closed.** An independent test fetched a folder, withdrew one of its files, and fetched the folder again to the same place. `get` said "verified".

Only the nodes refused a withdrawn chunk, and `get` asks no node for what the disk has. The kind has four cases:

| the disk has | now |
|---|---|
| a whole withdrawn file, in a folder or alone | It is left out, named as still there, and the command fails. |
| a half file with the withdrawn chunk | The file is not finished, and the half file goes. |
| a file that was withdrawn and then removed from the collection | It is named with all else that the link lacks. `get` succeeds, as the target may be a folder of the user's own. |
| a withdrawn folder | It was named before too, as its page is read each time. |

`get` fetches the lists of takedowns when it first finds a chunk on the disk, so a fresh `get` costs nothing more. If no node gives them, those files count as left out.
It deletes nothing: the user's copy may be the last.

The tests are `a_repeated_get_names_what_has_been_withdrawn_or_removed_since` and `a_get_that_resumes_does_not_finish_a_file_whose_fetched_part_is_withdrawn`.
