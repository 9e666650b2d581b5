# A re-founding dropped acknowledged versions

**L12. Partly fixed.** Versions that cut-off elders had acknowledged stayed lost after a re-founding, although the nodes that had them came back.

Still open: if a name gets a new version after a re-founding and before the old nodes are back, the versions that only they knew of stay out of its history, though their links still work, and versions older than the last 3,072 entries come back only by `bring-back`. Expected to fail: `versions_come_back_although_their_name_has_moved_on`, `a_name_comes_back_although_its_versions_are_older_than_the_entries_that_are_kept`.

**How it showed.** An outside review built it in the simulator, with no liar. Ten minutes after every node was back, the name was at version 1 and not 2. One of our own tests asserted that.

**Cause.** A node that yielded to a re-founding replaced its state, and nothing sent the later versions again.

**Fix.** Such a node stores the hash of the head that it abandons, in the same write as the new head. It reads the entries behind that hash from its own disk, which have each version with its stamp.
It then sends the elders the versions that their names lack, in order, until they are taken. A restart begins that again. The elders judge them as any others, so one whose grant has since been revoked stays out.

**What is left.** If the name has moved on, two acknowledged versions have one number, and one chain cannot hold both. To publish the lost content under a later number takes the publisher's key. The only other way
is to take no versions after a re-founding until all old elders are heard of, and they may be gone for good. So a node logs the version's record, if the name has not yet passed that number. A purge does not spare such a version.
A node also sees only to the names of its own section, so if that has split since, each half needs one of the old nodes.

**Tests.** `versions_come_back_with_the_nodes_that_have_decided_them` and `versions_come_back_although_those_nodes_restart_after_they_have_yielded`.

**Cost.** A node reads its archive once after a re-founding. Its journal has a new value, `abandoned`, which an older journal reads as empty.

## The attack

In the simulator, versions came back to both halves of a section that had split first, and to a section that had been replaced whole and had no names.
But they do not if the first missing version is older than the entries that nodes keep, about four weeks. After a replacement without the old state, that is every name of that age, and no node logs it.
The old nodes do have each name's head in the state that they abandon. What is left to try is to store those heads, and to read the records back from the network as `bring-back` does. Nothing was tried on real processes.
