# `rescue` hid an error in listing a disk

**Fixed.** Found by an independent test of rescues and upgrades. With one I/O error it wrote none of five records, and exited with 0.

**Cause.** Of three listings, only the first looked at errors.

**Fix.** All go through one function, which keeps each error for the report. The run goes on, and then fails.

**Test.** `a_folder_that_cannot_be_listed_fails_the_rescue_and_costs_no_other_file`.

**Cost.** None.
