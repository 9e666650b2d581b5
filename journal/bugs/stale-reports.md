# One elder removed a healthy member by adding up old reports

**S12. Fixed.** One lying elder could collect reports of brief silences from one elder after another, and have a healthy member removed with them.

**How it showed.** An outside review built it in the simulator. The member answered 18 of 19 elders at every moment, and all of them in the last minute, and was removed.

**Cause.** A report counts for its whole slot, and an idle slot lasts 10 to 80 minutes. A later report replaces an earlier one only at an honest elder.

**Fix.** An elder that sees an accusation lapse asks for a heartbeat, whose entry ends the slot and so voids its reports. An accusation lapses when its signer reports without it, or has not repeated it for 5 s.
The review's sketch had only the first, which an accuser that restarts never does. It covers reports that a member is unreachable, refuses or is inactive.

Silences that overlap, or lie within a few seconds, still count together. So do the reports of a slot that cannot end, as there is no quorum, and those that all but f elders have forgotten in a restart.
A liar then needs f + 1 honest accusations of the same member within that one slot.

**Tests.** `brief_silences_towards_one_elder_after_another_do_not_add_up` and `nor_do_the_reports_of_elders_that_restart`.

**Cost.** An empty entry after each false verdict. A lying elder can so have one made every two seconds, but it could make entries before, by changing its own radius. No rule or format has changed.

## The attack

A reviewer tried to turn the fix against the section: an elder that takes an accusation back in every slot, and so ends each with an empty entry. Removals and handovers still went through, on 30 seeds
(`an_elder_that_keeps_taking_accusations_back_starves_neither_removals_nor_handovers`). Restarts of all elders in one slot were not tried.
