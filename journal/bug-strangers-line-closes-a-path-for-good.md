# A deny line for a stranger's link closes a path for good

**Fixed.** Found by an independent test of the mends.

**How it showed.** If a deny line gives `LINK/path` and LINK is withdrawn, a restarted gateway refuses that path in its own collection.

**Cause.** A line that is not resolved holds for its path, and one behind a withdrawn page never is.

**Fix.** A gateway keeps on disk what each line leads to, so a restart changes nothing. One that never knew looks whether the line's link was a folder of any version of its collection. If not, a line behind a withdrawn page holds only under that link.

**Test.** `a_line_behind_a_withdrawn_page_closes_only_what_is_known_to_be_its_own`.

**Cost.** If the stranger had the collection's own file at the same path, a new gateway cannot know, and serves it in the collection. It logs the line as a mistake. A new gateway whose `--collection` is a link has no history, and keeps the path closed.
