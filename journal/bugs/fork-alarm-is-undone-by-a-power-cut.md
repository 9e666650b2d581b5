# A power cut undid a fork alarm

**Fixed.** Found by an independent test of disk faults. The old map was back, and `put` wrote again.

**Cause.** The map's renaming was not synced.

**Fix.** It is. A new alarm is also saved at once, and not up to ten seconds later.

**Test.** `what_get_and_the_map_call_done_is_synced`, which watches the calls and makes a sync fail.

**Cost.** One more sync for each saving.
