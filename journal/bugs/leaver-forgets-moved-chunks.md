# A node whose `chunks` was moved away left at once

**Fixed.** Found by us while [testing a failing disk](leaver-skips-unreadable-copies.md#the-command-ends), and listed by an independent reading of this journal.

**How it showed.** The node started again with an empty folder, and `node leave` succeeded with nothing handed over. Its owner would then delete what may be last copies.

**Cause.** A leaver owed proofs only for the files that it could see.

**Fix.** It also owes them for each chunk that its index lists and that has vanished, unless that is taken down. If too few others have one, `node leave` names it and exits with 3, as for an unreadable copy.

**Test.** `a_leaver_owes_proofs_for_the_files_that_have_vanished`.

**Cost.** A node cannot tell a moved file from a deleted one. So one that has really lost a last copy does not finish leaving until that chunk is put again, or given up with `steward withdraw --chunks`. The first fix accepted only a purge, which an independent test showed to be impossible for such a chunk.
