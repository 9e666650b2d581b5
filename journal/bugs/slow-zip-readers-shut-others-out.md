# 220 slow readers of ZIPs shut all other ZIPs out

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** A small cached ZIP was refused 15 times of 15.

**Cause.** Each ZIP kept 2 MiB for its directory.

**Fix.** [The directory is in a file](large-zips-cut-each-other-off.md), and a ZIP borrows nothing.

**Test.** `a_crowd_of_unread_zips_leaves_memory_for_a_fast_reader`.
