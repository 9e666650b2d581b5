# A failed `audit --sha256` destroyed the earlier list

**Fixed.** Found by reading, after a lead from an independent test of the commands.

**How it showed.** The list lost the checksums of just those files that had gone missing, or all that came after a failed read.

**Cause.** The file was emptied before anything was read.

**Fix.** The list is made in a temporary file, and only a whole one replaces an earlier list.

**Test.** `the_fixity_report_names_each_damaged_file_and_its_checksums_match_the_originals`.
