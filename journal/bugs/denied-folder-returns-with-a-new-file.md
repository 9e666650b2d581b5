# Adding a file to a denied folder brought the others back

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** `archive@1/private` was denied. After a file was added there, its old letter gave 200 in version 3.

**Cause.** A line covers the same path in the collection only if that has the same link. Otherwise the path counted as another one, and spared all that it reached.

**Fix.** For a line with the collection's name, a number and a folder, that path spares nothing, and is judged by its chunks. New and corrected files are served. Lines with a bare link keep the old rule, or a stranger's copy of a folder could take the real one down.

**Test.** `a_folder_that_is_denied_in_one_version_keeps_its_old_files_denied_when_it_changes`.

**Cost.** A corrected large file in such a folder is refused if it shares a chunk with the old one. A line for the file alone avoids that.

## The attack

An independent test of the fix found that any line which cannot be followed made the corrected folder undecided, and so the collection's top gave 503. Now only a line for that folder does.

It also showed that the bug stays if the line gives the folder by a link. That was [fixed later](folder-denied-by-link-returns-with-a-new-file.md).
