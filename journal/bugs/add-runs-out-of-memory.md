# `put --add` ran out of memory

**Fixed.** Found by an independent test of the commands. 40,000 files of one byte took over 1 GiB, and Ctrl-C was ignored.

**Cause.** Each file was an edit of its own, and all their pages were kept. That loop never waited for anything.

**Fix.** `Edit::set_all` packs each page once, from the deepest folder up, and yields as it goes. A single change uses the same code.

**Test.** `many_paths_at_once_give_the_link_that_put_would`.

**Cost.** None. In one run on a busy machine, adding 400,000 empty files to 1,000 took 279 MiB and 45 s. In another, Ctrl-C ended it in 0.1 s.
