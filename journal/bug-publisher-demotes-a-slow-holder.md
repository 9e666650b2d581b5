# A publisher can have a holder on a slow link demoted

**S27. Open.** A publisher who fills an honest holder's downlink makes it fail the elders' writes, and they demote it.

Still open: a dishonest publisher with a fast link can have an honest node demoted if that receives less than about 400 KB/s, which deletes no copy. Expected to fail: `a_publisher_cannot_have_a_holder_on_a_slow_link_demoted`.

**How it showed.** In an attack on [the appeal](bug-two-refusers.md), in the simulator. A publisher has all 19 elders pass one new chunk of 1 MiB on to a holder, every 20 s. With a downlink of 50, 100 or 250 KB/s the holder was demoted
after 180 s. With 500 KB/s or more it was not.

**Cause.** The 19 transfers share the link, so none ends within its 50 s, and each elder takes that for a refusal. It is older than the appeal. With the elders' judging of such writes taken out, a publisher
who also writes new chunks to all five holders had the same success at 100 and 250 KB/s, through the inquiries.

**Why it is not fixed.** Nothing was built. To an elder, a holder whose link is flooded looks like a liar who invites the bytes and lets them time out, and two of those must be demoted or they block a write.
A holder could invite one elder at a time, but the publisher would give each elder another chunk. Elders could wait as long as all their transfers take together, but liars would then outlast `put`.

It takes a live grant, so revoke that. A demoted node keeps its copies and hands them on, and demotions stop at the section's floor.
