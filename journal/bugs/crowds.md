# Repair is late while a crowd joins on slow links

**Partly fixed.** Newcomers' lists no longer hold repair up. It is still late, by under a minute, where the deaths leave one half of a section to four adults on uplinks of 30 KB/s.

**Who found it.** [The last check of 0.5.0](../last-check-0.5.0.md#a-crowd-on-slow-links), in `joiners`: about 200 of 1,200 chunks were short after 187 s.

## It was no regression

The check suspected the changes after 73618f67. But a seed does not fix the keys, and its records show that each commit had another draw.
The seven dead leave 100 to 340 chunks short, or about 600 if their half of the section had only eleven adults. The four that are left there must then send all 10 MB, which takes their whole links 85 s.

| code | short at first | outcome |
|---|---|---|
| 71c9db53 (0.4.0) | 298 | 9 short after 187 s |
| 73618f67 | 100 | none after 78 s |
| 8368bf67 | 336 | none after 181 s |
| d3daf5bb, 2ca1607d | 613, 598 | over 180 short after 187 s |
| db94ed24, the same programs as 2ca1607d | 293, 304, 149 | none after 82, 82 and 92 s, but see [below](#a-fault-of-the-scenario) |

## The cause

[A variant of the scenario](../patches/worst-joiners.patch) always makes the worst draw. A build that [counts messages by kind](../patches/count-bytes-by-kind.patch) ran it.
Newcomers' fetches were harmless, with under 1 KB/s. But each source was asked for 17 KB/s of **lists**, mostly by newcomers, and all members' lists had one share.
So an adult's list waited until each of fifty newcomers had had as much, and it cannot fetch before it has one. And that share took a third of the link from the copies for as long as the crowd asked.

## The fix

Newcomers' lists have a share of their own, an eighth of that of holders' copies. Nothing changes in what is sent, or on a link that has time to spare.

Each row is one run of the worst draw, on four busy cores. At least three of the four sources were elders.

| code | short after 0 s | 46 s | 92 s | 138 s | 180 s |
|---|---|---|---|---|---|
| before | 607 | 568 | 486 | 377 | 262 |
| with the fix, 26 adults | 607 | 552 | 464 | 323 | 170 |
| with the fix | 607 | 542 | 456 | 301 | 142 |
| and an adult waits for the same list (not kept) | 607 | 544 | 438 | 275 | 119 |
| the same | 607 | 566 | 469 | 293 | 149 |

With the fix, `joiners` itself drew 298 short chunks, and had none after 91 s. It still leaves newcomers waiting: 26 after 186 s. `drops` passed at seed 70001.

**Test.** `a_crowd_of_newcomers_delays_neither_an_adults_list_nor_its_copies`, where they take under 2.6 s, and 28 s without the fix.

**Cost.** While repair or readers fill a limited link, a newcomer gets its lists up to four times as slowly, and is promoted later. After 187 s of the worst draw none had been, against two before.

## What failed

Each adult takes the same list from all four sources, which is about 2 MB in all. With [a patch](../patches/wait-for-the-same-list.patch) it waits for the first, and then finds that the others' digests fit.
The gain was within the spread of the runs, and a liar could delay an adult with it. It was not kept.

## What is left

With the fix, the last copies would come after about 215 s, going by the last rate. Of a source's 30 KB/s, packets' headers and acknowledgments on 75 connections take 8, and `status` and challenges 3.
For the first minute an elder also pays off the entries that removed the dead, and its dials to them. Copies and lists had 10 to 15 KB/s then, and 18 to 19 afterwards.

Expected to fail: `repair_is_in_time_in_a_half_that_is_left_to_four_while_a_crowd_joins`, which takes 312 s. The simulator has no shares for lists, so it does not show the fix.

## A fault of the scenario

`joiners` waited for eleven files for each upload, but an upload makes two chunks. So it could slow the links before the spares were made.
In the run with 149, the last upload was still on its five holders alone, and all five were among the seven that were destroyed. That chunk was lost, and stayed short. The variant waits for each chunk.
