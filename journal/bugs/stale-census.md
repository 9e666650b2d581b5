# The judge took an old map for the truth

**Who found it.** An independent test of `drops`, at seed 50001.

**How it showed.** The verdict said that dead adults had stayed for three minutes (D1, D6). The nodes' logs show that they had long been removed.

**Cause.** A census goes by the last map that `status` has given, and `status` had failed for minutes. That failure was not judged at all.

**Fix.** If `status` has failed since, and an entry had ended that map over 20 s before, the run breaks D53, and who is an adult is not judged. Every failed `status` is counted in a note.

**Test.** `status_fails` in `doctor.py`. A run of `drops` 9101 on 0.4.0 now says "it has failed 11 times in 257 s", where the old rule would have named 30 dead adults.

**Cost.** Holders are still reckoned by the old map, among the nodes that run. Such a run fails either way.
