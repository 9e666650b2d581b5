# Reader stops writes after a few megabytes

Found by an independent test of the mends to the fixes.

**How it showed.** At nodes with an allowance, one reader can leave a publisher only a few megabytes of the hour.

**Cause,** by reading. `room_to_offer` takes what the publisher has sent from its share twice. 0.4.0 does not have it.

**Open.** No fix has been tried yet.

**Test.** `testing/known-bugs/custody/reader-stops-writes-after-a-few-megabytes.py`.
