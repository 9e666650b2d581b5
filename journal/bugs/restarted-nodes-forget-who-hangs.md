# Restarted nodes forgot who hung in a bad release

**Narrowed.** Found by an independent test of updates. Two of 12 nodes hung in a release, and were removed. Five others were rebooted, and each then took it too.

**Cause.** This round's bound counts the adults against the most that there have lately been, and kept that number only in memory.

**Fix.** A node that updates itself keeps it in `update-peak`, and goes by it for a quarter of an hour after a start. A node that joins or agrees only afterwards still counts from then.

**Test.** `they_still_do_after_a_restart`. **Cost.** After a start, an update waits for that long if the section has shrunk meanwhile.

**What is left.** A test of the fix kept the nodes off until they were removed, as any real reboot does. Then 4 of 12 hung, where 6 had. A node that is joining or a newcomer takes no turn, since an outdated one could otherwise never get in.
`a_node_that_has_joined_again_waits_for_them_too` is its expected failure.
