# A publisher takes the room that is kept for repair

**S15. Open.** A publisher whose client does not ask first can fill the tenth of each disk that a full section keeps for repair.

Still open: a dishonest publisher can fill the room that is kept for repair, and saved chunks are then short of copies after the next failures. Expected to fail: `a_publisher_that_writes_to_single_holders_cannot_take_the_room_for_repair`, `a_publisher_that_poses_as_a_node_cannot_take_the_room_for_repair`.

**How it showed.** An outside review sent 600 chunks to each of their holders in a full section of 12, and stopped two nodes. Over 120 of 181 saved chunks stayed short of five copies, and none did after an honest publisher.

**Cause.** "No bytes until four holders have room" is only the client's courtesy. One holder with room takes the chunk, and repair copies it into the room that the others have kept. Also, `Store` is meant for nodes that
hand a copy over, and is taken from anyone with a live grant.

**A fix that failed.** The review treated a stranger's `Store` as a write. That does not help, as the first way remains.

**What is left to try.** That, and a holder that refuses a publisher's chunk while two of its other holders say that they refuse publishers. Until then, revoke the grant and purge what it has written.

**Cost.** Nothing has changed.
