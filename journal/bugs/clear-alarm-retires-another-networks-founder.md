# `clear-alarm` retired another network's founder

Found by an independent test of the operator's tools, at 71c9db53.

**How it showed.** With a trial network's ticket it exited with 0. The true founder's key could then never be retired, and a copy of its folder had a write acknowledged that the network lacks.

**Cause.** It never compared the ticket with the folder, and retired only while nothing was retired.

**Fix.** It refuses another network's ticket. It asks whether *this* network's first term is retired, and replaces any other terms, so a network that has had the slip is mended by running it again. The other commands were read for the same mistake: each compares the ticket, or checks a signature of the folder's network.

**Test.** `no_other_networks_founder_is_retired_and_one_that_was_does_not_spare_ours`.

**Cost.** None. The mend needs a map that leads from the genesis, like any retirement.
