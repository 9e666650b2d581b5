# One child's elders confirmed an address of the other

**W2. Fixed.** After a split, a client could take one child's confirmation for an address of the other child, and so call an old version the newest.

**How it showed.** In a unit test by an outside review: an address under /1 was confirmed with the tip of /0, although no node of /1 had answered.

**Cause.** Operations share a round of confirmation. The round follows its first address through a split, and gave its result to all who waited. Writes checked the prefix. A bare confirmation, which
`get NAME` and gateways use, did not.

**Fix.** A round answers only the addresses that the confirmed section covers. The others get a new round, or no confirmation if the map lacks their section. So no kind of operation needs a check of its own.

**Test.** `one_childs_elders_confirm_nothing_for_the_other_child`.

**Cost.** One more round for those that a split has parted.

## The attack

A reviewer read the fix, for merges and failed rounds too, and found nothing. No new attack was run.
