# A date before 1970 aborts a node (open)

**Found by** an independent test of clocks, with a library that fakes the date. Linux's own clock does not take such a date.

**Cause.** At each handshake, rustls's default clock unwraps the time since 1970.

**Not fixed.** Our code does not build the transport's TLS settings, where another clock would be named. No fix was tried.

**Test.** `testing/known-bugs/disks/date-before-1970-aborts-a-node.py`.
