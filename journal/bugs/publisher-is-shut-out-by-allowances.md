# Allowances shut a publisher out

**Found by** an independent test of custody. One `put` of 150 MB to nodes of 100 GB failed, blamed the elders, and left `status` without an answer.

**Cause.** Uploads beyond the source's share were stored, and then counted as rubbish.

**Fix.** Uploads are [work](audit-fails-at-a-node-with-an-allowance.md). A holder offers only the room that the source's share has, less a margin for chunks that are invited already. It refuses a publisher's upload at its header if the share is gone. The write's error names the limit on traffic as a possible cause, as no message could tell it from other kinds of "busy" without a new protocol.

**Test.** `a_publisher_who_sends_what_it_is_offered_sends_no_rubbish`.

**Cost and limits.** Allowances still ration writes, to about 35 to 50 MB an hour from one address to a node of 100 GB.
