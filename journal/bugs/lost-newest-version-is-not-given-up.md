# A lost newest version could not be given up

**Found** by an independent test of the fixes to purges. `withdraw --chunks` took its record, and `audit` went on failing.

**Cause.** [The fix for earlier versions](lost-record-is-not-given-up.md) left the newest record due, although no later version can follow it.

**Fix.** Every version's record is due only until it is withdrawn.

**Test.** `so_does_that_of_the_newest_version`

**What is left.** That name stays closed. Its versions open by their links, and can be copied to a new name.
