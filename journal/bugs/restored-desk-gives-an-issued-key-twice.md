# A copy of a desk gave an issued key twice

**Found** by an independent test of the operator's tools. A copy set its stock aside, but gave a second machine the key of an invite that had been used since. A copy by hard links was not noticed at all.

**Cause.** The keys' halves in `issued` stayed where they were, and a hard link keeps the mark's id.

**Fix.** A copy sets those halves aside too, and their invites count as used. The mark also has the folder's id, and is made anew for each key.

**Test.** `a_copy_gives_no_key_that_the_original_may_have_given_and_replaces_that_invite`

**Cost.** After a move to another disk, staff move the files of two folders back, or those volunteers must have their invites replaced.
