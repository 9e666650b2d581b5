# `audit` reported a fork in a sound history

**W30. Fixed.** If a merge, a split and a re-founding of the first half all came between two audits, the second said `FORK` and raised the lasting alarm.

**How it showed.** In a test with random gaps, during [the third attack on P37](audit-pages-too-long.md#the-third-attack). It needs no gap, and was never seen on real processes.

**The cause** (`audit/replay.rs`). Heads are replayed in the order of their prefixes, and a re-founding has no parent. Its replay ended every known section under its prefix.
That included the bookmark's, through which the other half's history still led, by the merge.

**The fix.** A re-founding ends only sections that are no older than the split that made its prefix, and sections are kept by prefix and head (`two_audits_of_a_sound_history_pass_wherever_the_first_ends`).

**The attack,** by another developer, found two faults. One function now has the rule for both places, and each test failed before that.

- A sibling was left. A merge whose absorbed side has a gap ended too much in the same way (`a_gap_in_an_absorbed_side_does_not_end_an_earlier_section_of_its_prefix`).
- The fix missed a true fork. No split makes the root, so its re-founding ended nothing, and an old half could live on beside it (`a_half_that_lives_on_beside_the_refounded_root_is_a_fork`).
  The test hands the audit those heads. Whether a map would ever hold both was not tried.

Neither before nor after this mend was any of 400 random histories faulted, half of them with gaps. `splits_merges_and_refoundings_in_any_order_are_no_fork` keeps the first 20, as all take a minute.

**Cost.** None. No format has changed.

**The limit, by reading.** A section that was re-founded beside its merge is called a fork only if the re-founding is replayed first, and the bookmark has that section.
So it was before the fix. A re-founding is openly outside promises 3 and 4, and the report names each one.

**A second attack,** on `end_owners_under`, was by reading alone, and found nothing. It tried a re-founded root, re-foundings inside re-founded halves in each order of the heads, and an order that dates its prefix by an older split.
