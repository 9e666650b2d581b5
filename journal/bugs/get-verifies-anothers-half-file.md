# `get` renamed another command's half file

**Fixed.** Found by an independent test of the commands. One of three overlapping runs said "verified" of a file with 76 of 80 MiB wrong.

**Cause.** Only folders were locked, and a half file was renamed by its name.

**Fix.** Each half file is locked, and no run touches a locked one. Before the renaming, the name must still lead to the open file.

**Test.** `a_second_get_of_a_file_touches_nothing_until_the_first_has_ended`.

**Cost.** A second `get` to the same file is refused.
