# A new gateway served a denied folder at first

**Fixed for lines with a path.** An independent test of [the fix](folder-denied-by-link-returns-with-a-new-file.md) found it.

**How it showed.** It served the denied letter until it had read 100 versions.

**Cause.** A path that had not been looked for yet counted as sparing.

**Fix.** The line's path is undecided until one walk of the history has ended, and what it has spared until the next search has. A folder's own link tells no path, so there the gap stays, once for each gateway.

**Test.** `nor_does_a_new_gateway_serve_them_while_it_reads_the_history`.

**Cost.** That folder and its parent's listing give 503 meanwhile.
