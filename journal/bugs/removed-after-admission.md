# A healthy node was removed just after its admission

**P11. Fixed.** Elders that lacked a new member's contact found it unreachable without ever having dialled it.

**How it showed.** In sweep seed 1710160790, one of 44,600. An outside review then built it by hand.

**Cause.** A draft has the join and not the contact, and the one elder that had the contact was split away. Probes that could not be dialled counted as silence, so the verdict came after 9 s.
The joiner asked only every 10 s, and would have been found then.

**Fix.** The first 15 probes of a member without a contact do not count. With the seven that do, at the idle rate, it has over 40 s to call.

**Test.** `a_member_whose_contact_only_one_elder_has_is_not_removed`. The seed passes too, but any change to the protocol gives it another course.

**Cost.** A dead member whose contact nobody has is removed about 35 s later.

## The attack

A reviewer read the fix, and ran its tests on eight more seeds. Nothing was found, and no new attack was run.
