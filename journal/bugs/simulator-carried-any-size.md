# The simulator carried messages of any size

**J2. Fixed.** The simulator did not enforce the limit on a message's size, so no sweep could find what the real transport would refuse.

**How it showed.** An outside review found [a padded entry](padded-entry.md) and [a crowded section](crowded-section.md) by reading. Both would have passed every seed.

**Cause.** The limit was only in `FrameHeader::decode`, which the simulator does not run.

**Fix.** `World::send` applies the same two limits: one for the whole message, and one for all but its chunk. A liar's message that is too large is dropped.
An honest host's is a broken promise, `Violation::TooLarge`, so that it cannot pass for a lost message.

**Test.** `the_simulator_carries_no_message_that_the_transport_would_refuse`. Without the fix of the padded entry, that bug's test ends in the new violation.

**Cost.** None. The sweep's own liars still make no large messages.

## The attack

The test fails without the fix. The simulator still differed in one limit: it carried a note however long that took. It now gives one up when the transport would, which has shown [another bug](large-notes-never-arrived.md).
