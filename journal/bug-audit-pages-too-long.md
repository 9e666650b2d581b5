# `audit` failed on a sound history, as its pages were too long for slow links

**P37. Fixed.** An audit said that no member gives an entry, although six elders had it and were running.

**How it showed.** In the outside check's `slow-wild` (seed 1002, at 2eb75a7), during a wave of leavers. Only elders on uplinks of 60 KB/s had the entry, and those links were full. The next audit, 25 s later, passed.

**The cause.** The audit always asked for the longest page, 128 KiB, and gave each member 15 s. A page goes last on a member's link, so a member with under 9 KB/s to spare could never give one, however often it was asked.
The record of that run does not show the requests, so it is an inference that this was its cause. A member that can spare nothing at all looks the same, and for that the audit's "audit again" is the right answer.

**The fix** (`audit/fetch.rs`). Each round in vain leaves a quarter of the size, down to one entry, and the walk keeps the size that got through. A round is in vain only if no member at all has given the page, so a liar cannot shrink it.
Entries so old that nodes may have dropped them are still asked for once, and a miss there is reported as a gap.

**The test.** `members_that_are_too_slow_for_a_whole_page_still_give_the_history`.

**What it cost.** After a round in vain, the rest of that section's history comes in smaller pages.

**The attack.** Another developer found no wrong verdict, but the cost can be large, as the size never grows again. With 1,003 entries and 0.2 s for each request, an audit took 2 s.
If no member answered for the first 3 s it took 21 s, and after 7 s it took 210 s, at one entry a page. A liar can cause that only while it alone has an entry. Members with 300 B/s to spare still failed the audit, after 42 minutes.
