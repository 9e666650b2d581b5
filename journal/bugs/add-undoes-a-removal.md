# `put --add` undid a colleague's removal

**Fixed.** Found by an independent test of the commands. A file that was removed or renamed during the transfer came back.

**Cause.** Any path that was empty counted as foreseen.

**Fix.** Each path that the addition sets must have what it had in the base. And no change makes a folder again that has gone since.

**Test.** `a_put_undoes_nothing_that_was_published_since_its_first_run_began`.

**Cost.** A lookup for each added path, if others have touched the folder.
