# `rescue` wrote nothing of a collection that is larger than the disk

**Fixed.** Found by an independent test of rescues and upgrades. What the folders had of it would have fitted.

**Cause.** It used the check of `get`, which demands room for the whole link.

**Fix.** Such a link is written last, as far as the chunks go. Last, as a made-up one could fill the disk.

**Test.** `what_there_is_of_a_collection_is_written_although_all_of_it_would_not_fit`.

**Cost.** The disk may fill, which ends the run. It must still have 4 KiB for each of the collection's items.
