# A night ended a release's trial

**Fixed.** Found by an independent test of the operator's tools.

**How it showed.** A volunteer switched off just after an update that crashes. Next morning the node ended at every start, and never went back.

**Cause.** The trial went by the date of the program's first start.

**Fix.** It ends only after ten minutes of one run without a pause, which the file `passed` then records.

**Test.** `a_night_with_the_machine_off_is_no_part_of_a_trial`.

**Limit.** The launcher is the installed program, so this holds once its owner has installed this release by hand.
