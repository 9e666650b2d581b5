# `put --exclude '**/work/**'` was refused under any folder called `work`

**Fixed.** Found by an independent test of the clients. 0.4.0 has this too.

**Cause.** A pattern that excludes nothing is refused if it would match from above the top, as it was probably begun there by mistake. A leading wildcard can match any folder above.

**Fix.** A reading by which the pattern would leave out every file is not taken for the one that was meant.
`*/*.txt` is still refused if only the top has texts: that may well be the mistake, and what is saved cannot be taken back.

**Test.** `a_pattern_that_matches_a_folder_above_the_top_is_no_obstacle`. **Cost.** `put box --exclude 'box/*'` now only warns that it excludes nothing.
