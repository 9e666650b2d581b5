# A section grew until no lookup's answer fitted a message

**H4. Partly fixed.** A section admitted members without a limit, and from 2,462 on nobody could have fetched it.

Still open: if sections that are each crowded with over a thousand newcomers merge, the merged section can be too large for anybody to fetch. Expected to fail: `two_crowded_sections_merge_into_a_state_that_fits_a_message`.

**How it showed.** An outside review measured the answer to a lookup in a unit test. It would take a rush of volunteers into a small network that has data, as a section splits only once its newcomers have fetched their shares.

**Cause.** Nothing bounded the members, and the answer had all of their contacts whatever its size. So had the members' swaps of contacts.

**Fix.** A join is invalid once the section has 1,400 members. Contacts are cut to what fits, and in a lookup the elders' and the adults' come first.
The review proposed a limit on newcomers instead. But it is all members that take the room, and a lower limit would let fewer idle invites shut a section.

The limit holds for admissions. A merge adds two states up, and so do bans over the years, and nothing refuses that. It would take a merge of several crowded sections, or thousands of bans in one.

**Tests.** `the_answer_to_a_lookup_fits_a_message_however_many_have_joined` and `the_largest_state_fits_a_message`.

**Cost.** In a rush, volunteers beyond 1,400 wait for the split, and are told why. A section of that size that cannot split admits nobody until members leave. `Invalid` has one more variant.

## The attack

A reviewer built the merge in a unit test: two sides with 1,400 members, 2,048 recent departures and 500 names each. The commit is valid, and the state does not fit a message. It takes thousands of invites.
To refuse that commit would leave the sealed side without writes for good. What is left to try is to drop newcomers in the commit, and to raise the oldest generation that a join may name in place of remembering the departures.
