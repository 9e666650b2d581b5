# An updated node ended when its disk was unplugged

**Found by** an independent test of updates and the node's folder. Its program died of SIGBUS, and the launcher blamed the release and ended.

**Cause.** The program runs from the node's disk, and the launcher never waited for that.

**Fix.** If the folder has been away during a run that ends badly, the launcher waits for it and starts the same program again.

**Test.** `a_program_is_not_blamed_for_its_death_if_its_disk_is_gone`.

**Cost and limits.** The launcher is the installed program, so this needs an upgrade by hand.
