# A quick write was acknowledged after its copies had gone

**L16. Partly fixed.** A write of under 3 s was acknowledged on its first receipts, although all of its holders had died two seconds before.

Still open: a write is still acknowledged if all of its holders die between their last receipts and the publisher's answer, which no protocol can prevent. Expected to fail: `a_write_is_not_acknowledged_if_its_holders_die_as_their_last_receipts_leave`.

**How it showed.** An outside review paused the elders, killed the five holders once they had the chunk, and woke the elders two seconds later.

**Cause.** Only a write that had taken 3 s asked its holders again after the confirmation.

**Fix.** That is now one second (`a_quick_write_is_not_acknowledged_two_seconds_after_its_last_copy_has_gone`). So when a write is acknowledged, each receipt that counts is under a second old, or was asked for after the confirmation.

**Why it cannot be closed.** Take any run that ends in an acknowledgment, and kill each holder just after it has sent its last message. The publisher gets the same messages at the same times, so it acknowledges.
Asking every write again would only move the gap, for a round trip and a whole read on each holder. Demanding that the second receipts all come within some time would make a write on slow
links go round for ever (`s43_slow_holders_are_asked_once_more`). So the gap after a second look is as long as the slowest of four holders takes to answer.
Each of these cases takes four failures within one repair window, which promise 1 does not cover.

**Cost.** A write that takes between one and three seconds, as a full chunk does on a home's link, now costs one more round trip, and each holder reads the chunk back. That was not measured. No format has changed.

## The attack

Only by reading: the write's age covers every receipt, and a second look draws a new nonce, so no old receipt passes for a new one. The argument for the rest stands. Both tests behave the same on other seeds.
The cost of the second look is still not measured.
