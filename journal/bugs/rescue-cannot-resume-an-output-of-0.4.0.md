# `rescue` refused an output of 0.4.0

**Fixed.** Found by an independent attack on these fixes. It filled no gap there.

**Cause.** That has [no log](rescue-second-run-puts-old-files-back.md).

**Fix.** A folder is taken into the log if one version has every file in it.

**Test.** `an_output_without_its_log_is_taken_up_and_a_withdrawn_last_copy_stays_where_it_is_named`.

**Cost.** It is hashed for each version that is tried.
