# One verdict on each neighbour, and an order at each source

Probes, challenges and doubts now feed one verdict, and a challenge is nothing but reads. A source queues fetches and sends a second of
copies at a time, by rank. While over a third of a section is silent, nobody fetches spares.

All figures are from the simulator, one seed each unless said otherwise. None is from real processes.

## Why newcomers jammed

Fifty nodes join 30 adults with 1,200 chunks of 16 KiB, on uplinks of 30 KB/s. At f194ada0 none was an adult after 900 s.
We expected one cause, the order at the sources. Counting each role's bytes by message showed three:

1. **They were never admitted.** A draft with 49 joins takes its proposer 10 s to send, and it was sent again every second, so no copy
   arrived within its round. The fix is in the voter, which now lowers the uplink that it assumes.
2. **Each fetched as if it alone joined:** 425 chunks, where it would keep 165.
3. **Sources shared their links evenly,** so nobody finished early and became a source.

By reading there is a fourth: each departure made a newcomer hear all its neighbours anew, so churn could outrun a slow one.

These steps are on `many_newcomers_take_over_from_leavers_on_slow_links`, in which 24 join while 12 of 15 leave. Each row adds to the last.

| | all are adults after | fetches |
|---|---|---|
| f194ada0 | none at 200 s; 340 s in an earlier run | 4,812 at 200 s |
| a queue by rank, and newcomers skip what others will take | one at 225 s | 2,896 at 225 s |
| stand-ins for leavers yield to newcomers too (with the voter's first change) | 195 to 210 s | 5,254 |
| one second of copies on the way, not two | 180 to 195 s | 4,768 |
| with the new rule for giving up a copy, and the voter's measured waits | 13 of 24 at 200 s | 3,390 at 200 s |

The second row was the wrong guess. The three who stay took the links as holders, the leavers went, and five sources were left for 23
newcomers. The test allows 200 s, so it passed with the fourth row and fails again with the fifth, for a cause that is not traced. With two seconds in flight, the oldest newcomer's two requests got half of a link.

The fifty, admitted before the links are slowed, are all adults after 332 s although seven neighbours die meanwhile. The 30 uplinks need 167 s
for what they keep. The oldest alone takes 38 s. Admission on the slow links was not run again after the voter's fix.

**Options.** Counting all newcomers as adults fetches least, but promotes holders that lack their chunks. Counting only older ones needs
12,950 copies where 8,250 are kept (calculated). We count all for spares, and none for holders' copies. Newcomers that never finish can
then only push some spares to the end of the queue.

**The link's speed.** The protocol never hears when a reply has left. Pacing at the owner's limit promises more than a link has left after votes
and lists, and without a limit there was no order at all. An asker's next request now stands for an acknowledgment. A link that is
far slower than 20 Mbit/s, and has no limit, still gets no order.

## The verdict

A failed read used to be followed by a listing, a wider listing and four reads at once, with excuses and extra samples counted apart.
The listing told a liar which read counted. Now a neighbour is read until it has served two in a row or missed three. Every scenario
with a liar passed unchanged. A stand-in that does not know a reported chunk comes to know it through the doubt, and challenges it then.

An elder's inquiry into a holder that refuses writes stays apart. It judges any adult, ends in a demotion, and must never be quick.

## Outages

The design says "over a third of the adults", but a node sees only its neighbours. Seven dead neighbours look like a blackout, and 55% of
25 in view are no third of 98. So a node goes by those that it has heard or missed, and once the elders have left two silent for a minute,
it probes eight more adults a round.

With 33 of 60 adults dark, the survivors fetched the 173 copies that made five, and no more. That test withholds spares for the first two
minutes. With one minute they fetched about 400 more, partly as a spare whose transfer had failed was asked for again regardless, which is
mended. Until a node has found the dead, it does fetch spares. Probes of a dead neighbour fell from 25 in ten minutes to at most 6.

## Repair on uplinks of 10 KB/s

The order at the sources gained nothing here: after seven neighbours of 32 had gone, one seed took 280 s before and 290 after, where the links need 50.
In five seeds of six the elders decided no entry, and their reports and votes took a third or more of the sources' bytes.
In a twin of the outside check's `drops`, four seeds of six left nothing to repair, and the others took 150 and 180 s at f194ada0. So a pass
with one seed and a miss with another is no sign of a regression. We ran no twin on 9196d54. Maps of 17 KB took an eighth of those sources' links.

## The attack

**Sources idled.** An adult often takes its next chunk from another source, so its acknowledgment never came, and its place stayed taken for 4 s. The scenarios with weighted
chunks could not see that, as a source goes by a chunk's real length. Nine neighbours of 40 go, with 400 chunks of 1 MiB and no limits, in two seeds:

| a place is held | five holders, home links | the same at 320 Mbit/s | the fifty newcomers |
|---|---|---|---|
| not at all | 15, 11 s | 2, 3 s | not run |
| until the asker's next request, or 4 s | 21, 19 | 13, 20 | 333 s |
| or until the link should have carried the copy | 14, 11 | 6, 10 | 485 |
| **the last for adults, the one before for newcomers** | 14, 11 | 6, 10 | 332 |

So a fast link without a limit is still slower than it was. A liar's false acknowledgments gain it no more than a source without any order gave (by reading).

**What held.** Fourteen neighbours of 60 that answer only elders made a false outage on at most 16 nodes, which ended within 160 s. Liars that fall silent by turns were not tried.
A node's own cut is an outage to it, and ends with the cut. With 36% dark, every survivor found the outage after 190 s. Once the sleepers of a night were removed, spares
were refilled. Twenty newcomers that never finish cost no spare.

**Real processes do far worse than the simulator with a crowd.** Fifty join 30 adults at an upload limit of 30 KB/s, and seven neighbours go 25 s later, on a busy machine:

| | chunks short of a holder | newcomers promoted by 186 s |
|---|---|---|
| f194ada0 | 166, and none after 56 s | none by 146 s |
| 35163292 | 326, and 316 after 186 s | none |
| with the mend above | 144, and 88 after 187 s | none |

In the last run an adult sent about 8 KB/s in the readers' class, 3 in that of holders' copies and lists, and up to 9 of votes. Much of the rest went on three or four handshakes a second.
Newcomers sent 10 KB/s in the readers' class too, for about one request a second, and hardly any of it was received. With the gateways paused, adults sent as much.
That fits a storm of lookups: a state of 17 KB takes longer than the 500 ms after which a lookup asks the next node. The messages were not counted by kind, and which change
sets the storm off is not traced. In the simulator, a crowd that asks to join over such links keeps the elders from deciding anything.

**Slower hedges** in a node's lookups, two seconds for each further open question, left no chunk short after 123 s. That is one run, on quieter cores than those above, and still no newcomer was promoted.
It made `nodes_that_return_together_find_the_one_member_that_they_knew_in_the_other_half` fail, as such a lookup tries too few nodes in its 20 s. So it is only [a patch](patches/slower-hedges-in-lookups.patch).
[slow-links.md](slow-links.md) has what was counted and mended afterwards.

**With 43 elders on uplinks of 10 KB/s, no dead node was removed.** Eight of 150 real nodes went at once, and later 30 within a minute. No chunk was short for over 29 s, but all the dead were still members minutes later.
The machine's load was over 100. That is one run, and it is not traced.

## The details, as of 0.4.0

wrong one costs only some copies too many.

| verdict | when | the neighbour counts for |
|---|---|---|
| silent | It has missed two pings, which follow a failed call or a report. | nothing |
| failing | It has sent wrong bytes, or missed three *challenges* without serving two in a row. A challenge reads a random kilobyte of a claimed chunk, as a reader would. The four nearest adults send one every minute. | nothing |
| leaving | It says so. | nothing, but it is a good source |
| full | It says so. | the chunks that it claims |

the elders, each of which tests the holder with a write.


## How repair paces itself

| | |
|---|---|
| Learning who has what | Neighbours send digests of ranges of addresses, and list only the ranges that differ. A newcomer takes one list at a time. A node asks all when its share grows or a verdict gets worse, and one in turn every 20 s. A holder *offers* a newly written chunk to the other keepers at once. |
| A chunk that no neighbour gives | The node asks every adult of the section, as any may have an extra copy. An index on disk makes it miss a lost chunk after a restart too. |
| A source's link | About a second of copies is on its way, at the upload limit. Without a limit, spares go as if at 20 Mbit/s, and holders' copies at once. A copy frees its place when the link should have carried it (a newcomer's, about 3 s later), or when its asker asks again. Other requests wait up to 3 s, and then hear "busy". |
| False urgency | Need is only the asker's word. So one copy in 4 goes to holders in turn, and one in 16 to the rest. |
| Other traffic | Votes and probes go first, then readers and writers, holders' copies, spares, and proofs. Readers can slow a holder's repair, but never stop it. |
| Timeouts | A call gets four of the neighbour's measured round trips on top of its own time. A transfer gets eight times the usual. A holder that has waited a minute asks another source too. |
