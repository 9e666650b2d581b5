# `node status` gave old news of updates

**Fixed.** A node said "release N is the newest" before a restart would have kept N, and all through the download of N+1.

**Who found it.** CI, where `nodes_whose_owners_agree_update_in_turn_and_no_read_or_write_fails` failed once. It killed a node that had reported its update, and started it again. The node said that it had the newest release, but that program had not been started.

**Cause.** A start takes back the choice of a program that has never been at work. That is noted up to two seconds after the node is healthy, but the news was written at once.
And the news stayed in its file until the next try at a release had ended, which can take hours. The log of that run is gone, so this order of events is inferred. Both halves were then shown directly.

**Fix.** The news is "is starting" until the start is noted, and "is out" as soon as a node hears of a newer release.

**Tests.** That test now also demands that a reported update is one that a restart keeps. `a_node_that_prepares_a_release_does_not_call_its_own_the_newest` has the other half. Both failed before the fix.

**Cost.** An update is reported up to four seconds later.
