# A denied folder returns if the collection is given by a link

**Open.** An independent test of [the fix](bug-folder-denied-by-link-returns-with-a-new-file.md) found it.

**How it showed.** `LINK/private` was denied, a file was added there, and a gateway with no earlier state started with the new link as `--collection`. It served the denied letter.

**Cause.** A link has no history. So nothing tells the collection's old folder from a stranger's that lists the collection's files at the same path, and a line for that must not take the collection down. Give `--collection` as a name, or deny the files.

A line for a whole version also spares what a later version has. That is meant: it is how a thief's version is denied.

**Test.** `testing/known-bugs/gateway/folder-denied-by-link-still-returns.py`.
