# `clear-alarm` delivered a killed purge

Found by a review of how notices are delivered, at 30235a48.

**How it showed.** A purge that was stored and had reached no node took effect with the next `clear-alarm`, and none of its checks were made.

**Cause.** The command signed on top of the folder's notice, and had its own way to look at the network's.

**Fix.** It shares that step with `withdraw`, which drops such a purge.

**Test.** `clearing_an_alarm_delivers_no_purge_that_was_killed_before_any_node_had_it`.

**Cost.** None.
