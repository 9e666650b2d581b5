# A resting node left without proofs

**Found by** an independent test of custody. On a node that had stepped aside for the month, `node leave` succeeded and asked nobody.

**Cause.** The standing `Left` was remembered through the rest.

**Fix.** That shortcut is gone. The node rejoins to get fresh proofs. With no traffic left it waits, and the command, the status and the page say why.

**Test.** `a_node_that_has_stepped_aside_leaves_for_good_only_on_the_network`.

**Cost and limits.** Such a leave takes an admission, and some of the allowance's last 8%.
