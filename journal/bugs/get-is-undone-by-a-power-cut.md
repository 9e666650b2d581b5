# A power cut undid a verified `get`

**Fixed.** Found by an independent test of the commands. An image of the disk from just after the command had the old file.

**Cause.** No folder was synced.

**Fix.** Each is, once, at the end, and so are those above that `get` has made.

**Test.** `what_get_and_the_map_call_done_is_synced`, which watches the calls and makes a sync fail.

**Cost.** A sync for each folder.
