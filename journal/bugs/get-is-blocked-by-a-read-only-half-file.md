# A read-only half file blocked `get`

**Fixed.** Found by an independent attack on these fixes. A run was killed in its sync.

**Cause.** The half file got the old file's mode before that.

**Fix.** It gets it after the renaming.

**Test.** `what_get_and_the_map_call_done_is_synced`.

**Cost.** A power cut may leave the default mode.
