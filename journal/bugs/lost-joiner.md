# A joiner is removed before it hears that it is admitted

**Fixed,** as long as its one contact has the joiner's section in its map.

**Who found it.** [The sweep of 0.4.0](../release-sweep.md), at seed 41001988.

**How it showed.** A joiner knew one elder, and three lookups in a row were lost. Meanwhile it was admitted, its half of the section split away from that elder, and it was removed as unreachable.

**Cause.** Only that elder had the joiner's contact. The joiner went on asking it for admission, with that contact in every request, and was told only that this is the wrong section.

**Fix.** A node that is asked for admission by a member of another section passes the contact on to one elder there (`node/serve.rs`). It does so only for the caller's own contact. The note is one that all releases know.

**Test.** `a_joiner_stays_although_three_lookups_through_its_only_contact_are_lost`, which was an expected failure.

**Cost.** One note for each such request, and perhaps a handshake. A joiner that reaches nobody at all is still removed, and joins again.
