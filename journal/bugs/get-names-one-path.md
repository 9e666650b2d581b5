# `get` named only the first path that it had left out

**P25. Fixed.** With several withdrawn records in a folder, `get` named one, "and 1 more", although it should name what is missing.

**How it showed.** The outside check fetched a folder with two withdrawn paths.

**Cause.** The error kept only the first path and a count.

**Fix.** It keeps them all, and `get` prints a line for each before it.

**Test.** `get_names_every_path_that_it_leaves_out`.

**Cost.** None.

## The attack

Only by reading. Paths are printed with their control characters escaped, and there are at most `--max-files`. If a page of a folder is withdrawn, that folder is named, as its entries cannot be known.
