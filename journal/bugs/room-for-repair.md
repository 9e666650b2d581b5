# A publisher takes the room that is kept for repair

**S15. Partly fixed.** A publisher whose client does not ask first could fill the tenth of each disk that a full section keeps for repair.

Still open: a dishonest publisher who sends single copies through elders faster than a section can repair them can still overfill it, and saved chunks are then short of copies after the next failures. Expected to fail: `a_publisher_that_runs_an_elder_cannot_take_the_room_for_repair`, `a_publisher_that_sends_any_chunks_to_single_holders_cannot_take_the_room_for_repair`.

**How it showed.** An outside review sent 600 chunks to each of their holders in a full section of 12, and stopped two nodes. Over 120 of 181 saved chunks stayed short of five copies, and none did after an honest publisher.

**Cause.** "No bytes until four holders have room" is only the client's courtesy. One holder with room takes the chunk, and repair copies it into the room that the others have kept. Also, `Store` is meant for nodes that
hand a copy over, and is taken from anyone with a live grant.

**A fix that failed.** The review treated a stranger's `Store` as a write. That does not help, as the first way remains.

**Fix.** The holders now keep the client's rule themselves.
- The answer to each offer says how much room the node has for publishers. A holder takes what it stores for publishers off that, until the next answer.
- It refuses a new chunk if two of that chunk's other holders have no room for it, and then asks those two again. So an old answer costs an honest publisher one more try.
- That holds only in a section with no adult to spare. Elsewhere a radius shrinks, and a holder that goes on refusing is demoted, which two liars could then bring about.
- A `Store` from one who shows no invite is taken as a publisher's write, unless the holder misses that chunk.

**Tests.** `a_publisher_that_writes_to_single_holders_cannot_take_the_room_for_repair` and `a_publisher_that_poses_as_a_node_cannot_take_the_room_for_repair`.
They now send only chunks for which two holders have no room. Without the fix they leave up to 136 saved chunks short.

With any 600 chunks, the attacker got 183 to 197 stored in all, on twelve seeds. An honest publisher who went on after its first refusal got 180 to 195. Five copies of so many nearly fill the ten disks that are left,
and each of the two left chunks short on one seed: 3 after the attacker, and 18 after the honest one. That is not traced, but looks like [the deadlock of full sections](full-section-deadlock.md).

**What is left.** A node's room counts the chunks that it has, and not those that one neighbour says it will have to fetch: one liar could make those up, and stop all writes. So a publisher who starts while
there is room, and sends each chunk to one holder faster than the section copies them, commits the section to more than it has. In the test that is all at once. Revoke the grant, and purge what it has written.
A publisher who also runs a node can hand new chunks over, as with [a revoked grant](revoked-grant-writes.md).

A holder could limit the new chunks that it has and that its neighbours do not claim yet. That was not built. It would have to refuse in any section, and the elders would demote it for that.

**Cost.** The answer to an offer has one more field. In a section with no adult to spare, two lying holders can have a write refused by the others too. They could already refuse it themselves.

## The attack

Both tests fail with the rule taken out. **The fix caused a wrong answer:** an old answer did not cost only one more try, but could end `put` with "the disks are full". That is [mended](disks-are-full.md#the-attack).

The tests' first workload, any 600 chunks, was run again on 36 seeds. A holder hears a second late that its neighbours have filled up, so on 35 of them 1 to 9 chunks got in for which two holders had no room.
Saved chunks were short afterwards on three seeds, one of them the test's own, and after an honest publisher on one. So the narrower workload hid a small part of what is left, and the first is back as an expected failure.

By reading, no hand-over is refused by the new rule: every node shows its join with a `Store`, and then is no stranger, even if its invite is revoked.

## A quota for each grant

A holder now limits what a grant has on it that under three neighbours claim (`custody/quota.rs`). Each such chunk counts as all its copies, and a grant may commit half of the
room for publishers in that way. Beyond that it hears "busy". `a_publisher_that_outruns_repair_cannot_take_the_room_for_it` passes with that.

What an elder writes or passes on is never refused for the quota. Otherwise a publisher could use its own quota up, and have an honest holder demoted. So a publisher that runs an elder,
or has elders pass its chunks on, is not held back. Nor does the quota end the second in which a holder has not heard that its neighbours are full.

Not built:

- **A total for each grant, signed by the steward.** No default suits every network, so it would fix nothing under the defaults. A node knows only its own part of the total, and elders could not tell a true refusal from a liar's.
- **No writes beyond half of a disk.** It gives up four ninths of the room, and the flood above never met the present limit. Spares already give way to holders' copies.
- **No repair of a chunk that only one claims.** Three liars can make a saved chunk look like that.
