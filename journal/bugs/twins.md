# The same `rm`, run twice, removed both twins

**Fixed.** Found by the attack on [accents](../accents.md). It was a known issue.

**Cause.** Once one twin is gone, its path matches the other.

**Fix.** If the path of an `rm` or `mv` is not spelt as it is stored, all versions are searched. If it meant another entry in any, or one cannot be read, the command refuses. Demanding the exact spelling was rejected, as nobody can type a Mac's.

**Test.** `a_removal_that_is_run_twice_leaves_the_other_twin`, now on the real commands, as an edit alone has no history.

**Cost.** Such a command reads the whole history. Where a version is lost or withdrawn, the name must be copied from `ls`. An independent test of the fix found that one withdrawn version refused every such name. Now it refuses only those that every later version has: a file that came later is not what a twin's removal has left (`a_withdrawn_version_hides_no_twin_of_a_file_that_came_later`). The others are **open** (`nor_of_one_that_came_with_the_very_next_version`): only the withdrawn pages say whether there was a twin, and in doubt we refuse. The first fix read only 100 versions, and a repeat after more still took the twin.
