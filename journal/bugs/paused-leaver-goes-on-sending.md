# A paused leaver went on sending

**Found by** an independent test of custody. `node pause` succeeded, and the node then sent 33 MB.

**Cause.** Handing over went before a pause, and can last for months.

**Fix.** A pause always holds. `node leave` ends one that came before it.

**Test.** `a_leaver_that_has_to_wait_can_be_paused`.

**Cost and limits.** After the pause the leaver proves everything anew. SIGUSR1 alone no longer ends a pause.
