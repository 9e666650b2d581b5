# `get` was blocked by its own half files

**Fixed.** Found by an independent test of the commands. After any new version, 80 MiB never fitted a disk of 100.

**Cause.** A half file's name depends on the whole link, and old ones went only on success.

**Fix.** A run takes over the half file of the same path by renaming it, and checks its chunks as ever. If the disk is full, it removes those that it had no use for. It also keeps the mode of a file that it replaces, and refuses `-o FOLDER/` for a file at once.

**Test.** `a_get_of_a_later_version_goes_on_with_the_half_file_and_keeps_the_old_files_mode`.

**Cost.** None.
