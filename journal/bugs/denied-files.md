# A denied folder's files were served by their own links

**W13. Fixed.** A gateway served the files of a denied folder by their own links until it had read the folder, and for good if the line was added while the folder was withdrawn.

**How it showed.** With a new line, and nodes that were frozen or a folder's page that was lost, a file gave 451 by its path and 200 by its link. And after `withdraw --undo`,
a folder that had been denied meanwhile was served file by file, with no mistake counted.

**Cause.** The gateway allowed every chunk that it had not found under a line yet. And it took a withdrawn manifest for the end of a line, and did not look again when the withdrawals changed.

**Fix.** One rule: while any line has not been followed to its end, nothing outside the collection is served, as nobody can know what lies under that line. The gateway remembers on disk which lines
it has followed, and which withdrawn chunks it met under each. Once one of those is no longer withdrawn, the line counts as new, in the same moment in which that chunk could be served again.
Any change of the withdrawals has the lines followed again.

Two things keep the closure short. A request waits up to three seconds for it to end. And a new line of under 200,000 chunks is read first, and only its chunks are held back while the collection is searched.

**Tests.** `denied_files_served_after_start` and `deny_line_under_withdrawal`. Two tests that ran a list without following it were [changed](../changed-tests.md#the-last-round).

**Cost.** A new line with a lost manifest closes all but the collection's newest version, until the operator replaces the line with its files' links. The log says so, and it counts as a mistake.
A new line's manifests are read twice. The `.denied` file has a new format.

## The attack

Both of the reviewer's scripts pass. But a file that a new version put under a `NAME/path` line was served by its own link until the line had been followed again, and for good if that version could not be read.
So was a file that the collection had spared, and then dropped. Both are fixed, in `deny/moves.rs`.

- A line with a name counts as followed only up to a version. From the moment at which the gateway sees a later one in a section's state, the line is unfinished, and so it is after a start until the name has
  been looked up. The search of the collection may take hours, so beside it each new version is looked at at once. If the path leads to nothing new, the line is finished within the three seconds that a request waits.
  Otherwise the search begins again, and holds the new chunks back first. A line that is taken out but still in force follows new versions too, and so does one whose name a re-founding has set back.
- The gateway remembers the chunks that were spared, so a lost manifest of the line no longer hides them. When the collection moves, they give 503 outside it until the two versions have been compared. Those under a path that
  has gone stay so until the next search has ended.

Tests: `a_new_file_under_a_named_line_is_not_served_while_its_version_is_unread`, `a_new_file_under_a_named_line_is_not_served_for_a_moment_nor_after_a_restart`,
`new_versions_close_nothing_else_while_the_collection_is_searched`, `a_file_that_the_collection_stops_sparing_is_refused_although_its_line_cannot_be_read` and
`a_file_that_the_collection_stops_sparing_is_not_served_while_that_is_searched_again`.

It costs availability. A version that cannot be read, of a name that has a line, closes all but the collection until the operator replaces that line. Its publisher can do that on purpose. Removing one bag makes a `bagit.txt`
that a line has too give 503 outside the newest version, until the next search has ended. The `.denied` file has a new format again.

Only 200,000 spared chunks of a line are remembered. A line with more, such as a stranger's folder that lists the whole collection, covers one that is dropped only after the next search. The gateway learns of a version as it
follows names, so up to five seconds late, and not while it cannot reach the name's section.

## The second attack

The collection is served while a line is unfinished, and a `NAME/path` line judged only requests by name. So a new file at that path was served under the new version's link, as `/a/LINK/path`, until the line had been followed there.
The newest version's link is now judged as its name is. Test: `a_new_file_under_a_named_line_is_not_served_under_the_collections_new_link`, which was seen to fail first. The rest of `deny/moves.rs` was only read.
