# A search missed, for good, a text that was corrected while it was indexed

**Fixed.** Found by an independent test of the clients. No word of the file found it, old or new, and the answer said that it was complete. 0.4.0 has this too.

**Cause.** A new version's differences name only the files that changed. A folder above them that was not yet listed kept its old link, and listing it put the old files back.

**Fix.** Such a folder gets its new link in the same commit. Indexes are made anew, as any may be wrong.

**Test.** `a_version_may_come_at_any_step_of_indexing_the_last`, which fails without the fix. A test of the fix found that the index stopped for good if such a folder was gone and had a twin in another spelling. It is now made anew then (`it_may_remove_a_folder_whose_twin_changes`).

**Cost.** A folder of which a page is taken down is read again at each version that changes something in it.
