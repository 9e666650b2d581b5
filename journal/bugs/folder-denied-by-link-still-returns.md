# A denied folder returns if the collection is given by a link

**Closed in 0.6.0,** where [a command resolves each denial once](../deny-list.md). The rest of this page is about the gateway that followed lines of text. An independent test of [the fix](folder-denied-by-link-returns-with-a-new-file.md) found it.

**How it showed.** `LINK/private` was denied, a file was added there, and a gateway with no earlier state started with the new link as `--collection`. It served the denied letter.

**Cause.** A link has no history. So nothing tells the collection's old folder from a stranger's that lists the collection's files at the same path.
A line with the folder's own link was also not enforced until a named collection's history had been read.

**Fix.** In both doubts the gateway now refuses. Without a history, the line's path spares nothing. And until the history has been read once, the collection's chunks that lie under a line are undecided.

**Tests.** `a_denied_folder_that_has_changed_stays_denied_in_a_collection_without_a_history`, `a_changed_folder_that_is_denied_by_its_own_link_is_not_served_while_the_history_is_read`.

**Cost.** If `--collection` is a link, a line for a stranger's `LINK/folder` also denies the collection's files that it has copied from that same folder. Deny his own files then.
With a name, a line for a stranger's link makes what he has copied give 503 while the history is read.

**What stays served.** A line for a whole version spares what a later version has, as that is how a thief's version is denied. So the script's mode `top` asked for too much.

## A folder's own link

Such a line has no path to go by. So without a history it spared the changed folder's files. An independent test of the fixes found the same with one lost version, and with a withdrawn one.

**Fix.** Without a whole history, the gateway looks for a folder that has all the denied folder's names, and over half of its bytes in unchanged entries. That path spares nothing, and the log says so.
Our first version missed a bag whose `data` had got a file, as a test of it found. So an entry with most of the bytes is now compared in the same way.
We rejected any shared entry as the sign, as every bag has the same `bagit.txt`, and a stranger's folder is made to share entries.

**Tests.** `a_denied_folder_that_has_got_a_file_stays_denied_although_no_version_shows_it`, `a_strangers_folder_with_a_file_of_his_own_is_no_earlier_state`, and `a_denied_bag_whose_data_has_got_a_file_stays_denied_and_no_other_bag_is`, which gets 200 for the letter with our first version.

**Cost.** One more walk of the collection's folders that are large enough. What the line shares with a collection that is a link gives 503 meanwhile. A stranger's folder that only selects or replaces a few of one folder's files gets the rest of them denied there, even after a passing outage, until its line is lifted.

**What stays open.**
- A folder that has since lost a name, or changed in most of its bytes or in several subfolders that have them, is not found. The first is exactly what a stranger's folder with a file of his own looks like: `a_denied_folder_that_has_lost_a_file_stays_denied_although_no_version_shows_it`.
- If the version with the folder is withdrawn, its page goes too. We built the search for that case as well, and the letter was still served for 13 of 15 s: a new gateway cannot learn what the folder had. Only closing the whole collection would hold:
  `a_denied_folder_that_has_changed_stays_denied_once_its_earlier_state_is_withdrawn`.

## Renamed while the gateway was off

**Fixed.** The same test found that a restarted gateway served such a folder under its new name until it had read the new versions, for 0.4 s on loopback. Any saved path had counted as "looked for".
Now only a look in this run ends the wait: `nor_is_one_that_was_renamed_while_the_gateway_was_off`. The cost: after each start, what such a line shares with the collection waits for that look.

## A test that failed by chance

`while_the_collection_is_searched_other_records_are_served_too` failed in 5 of 60 runs. Finding a line's folder in the collection made the gateway gather the line's chunks afresh, and all other records wait for those. Now only the search begins again.
