# `restore` undid a change of metadata

**Fixed.** Found by an independent test of clients and connectors. S3 had acknowledged it while a whole version was being checked.

**Cause.** Only the files were compared with the base.

**Fix.** A whole `restore` compares the attributes too.

**Test.** `a_whole_restore_does_not_go_over_a_change_of_metadata`.

**Cost.** None.
