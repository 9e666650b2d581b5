# A node that had slept never asked its fresh ticket

**H23. Fixed.** A removed node that came back together with others never got in, even with a fresh ticket.

**How it showed.** Once `sim exodus` [gave no stable contact to all](bug-judges-excuse-too-much.md), seeds 276001 and 276010 broke promise 5. Over a dozen nodes came back together, and stayed outside with the only copies of a chunk.

**Cause.** They told each other the last entry that any of them had, by which most had been removed. Those asked elders that had long gone to admit them, and looked their section up every ten seconds. But a lookup asks
the known members first, and was content with the first fellow sleeper's answer. Only a member that is cut off demanded something newer.

**Fix.** An applicant that no elder has answered five times in a row demands a later generation too, and begins each lookup at one of its ticket's peers.

**Test.** `a_fresh_ticket_gets_a_sleeper_in_although_others_that_have_slept_answer_it`, which fails without the fix. The fix alone mends seed 276001. In the other, the run had given only the first of the lost nodes a ticket,
and the rest rightly forgot that node. It now helps all that are lost.

**Cost.** While no elder answers, each of an applicant's lookups asks about three nodes that answer, where it asked one. No format has changed.
