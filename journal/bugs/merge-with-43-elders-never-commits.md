# A merge with 43 elders never committed

**Found** by an independent test under load. The 43 elders that had to commit a merge shared one core, on which they admitted a joiner in seconds. The commit never came, the sibling stayed sealed, and writes failed.

**Cause.** An elder works out its next change after each report, and each elder repeats its report every second. For a commit that included a trial draft, to see whether a permit is missing,
which verifies two quorums' signatures. So each elder verified some 1,800 a second, and had no time left to vote.

**Fix.** An elder remembers for the slot that a seal has passed that trial. No other change is drafted before it is proposed.

**Test.** `elders_do_not_verify_a_merges_commit_again_for_each_report_that_is_repeated`.

**Cost.** None. A captured sibling that withholds its permit is still tried anew each time.
