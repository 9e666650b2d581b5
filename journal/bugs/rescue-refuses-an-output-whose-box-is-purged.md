# `rescue` refuses an old output of which all is purged

Found by an independent test of the mends.

**How it showed.** `rescue` refuses an output of 0.4.0 whose files all lie in purged folders. Give it a new one.

**Cause.** No file is left to tell it from a user's folder by. 0.4.0 does not have it.

**Fix.** The files themselves tell. The folder is taken up if some of their chunks are on the lists of takedowns, and all others are on the nodes' disks.

**Test.** `an_output_without_its_log_is_taken_up_although_all_of_it_is_purged`

**Cost.** Those files are hashed once more. A user's folder that has only the purged originals is taken up too: it is set aside and named, and nothing in it is deleted.
