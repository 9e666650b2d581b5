# An upgrade dates a busy key far ahead

**Open, and no fix has been tried.** An independent test of upgrades found it. One write through 0.4.0 with a clock 1 s fast was followed by a burst. After the upgrade the key was dated 111 s ahead, and a sync skipped a correction.

This round's rule for times caused it: 0.4.0 does not have it. It has no test yet.
