# Three liars keep a chunk from its holders

**P35. Open.** A node that stays does not hand an extra copy over if three holders say that they have the chunk.

Still open: if a chunk's only copies are on nodes that are no longer its keepers, three lying holders that say they have it keep it from the other two, though no copy is deleted. Expected to fail: `a_chunk_crosses_although_three_of_its_holders_say_that_they_have_it`.

**How it showed.** By reading, in the [review of custody](custody-review.md#not-fixed), and then in the simulator. A split left a chunk's copies in the other half. Ten minutes later its two honest holders still lacked it, and readers do not look where it is.

**Cause.** `handoff` is content with three holders' yes to `Has`, which needs no proof. A leaver wants four, and deleting takes five proofs, so the copies stay.

**Not fixed.** To want four always would push every extra copy, after an ordinary outage, to holders that are fetching it anyway. A node could instead ask again after the three minutes of repair, and send the chunk to a holder that still lacks it. That has not been tried.
