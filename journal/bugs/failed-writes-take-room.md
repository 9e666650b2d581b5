# The chunks of failed writes take the room of saved ones

**P10. Partly fixed.** A chunk whose write failed is kept and repaired like any other, so in a full section it can leave saved chunks with fewer than five copies.

Still open: the writes that are under way when a publisher dies or finds no quorum leave their chunks for good, and in a full section that loses nodes those take room that saved chunks need. Expected to fail: `failed_writes_of_many_publishers_do_not_keep_saved_chunks_short_of_copies`.

**How it showed.** In the checker's run `full`, 610 of 2,790 saved chunks had four copies. They would have fitted, but 1,548 of the 4,421 chunks on the disks had never been acknowledged.

**Cause.** Holders store a chunk before the write is confirmed, and never hear how it ended. And a client went on sending new chunks to a section that it had just found without a quorum, so a gateway could fill the disks for as long as an outage lasted.

**Fix.** A client remembers in which sections its last round of confirmation failed, which takes 5 s. A new write there asks no holder until a round has succeeded, and otherwise fails with "no quorum" as before. So an outage leaves some seconds of each publisher's writes, however long it lasts.
Nothing is deleted. The test is `chunks_of_failed_writes_do_not_keep_saved_ones_short_of_copies`.

Where room does run out, `audit` used to advise waiting three minutes. It now names the holders that have no room, and says to add nodes or capacity (`holders_that_have_no_room_are_named`, `audit_says_when_a_holder_has_no_room`).
The network's page raises an alarm (`the_page_says_when_members_have_no_room_for_their_chunks`).

**Cost.** The first writes after a failed round take one round more, and their bytes no longer travel during the outage. `Stats` has a new field. It is the member's own word, so one liar can raise the page's alarm. It changes no verdict of an audit.

## Why no fix is possible

That is, no complete one. A publisher is told "saved" on its own machine, after the last message of the write. Take two runs in which the machine dies just before that, and just after. The nodes see the same in both,
and promise 1 makes them keep the chunk in the second. So they keep it in the first, however many messages a write has. Failed writes can therefore always take room, and only how much can change.

It could be made less. The client could have four holders store the proof of a write before it says "saved", and chunks without a proof could yield their room. That was not tried. It costs every write another round trip and another sync,
and to drop a chunk its holders would have to agree that no proof will ever come, while they change and three of them may fail. A mistake there loses saved data, where the bug only leaves it short of copies.
A failed write passes the same check for room as any other, so the section is no fuller than if it had succeeded.

## The attack

A second developer tried to stop a client for good, on six seeds of the simulator. After a failed round its section split, merged, did both while the client was idle, or was re-founded. The first write to each quarter of the addresses then succeeded within 2 s.
With one elder of four turned into a liar of a random kind, 48 times, every write succeeded, the slowest in 3.5 s. By reading, a waiting write asks for a round itself, and a round that succeeds clears all marks under the section's present prefix. Nothing broke.
