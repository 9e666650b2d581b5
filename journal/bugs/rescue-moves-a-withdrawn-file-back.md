# `rescue` moved a withdrawn file after naming it

**Fixed.** Found by an independent attack on these fixes. The named path did not exist.

**Cause.** Moving files out of a folder that was set aside ignored withdrawals.

**Fix.** A file with a withdrawn chunk does not move.

**Test.** `an_output_without_its_log_is_taken_up_and_a_withdrawn_last_copy_stays_where_it_is_named`.

**Cost.** None.
