# A complete search gave one of two twins

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** Two files differed only in how an accent of their names is stored.

**Cause.** Hits were merged by their canonical paths.

**Fix.** That rule is gone.

**Test.** `both_twins_are_hits`.
