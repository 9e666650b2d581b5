# A resumed `put` undid a colleague's correction

**Fixed.** Found by an independent test of the commands. It was interrupted, and run again as it advised.

**Cause.** Each run took the newest version as its base.

**Fix.** A `put --into` of a path keeps its base beside the map, until it has published or has told of a conflict. Only changing the advice was rejected, as scripts do not read it.

**Test.** `a_put_undoes_nothing_that_was_published_since_its_first_run_began`.

**Cost.** A synced file for each such command. One that is run again weeks after a failure may be refused once. Standard input, `cp` and `restore` begin anew.
