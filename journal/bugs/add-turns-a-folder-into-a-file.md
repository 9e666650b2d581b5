# `put --add` published a scan under the name of its folder

**Fixed.** Found by an independent test of the commands. A colleague had renamed the folder meanwhile.

**Cause.** That of [the undone removal](add-undoes-a-removal.md).

**Fix.** The same.

**Test.** `a_put_undoes_nothing_that_was_published_since_its_first_run_began`.

**Cost.** None more.
