# A publisher can have a holder on a slow link demoted

**S27. Open.** A publisher who fills an honest holder's downlink makes it fail the elders' writes, and they demote it.

Still open: a dishonest publisher with a fast link can have an honest node demoted if that receives less than about 400 KB/s, which deletes no copy. Expected to fail: `a_publisher_cannot_have_a_holder_on_a_slow_link_demoted`.

**How it showed.** In an attack on [the appeal](two-refusers.md), in the simulator. A publisher has all 19 elders pass one new chunk of 1 MiB on to a holder, every 20 s. With a downlink of 50, 100 or 250 KB/s the holder was demoted
after 180 s. With 500 KB/s or more it was not.

**Cause.** The 19 transfers share the link, so none ends within its 50 s, and each elder takes that for a refusal. It is older than the appeal. With the elders' judging of such writes taken out, a publisher
who also writes new chunks to all five holders had the same success at 100 and 250 KB/s, through the inquiries.

**Why it is not fixed.** To an elder, a holder whose link is flooded looks like a liar who invites the bytes and lets them time out, and two of those must be demoted or they block a write.
A holder could invite one elder at a time, but the publisher would give each elder another chunk. Elders could wait as long as all their transfers take together, but liars would then outlast `put`.

**The fix that failed.** Elders and forwarders gave each transfer five times as long, 250 s, and convicted on one that timed out.
It was run in the simulator with 19 elders and chunks of 1 MiB, and taken out.

| | as it is | with the longer wait |
|---|---|---|
| through the elders, at 100 KB/s | demoted after 180 s | after 260 s |
| through the elders, at 250 KB/s | after 180 s | not in 600 s |
| through all 60 members, at 100 or 250 KB/s | after 180 s | after 260 s |
| through the elders, and straight to the holder too, at 100 or 250 KB/s | after 180 s | after 260 s |
| a patient write beside two liars who invite the bytes and fall silent | saved after 297 s | fails after 481 s |

So it let the liars off, and the publisher only had to fill the link in another way. He can fill it for any length of time, and liars can act as such a holder does. A fix needs a holder that can keep others' bytes off its link,
and even then [a flood](../../SECURITY.md#floods) has a node removed. One that only sent the expected failure's one chunk once would pass that test, and mend nothing.

It takes a live grant, so revoke that. A demoted node keeps its copies and hands them on, and demotions stop at the section's floor.
