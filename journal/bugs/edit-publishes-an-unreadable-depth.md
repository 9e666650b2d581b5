# An edit published a version too deep to read

**Fixed.** Found by an independent test of the commands. `mv` put a folder 100 deep under 30 others.

**Cause.** Only the path was counted.

**Fix.** The commands walk the folder too, unless it has too few items or moves no deeper.

**Test.** `a_folder_fits_a_path_exactly_if_get_opens_all_of_it_there`.

**Cost.** The pages of a large folder are read once more.
