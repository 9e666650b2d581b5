# `--exclude` with a whole path only warned, if the folder was spelt otherwise

**Fixed.** Found by an independent test of the commands. With `put ../scans`, the file was published.

**Cause.** The guard compared text.

**Fix.** Any start of the pattern that leads to the folder on disk counts as its name.

**Test.** `a_pattern_with_a_whole_path_does_not_let_its_file_out_however_the_folder_is_reached`.

**Cost.** None.
