# Reader stops writes after a few megabytes

Found by an independent test of the mends to the fixes.

**How it showed.** At nodes with an allowance, one reader can leave a publisher only a few megabytes of the hour.

**Cause,** by reading. `room_to_offer` takes what the publisher has sent from its share twice. 0.4.0 does not have it.

**Fix.** The node counts the chunks that it has invited and not yet got, and keeps room back only for those. The old reserve stays as a bound, as a publisher need not send what it has asked about.

**Tests.** `one_reader_leaves_a_publisher_room` now demands a sixth of the hour, and not one chunk. `a_publisher_who_sends_what_it_is_offered_sends_no_rubbish` asks about each of its eight chunks, as real publishers do, and keeps its bounds.
