# A paused node does not leave on an older command or a signal

Found by an independent test of the node's fixes. 0.4.0 does not have it.

**How it showed.** 0.4.0's `node leave`, which a node that has updated itself keeps, left it paused and blamed its traffic.

**Cause.** Since [a pause holds for leavers](bug-paused-leaver-goes-on-sending.md), only the new command ends an earlier pause.

**Open.** No fix has been tried yet. The earlier fix stays, as a leaver that ignored a pause spent its owner's traffic, and `node resume` ends this.

**Test.** `testing/known-bugs/custody/paused-node-does-not-leave.py`.
