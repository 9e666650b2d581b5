# Withdrawn names stayed in the search's index

**Fixed.** Erasing reads nothing from the network, and waits for no read.

Found by an independent test of the volunteers' allowances. A folder was withdrawn after bulk readers had used up the hour. Searches showed no hit, but its files' names stayed in `--index-dir`, also once the allowances were back.

**Cause.** An index kept each folder's first link, so it read the newest version to learn which folders were withdrawn. It took a refused read for "not withdrawn", and noted the takedown as done. Erasing also waited for any batch of reads, and those waited for a quiet gateway.

**Fix.** Each new version now gives the folders above its changes their new links, so the index knows by itself which are withdrawn. A new takedown ends any reading that is under way. If erasing has failed for 40 s, as on a full disk, the index is made anew.

We did not just retry the read. An allowance can be gone for weeks, and the promise is a minute. Nor did we drop every folder that could not be read, as one withdrawn file would then cost the index of all around it.

**Cost.** The format of indexes has changed, so each is made anew once. A new version reads the pages of its changed folders twice. A takedown discards the batch that is being read, of up to 32 MiB.

**Tests.** `withdrawn_names_leave_the_disk_while_reads_fail_or_hang`. `a_search_has_all_hits_or_says_that_it_may_not_whichever_read_fails` fails each read of a new version in turn.
