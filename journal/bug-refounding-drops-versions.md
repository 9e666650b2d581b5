# A re-founding dropped acknowledged versions

**L12. Partly fixed.** Versions that cut-off elders had acknowledged stayed lost after a re-founding, although the nodes that had them came back.

Still open: if a name gets a new version after a re-founding and before the old nodes are back, the versions that only they knew of stay out of its history, though their links still work, and so do such versions whose grant has since been revoked, or that follow one whose record is on no node. Expected to fail: `versions_come_back_although_their_name_has_moved_on`, `versions_come_back_although_their_grant_has_since_been_revoked`, `a_version_comes_back_although_the_record_before_it_is_on_no_node`.

**How it showed.** An outside review built it in the simulator, with no liar. Ten minutes after every node was back, the name was at version 1 and not 2. One of our own tests asserted that.

**Cause.** A node that yielded to a re-founding replaced its state, and nothing sent the later versions again.

**Fix.** Such a node stores the hash of the head that it abandons, in the same write as the new head. It reads the entries behind that hash from its own disk, which have each version with its stamp.
It then sends the elders the versions that their names lack, in order, until they are taken. A restart begins that again. The elders judge them as any others, so one whose grant has since been revoked stays out.

**Versions that are older than the entries.** The first fix looked only in the entries, which nodes keep for about four weeks. The node now also stores the newest version of each name that was further on in the state that it abandons.
If it lacks the version that a name needs next, it fetches the newest record from its holders, and follows the pointers back, in log n steps. It checks each by its hash and its stamp.

**What is left.** A name that has moved on: see [below](#why-no-fix-is-possible). A node logs the lost version's record, if the name has not yet passed that number, and its publisher can publish the link again. A purge does not spare such a version.
A version whose record is on no node, and in no entry, holds up the later ones.

**Tests.** `versions_come_back_with_the_nodes_that_have_decided_them` and `versions_come_back_although_those_nodes_restart_after_they_have_yielded`. `a_name_comes_back_although_its_versions_are_older_than_the_entries_that_are_kept` failed until the second fix.

**Cost.** A node reads its archive once after a re-founding. Its journal has a new value, `abandoned`, with up to 110 KB of names. Each old node asks five holders for each record that it lacks, for 16 names at a time.

## The attack

In the simulator, versions came back to both halves of a section that had split first, and to a section that had been replaced whole and had no names.
But they did not if the first missing version was older than the entries that nodes keep, which is now fixed. Nothing was tried on real processes.

A node saw only to the names of its own section. So if that had split since, a half without any of the old nodes never got its versions back (`versions_come_back_to_a_half_that_has_none_of_the_old_nodes`, seen to fail).
A node now follows such a name by a lookup in each round, and sends its versions to the elders there. The argument below was read again, and holds.
That also held with 20 names, and with 12 versions of one, when the old nodes restarted while cut off from that half, and it changed its elders meanwhile.

## Why no fix is possible

This is about a name that gets a new version before the old nodes are back. Say that it was at version 1, that the old elders have acknowledged a version 2, and that a publisher now offers the new elders another version 2.

1. **The new elders must take it.** Take a run in which the old elders died without deciding anything, and one in which they are cut off. The staff, the new elders and that publisher get the same messages in both.
   In the first, a section that waits for the old nodes never takes a version again, and a re-founding exists to end that wait. A limited wait only changes how long the cut must last.
2. **Then no chain holds both.** Each record is signed by its publisher, with its number and the address of the one before. Both say "I am version 2, and follow version 1", and a chain has one such record. To put the old one in the new one's place loses an acknowledged version just the same.
3. **No node can make a third record.** The lost content could come back as version 3, but that takes a signature and a stamp by a grant for the name, which no node has. If elders could make versions, they could publish under any name.
   And it would put the older content in front of the newer, so that the newest version lost the files of the other 2. Which of them should win is for the publisher to say.

So it takes a publisher, or names whose history may branch. The second would keep the version within a purge's sight, but `NAME@2` would still have been acknowledged for two contents.

A third reader checked this argument, and it holds. It does not cover two lesser losses that are named above, each with an expected failure of its own: a version whose grant has since been revoked, and those behind a record that is on no node.
The first cannot be told from a version that a thief has had the cut-off elders decide after the revocation. The second has nothing to bring back, and a chain cannot skip it.
