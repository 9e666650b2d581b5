# Undoing `--written-by` left a record broken

**Found** by an independent test of the operator's tools. A bag that was withdrawn meanwhile kept the `bagit.txt` of the grant's own bag down, and the undo did not say so.

**Cause.** The grant's register spared nothing while it was withdrawn, and an undo gave shared chunks back only for a path.

**Fix.** It does so for the records in the grant's register too.

**Test.** `a_grants_bag_comes_back_although_another_was_withdrawn_meanwhile`

**Cost.** The undo reads those records' manifests once more.
