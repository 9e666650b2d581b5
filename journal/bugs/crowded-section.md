# A section grew until no lookup's answer fitted a message

**H4. Fixed.** A section admitted members without a limit, and from 2,462 on nobody could have fetched it.

**How it showed.** An outside review measured the answer to a lookup in a unit test. It would take a rush of volunteers into a small network that has data, as a section splits only once its newcomers have fetched their shares.

**Cause.** Nothing bounded the members, and the answer had all of their contacts whatever its size. So had the members' swaps of contacts.

**Fix.** A join is invalid once the section has 1,400 members. Contacts are cut to what fits, and in a lookup the elders' and the adults' come first.
The review proposed a limit on newcomers instead. But it is all members that take the room, and a lower limit would let fewer idle invites shut a section.

The limit holds for admissions. A merge adds two states up, and so do bans over the years: see below.

**Tests.** `the_answer_to_a_lookup_fits_a_message_however_many_have_joined` and `the_largest_state_fits_a_message`.

**Cost.** In a rush, volunteers beyond 1,400 wait for the split, and are told why. A section of that size that cannot split admits nobody until members leave. `Invalid` has one more variant.

## The attack

A reviewer built the merge in a unit test: two sides with 1,400 members, 2,048 recent departures and 500 names each. The commit is valid, and the state does not fit a message. It takes thousands of invites.
To refuse that commit would leave the sealed side without writes for good.

## The second fix

After every entry, a state of over 376 KiB sheds things until it fits (`history/shedding.rs`). First go the departures, and a join must from then on name a generation that is not before that entry, so none can be replayed.
Then go the penalties of those who have left, the latest newcomers, bans, and last the latest adults. It keeps all names and elders, and at least 1,400 members. The limit leaves room for the state to be sealed and absorbed in its turn.

Names are never shed, as that would lose versions. They are bounded for each section instead. A merged state could pass the limit only with some 2,500 names, and a network may have 1,000. So that takes a stolen
steward's key, and a merge of dozens of sections that it has filled.

**Tests.** `two_crowded_sections_merge_into_a_state_that_fits_a_message` and `a_state_sheds_the_least_harmful_first_and_can_always_be_absorbed`.

**Cost.** A state has one more field. In a section that large, members that are shed wait for the split to join again, one that has just left can no longer be banned, and beyond several thousand bans some are forgotten.

A second developer saw both tests fail without the shedding, and read it without finding a fault. No section of that size was run.
