# A denied folder's files were served by their own links

**W13. Partly fixed.** A gateway served the files of a denied folder by their own links until it had read the folder, and for good if the line was added while the folder was withdrawn.

Still open: A file that a new version puts under a denied `NAME/path`, or that the collection has stopped sparing, is served by its own link until the gateway has read the manifests again, so deny such a file's own link too. Expected to fail: `a_new_file_under_a_named_line_is_not_served_while_its_version_is_unread`.

**How it showed.** With a new line, and nodes that were frozen or a folder's page that was lost, a file gave 451 by its path and 200 by its link. And after `withdraw --undo`,
a folder that had been denied meanwhile was served file by file, with no mistake counted.

**Cause.** The gateway allowed every chunk that it had not found under a line yet. And it took a withdrawn manifest for the end of a line, and did not look again when the withdrawals changed.

**Fix.** One rule: while any line has not been followed to its end, nothing outside the collection is served, as nobody can know what lies under that line. The gateway remembers on disk which lines
it has followed, and which withdrawn chunks it met under each. Once one of those is no longer withdrawn, the line counts as new, in the same moment in which that chunk could be served again.
Any change of the withdrawals has the lines followed again.

Two things keep the closure short. A request waits up to three seconds for it to end. And a new line of under 200,000 chunks is read first, and only its chunks are held back while the collection is searched.

**Tests.** `denied_files_served_after_start` and `deny_line_under_withdrawal`. Two tests that ran a list without following it were [changed](changed-tests.md#the-last-round).

**Cost.** A new line with a lost manifest closes all but the collection's newest version, until the operator replaces the line with its files' links. The log says so, and it counts as a mistake.
A new line's manifests are read twice. The `.denied` file has a new format.

## The attack

Both of the reviewer's scripts pass. Reading found two cases in which a file's own link is served for longer. If a new version puts a new file under a `NAME/path` line, its own link works until the line has
been followed again, as it did before that version. And a file that the collection spared, and then drops, stays served while the line's manifest cannot be read. The log counts that as a mistake.

The first case has since been run. While the new version's top folder is unavailable, the file is served for as long as that lasts, because the line counts as followed once and for all. The second was only read.
No fix has been tried. A named line could count as followed only up to a version, but each version of that name would then close all but the collection for a moment.
