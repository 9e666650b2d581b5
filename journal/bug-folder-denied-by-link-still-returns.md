# A denied folder returns if the collection is given by a link

**Fixed.** An independent test of [the fix](bug-folder-denied-by-link-returns-with-a-new-file.md) found it.

**How it showed.** `LINK/private` was denied, a file was added there, and a gateway with no earlier state started with the new link as `--collection`. It served the denied letter.

**Cause.** A link has no history. So nothing tells the collection's old folder from a stranger's that lists the collection's files at the same path.
A line with the folder's own link was also not enforced until a named collection's history had been read.

**Fix.** In both doubts the gateway now refuses. Without a history, the line's path spares nothing. And until the history has been read once, the collection's chunks that lie under a line are undecided.

**Tests.** `a_denied_folder_that_has_changed_stays_denied_in_a_collection_without_a_history`, `a_changed_folder_that_is_denied_by_its_own_link_is_not_served_while_the_history_is_read`.

**Cost.** If `--collection` is a link, a line for a stranger's `LINK/folder` also denies the collection's files that it has copied from that same folder. Deny his own files then.
With a name, a line for a stranger's link makes what he has copied give 503 while the history is read.

**What stays served.** A line for a whole version spares what a later version has, as that is how a thief's version is denied. So the script's mode `top` asked for too much. Without a history, a changed folder's own link has no path to go by either, and the log says what it spares.

## A test that failed by chance

`while_the_collection_is_searched_other_records_are_served_too` failed in 5 of 60 runs. Finding a line's folder in the collection made the gateway gather the line's chunks afresh, and all other records wait for those. Now only the search begins again.
