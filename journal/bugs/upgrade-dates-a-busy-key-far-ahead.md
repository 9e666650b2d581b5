# An upgrade dates a busy key far ahead

**Fixed.** An independent test of upgrades found it.

**How it showed.** One write through 0.4.0 with a clock 1 s fast was followed by a burst. After the upgrade the key was dated 111 s ahead, and a sync skipped a correction.

**Cause.** Our own rule for times: an undated version that was no later than the bytes it replaced counted as from the next second. Once a key was ahead, each version added a second, however fast they came.

**Fix.** A path moves on to the next second only once for each second of the versions' own clock. Other versions add a millisecond, and share their second like any burst of `put`s.

**Test.** `a_burst_of_versions_adds_only_a_second_for_each_clock_to_the_lead_of_a_fast_one`. We first expected one second in all, but two clocks that take turns add one each.
An older test demanded a new second for each of two `put`s with the very same time, which is the bug. Its `put`s are now a second apart.

**Cost.** Two `put`s within a second share their date also while the key is ahead. A condition with that date counts the file as changed.

**A fault of the fix.** An independent test of it found that once a fast clock had taken its second, slower ones got none, although their `put`s were seconds apart. A slower clock now takes its seconds out of the faster one's.
Tests: `puts_that_are_seconds_apart_have_their_own_seconds_after_two_fast_clocks`, `a_slow_clock_that_writes_now_and_then_in_a_fast_ones_burst_adds_no_growing_lead`.
If two differently fast clocks have both written a key that a third had put further ahead, a true clock's `put`s still share a second.
