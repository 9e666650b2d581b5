# A reserve for people

Bulk reads keep their share of each hour. People's reads may borrow up to a week's part from the later hours, through a gateway that shows a live grant.
Every answer says what is left, and a refusal says when there is more.

## The problem

A node spreads three quarters of its [allowance](allowance.md) over the month's hours, and gives one address at most half of an hour. A gateway is one address.
An independent test had one crawler take the hour of 12 nodes in 32 s. Every reader then got 503 until the next hour, with advice to check the link.
And an opening day asks 453 MB an hour of each of 25,000 homes, where 300 GB give 310 before repair has had its part.

## The rule

[`readers.rs`](../crates/protocol/src/allowance/readers.rs) has it.

| need | what does it |
|---|---|
| People outlast a crawl | A read first draws on its address's share, as ever. A person's read that finds none borrows. |
| No stranger drains the reserve | Only a connection that has shown a live grant borrows. The node asks at each read whether it has been revoked. |
| A gateway need not be able to write | The steward signs another statement for `grant --read-only`, so no node of any release takes its stamp on a chunk. |
| A cold read costs no round trip more | The pass travels inside the reads, until one has been answered. |
| This hour's others keep their part | What is borrowed is taken from all hours that are left, like rubbish. |
| The debt ends | It is at most 7/31 of the readers' part. What an hour leaves unused repays it. It is in `traffic.json`. |
| No node rests for it | Nothing is lent unless the count, and the votes and repair that are still expected, stay under 87%. If they would not, readers' shares repay the debt first. |
| A gateway without a grant protects its people | The node gives that gateway's bulk only half of the share. |
| A crawl does not wear the reserve down | While people are in debt, their gateway's bulk leaves room for the hour's votes and repair. Beyond half of the cap it gets nothing. |
| A crawl does not get its gateway shut out | Refusals count as rubbish. So a client asks a node that has refused it for no such read for a minute, or 5 s for a person. |

## A month

`cargo test -p sectionstore-protocol allowance::months -- --nocapture` drives the real `Allowance` of one home with 300 GB through seeded months, ten minutes at a time. The simulator takes too long for a month.
The home has 105 GB of votes and repair, and 40 GB of people. Crawlers take all that they can before anyone else. A refusal at one home is stricter than a failed read. "Before" is the same month without classes.

| month | people's chunks refused, of 38,000 | GB used | GB crawled | hours with nothing for the crawl | most debt, GB |
|---|---|---|---|---|---|
| an opening day on the first | 1,049 → **0** | 148 → 147 | | | 1 |
| an opening day on the last | 0 | 148 | | | 0 |
| a crawl through 1 gateway | all → **0** | 222 → 222 | 110 → 71 | 0 → 132 | 25 |
| a crawl through 8 | all → **0** | 231 → 225 | 119 → 73 | 62 → 43 | 20 |
| the same, and 64 crawlers that call the nodes | all → **0** | 234 → 254 | 121 → 100 | 83 → 158 | 42 |
| a crawl through 8, and twice the people | 0 | 235 | 42 | 370 | 45 |
| crawlers that pass for people, and a sudden repair of 12 GB | all → nearly all | 236 → 245 | 112 → 120 | 96 → 159 | 50 |
| the same with 180 GB of upkeep | all → nearly all | 278, rests → 262 | 79 → 64 | 224 → 634 | 50 |

Each cell is before → now, for the first seed. A node rests at 273 GB. Of 21 months with crawlers that pass for people, and 0 to 180 GB of upkeep, the worst ended at 271.

The simulator runs two hours of it with real nodes and a real client (`people_read_and_repair_is_in_time_while_a_crawl_takes_each_hour`): two nodes die in each, no person's read fails, and repair is within 180 s.

## On real processes

With the gateway's classes, once each, on four cores of a machine that was overloaded by other work. The new gateway was not optimised, so only the counts mean anything.

    lab reads --mixed --nodes 16 --records 24 --small 24 --rest 1 --build 'BINARY --monthly-traffic 300GB' people,skew=0.9,rate=2,seconds=60,crawl=10,hour=60

| | people's reads that failed during the crawl | in the 30 s after it | of the gateway's share, served by the median node |
|---|---|---|---|
| 0.5.0 | 53 of 115 | 62 of 62 | 94% |
| now | 0 of 115 | 0 of 62 | 117% |

The lab gives nodes the lowest priority, and theirs was raised by hand, as others' builds starved them. With 40 nodes and without that, the new build's set-up never ended. The row has not been run with 200 homes.

## What we tried, and wrong guesses

- **That repaying the debt whenever the month looks short is enough.** The first forecast of votes and repair averaged a usual week into the month so far, so that one repair on the first day would not end all lending.
  With 177 GB of upkeep and a crawler that passes for people, the node then ended at 278 GB and rested, where it ended at 269 without a reserve. The forecast learnt too slowly, while the whole debt was run up in six hours.
  Now that week shrinks as the debt grows. That alone brought the month to 261 GB, and it is 270 with the next change.
- **That upkeep is whatever was not served.** With the bare rate, the headers of 9 GB of reads an hour looked like 400 GB of repair, and other readers got nothing for hours. Upkeep is now counted by itself.
- **That the order in which moved bytes are booked does not matter.** The unused allowance for headers of earlier bulk reads swallowed a third of what people then borrowed. Loans are now booked first.
- **That bulk can keep its share whatever people owe.** A crawl takes each hour at its start, so that nothing is left to repay with, and the debt of an ordinary month reached 39 to 42 GB of 50.
  Giving a gateway's bulk nothing beyond half of the cap brought that to 25 with one gateway, and 36 with eight. But with eight and twice the people, 4,278 reads of 76,000 were still refused:
  votes and repair came on top of each hour, and shrank the later ones. Leaving room for them brought that to none, the ordinary debt to 20, and the month from 238 GB to 225.

These were reasoned, and not measured:

| option | why not |
|---|---|
| Let each hour repay its even part of the debt | A crawler borrows that again at once, and so leaves everyone nothing in the month's last week even without any upkeep. |
| Repay the whole debt before bulk gets anything | One day's crawl that passes for people would stop mirrors for a week. |
| Take the debt to be whatever is above the month's even line | It needs no new state. But a joiner's share or a large repair would use up the reserve. |
| Fold the rule for outages into the reserve | Gateways without a grant, and those of 0.5.0, would lose what they get in a blackout. Or any stranger could drain the reserve in one. And a crawler before the blackout would leave nothing for it. It stays as it was. |
| The gateway holds bulk back by the figures alone | Dozens of reads are under way, and among 25,000 nodes most figures are old. The node knows exactly, so it decides. The figures only tell the gateway when to begin no more bulk. |
| A field in every reply | Only a gateway's reads need it, and protocol 5 would need every message translated. |

## Limits

- A crawler that passes for people gets the reserve in about six hours of a home's uplink. People then share the gateway's hour with it, and mostly fail.
- Crawlers that call the nodes themselves keep their share whatever people owe. Beside a dozen of those, the reserve carries little more than the ordinary month.
- Borrowed traffic is missing later. Under such a crawl, bulk reads and uploads get nothing for longer at the month's end than before (the table).
- Readers can make a node rest if its votes and repair alone take about 60% of its allowance, as before: the shares do not look ahead. A large repair that comes after the reserve has been drained can too: with 36 GB in the last day the month ends at 277 GB, and at 269 without a reserve. Both are expected failures.
  Holding the shares to the forecast of upkeep would mend the first. It was not tried, as the forecast takes a joiner's share for a month's pace, and such a node would serve nobody for days.
- Some two hundred sources of rubbish still have all strangers shut out, a gateway with a grant among them.
- Nodes of 0.5.0 lend nothing and say only "busy". While many are left, they serve crawlers and people alike, and the gateway knows nothing of their allowances.
- One liar can make a lost chunk look like a short allowance. `get` then waits for up to three hours.

## One read asks when a hold ends

With the collector's dice, 202 of a crawl's 1,800 bulk reads reached exhausted nodes, where the scenario allows 200. Each time a node's hold ended, every read of that moment asked it. Now one does, and the others are held for two more seconds. That leaves 46 to 54.
