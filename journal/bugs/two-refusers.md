# Two lying holders block a write for ever

**S14 (the holders). Partly fixed.** Two holders could refuse a write, and still satisfy the elders who looked into it.

Still open: two lying holders that pass the elders' inquiries can fail every try of a write that is not patient, such as a gateway's upload, by saying that they are full, and are not demoted for it. Expected to fail: `two_holders_that_say_they_are_full_do_not_block_an_impatient_write`.

**How it showed.** In an outside review's two scenarios, the write had not succeeded after 900 s.

**Cause.** An inquiry has a nonce of its own, so the liars refuse only the nonce that a stranger has shown them. Or they keep complaining of each other about a chunk that they have: an elder that has cleared a holder
hears no complaint of it for a minute, whatever the chunk.

**Fix.** An inquiry is not the write, so a liar can always try to tell them apart. Now the write itself is the evidence.
- A write that is 20 s old, and that two holders have refused through a forwarder too, *appeals*: every 9 s it asks each elder to pass it on.
- An elder counts the refusals of what it passes on, by holder, chunk and publisher, with the strikes of an inquiry. Only an answer that gets this publisher further clears them, and the publisher gets that answer.
  Refused bytes are counted apart from refused questions, so inviting the bytes clears nothing. Passing an inquiry lifts no such verdict.
- So either the publisher gets its receipt, or every honest elder reports the holder, which is demoted.
- An elder bears with "busy" for over a minute, and liars could sign just after a write has given up. So a patient write, as `put` makes them, goes on while it appeals, for eight minutes at most.
- Liars could also end a write by saying "full". So in a section with adults to spare, where the elders demote a holder that stays full, a patient write waits three minutes before it says so.

**Tests.** `two_holders_that_know_a_write_by_its_nonce_do_not_block_it`, `two_holders_that_have_each_other_cleared_do_not_block_a_write`, `no_excuse_lets_two_holders_that_pass_inquiries_block_a_patient_write`
(five excuses, each for the question or only the bytes, for ever or for 62 s) and `a_stranger_cannot_have_a_holder_demoted_by_appealing`.

**Limits.** An impatient write still ends after a minute, or after 3 s on "full", so liars can fail each such try. The expected failure shows the second. The rest is by reading. In a section with no adult to spare, "full" is no fault, and two liars can say it.
An elder passes one write at a time to each holder, so accomplices with slowly answered writes can hold up an appeal.

**Cost.** No format has changed. One write of a client appeals at a time in each section. That takes two small calls to each elder every 9 s. If the liars invite the bytes and refuse them, the chunk goes through ever more
elders, and at last through all in each round. `put` takes three minutes, and no longer 3 s, to give up on full holders in a section that has adults to spare.

## The attack

The second expected failure depended on luck, and passed on three of three other seeds: the elders' verdicts ended together, so one true complaint could get in at all of them. The liars now stagger those, and it fails on six of six.

A second developer saw the three tests of liars fail with the appeal taken out. Those of the nonce and of the excuses pass on three other seeds.
The appeal gives a publisher a cheaper way to [have an honest holder on a slow link demoted](publisher-demotes-a-slow-holder.md). The fix stays, as that could be done without it too, and deletes no copy.
