# A new allowance had nothing left for its first hour

**P27. Fixed.** What one address had read in an hour before an allowance was set, or lowered, counted against that hour's budget, so all other readers were refused until it ended.

**How it showed.** In the scenario `greedy` of the [outside check](../outside-checks.md), at seed 702, each node had moved 22 MB when its owner gave it 20 GB a month. That leaves 20.7 MB for an hour.
Another address then got no record from any node.

**Cause.** The new limit was put into the running hour, which had been shared out under the old one, or not at all.

**Fix.** A changed limit begins the hour afresh, as a restart does. The month's count stays, so what was moved is taken from all the hours that are left.

**Test.** `what_one_source_has_read_before_a_limit_was_set_leaves_others_their_hour`, which fails without the fix. `greedy` was run once on the fix at that seed, and passed.

**Cost.** Each change of the limit gives strangers a new hour, also those that were shut out. No format has changed.

**Limits.** A node without an allowance counts its connections every 2 s. So what a fast reader has moved just before the change counts as its [rubbish](rubbish-uses-up-an-allowance.md), by reading, and can shut it out for the hour.

## The attack

A second developer read it, and found nothing. The month's count and the credit's reset are as they were, so no change of the limit lets a further byte through, and only the owner can make one.
