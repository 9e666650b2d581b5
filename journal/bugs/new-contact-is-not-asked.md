# A misled node did not ask a new stable contact for a day

**Found** by CI, in `s48_a_false_checkpoint_misleads_only_those_without_a_map…`. A misled node had the root's notice with a new contact, and never got the true checkpoint.

**Cause,** from its log and by reading. Only a network's first contacts were asked at once. The test had passed because the announcing command asked the contact, and passed the checkpoint on before it ended.
Since [that command holds its notices back](long-lists.md), a notice that came to it late in its delivery went nowhere.

**Fix.** A party asks the contacts as soon as they change, and then again after 30 s and at doubling pauses, as after a restart. And a command compares with all its peers once it has delivered.

**Tests.** That one, unchanged, and `a_contact_that_replaces_another_is_asked_at_once_and_soon_again`.

**Cost.** A change of contacts brings them a question from every node at once, as naming the first ones did, and a dozen more within a day.
