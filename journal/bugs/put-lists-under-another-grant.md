# `put` listed another grant's links

**Found** by an independent test of the publisher's commands. With two grants on one account, `withdraw --written-by` left most of one's records readable.

**Cause.** Notes belonged to the network, and whoever sent next took them all.

**Fix.** Each grant has its own folder of notes. Another takes them over only if its register is broken or has no place, and [never once it is revoked](notes-that-move.md).

**Test.** `a_grant_lists_anothers_notes_only_if_that_has_no_register_and_is_not_revoked`

**Cost.** The notes of a grant that is never used again, and not revoked, wait for `steward adopt`, which finds their bookmarks.
