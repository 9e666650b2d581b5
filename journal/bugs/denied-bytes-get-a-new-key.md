# Denied bytes could get a new S3 key

Found by an independent test of S3, at 71c9db53.

**How it showed.** While a page under a deny line was on no node, a write of a file under it got 200. The new path then spared it.

**Cause.** Writes waited for only one attempt at each line, so that a lost record would not stop them for good.

**Fix.** That exception now holds only for lines outside any collection, and for names that have no version. While a line within a name cannot be followed to its end, writes get 503.

For a line with a bare link whose pages are lost, nobody can tell which bytes it means. Writes wait for that too if [the collection has had the folder](folder-denied-by-link-returns-with-a-new-file.md). Otherwise they can still be written.

**Test.** `nothing_gets_a_new_path_while_a_line_in_the_collection_cannot_be_read`.

**Cost.** A page under such a line that is lost for good stops S3's writes until the line is replaced.
