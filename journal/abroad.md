# Copies abroad

The steward's notice lists the zones outside a home region, and the first four adults there keep each chunk as well. Nothing in a state or an
entry changes, so a running network takes it up after an upgrade. [docs/blackouts.md](../docs/blackouts.md) has the rules.

## The problem

With 80% of one section dark, `sim blackout --unnamed --abroad 20` left 435 of 3,636 chunks with no live copy. With 55% dark, survivors sent 77 to 104 GB each
to refill eleven copies, and 128 of 166 used up an allowance that was half spent.

## What the attack on the design found

| hole | mend |
|---|---|
| The order of a chunk also has the adults whose radii do not cover it. With four or fewer abroad in a section, each would owe all of its terabyte at any radius, and refuse publishers for good. | A copy abroad is owed only within the radius, and counts when the radius is sized. |
| A share is sent in `Compare`, which a node of 0.3.0 must read. | Its last `bool` became an enum with a third variant. An old peer is sent the share without its part abroad. |
| The state has a member's zone, and not its address. A /16 or a provider may span countries. | Mixed counts as home. |
| "Draw on the coming week" as a larger hourly budget fails twice. Repair is charged to that budget first, and a week of what is left, granted each hour, is the whole month in a few hours. | A separate advance of seven average hours in each hour, which repair does not touch. It needs no memory, and ends at 90%, where rubbish does. |
| A ticket names eight nodes, and all are dark one time in six at 80%. | Half of a fresh ticket's nodes are abroad. |

## Where to say who is abroad

| option | verdict |
|---|---|
| A bit that the admitting elder stamps on the zone | It changes seats, and old members would have to join again. |
| The zones inside the notice | A bitmap of the /16s alone is 8 KiB, in every ticket and invite. |
| **A list of ranges that the notice names** | Chosen. A made-up table of 504,000 rows gave 2,622 ranges, one piece of 84 KB, in 2.3 s of a debug build. But nodes of 0.3.0 do not carry the list. |

The network's page could have had a new counter from each node. That counts copies and not chunks, and misses old nodes and sections with under four abroad, which are the very
cases in which copies lack. So the gateway samples lists.

## What only real processes showed

Every simulated blackout passed at the first try, the roll call included: eight writes were done 1.6 s after the last node had returned. These failed outside the protocol:

- A gateway that started in the blackout answered 503 for a name for its first 6 s. It gave the version's record two seconds, and then began again.
- In a network of 0.3.0 that was half upgraded, `audit` said that all 277 chunks had no copy abroad. It had asked only old nodes for the list. Once all 24 were upgraded, none lacked any.
- Found by reading: a gateway closes after 20 s without news of takedowns, and asked four nodes at a time. At 80% dark all four are silent in 41% of the tries.

## Measuring 250 TB

- A real section has a million chunks. With chunks of 64 MiB, one hour of a blackout took 54 s. Chunks of 1 GiB, with every clock 16 times slower, do 18 hours in 10 s.
  That keeps the bytes and the links, but a node has only a hundred chunks, and transfers that break off must be left out.
- `sim outage` first gave promise 5 a chance of 100.00%. Its even draws never killed seven of one chunk's keepers. Draws aimed at one neighbourhood, and weighted back, give 99.91%.
- A month of nights cost 392 GB in seed 0. With endless disks and no new scans it cost 284. That rest is turnover: in the model a machine lasts 1,667 hours online, and
  each one that is replaced moves two shares. No rule of custody can remove that.
- With copies abroad, one of two seeds gives promise 5 only 99.35%, as six deaths could be too many. Some spare must have lacked its copies then. Whether that is because copies
  abroad are fetched first was not tested.
- Survivors at 55% fetch 2,318 copies where five of each need 1,877. That is mostly the bench, whose slow clocks leave 16 times as long for spares before an outage is noticed.
  In two seeds the excess was 24% with chunks of 1 GiB, and 4.5% with 256 MiB.

## Naming the region in a nearly full section

With 40 disks three quarters full, eight abroad, the section came to rest after eight more entries. No write failed, and every chunk kept eleven copies. But only 180 of 900 chunks got four abroad,
and those with none rose from 74 to 89. At 79% full, 4 of 40 writes failed, against 2 without a region.


## What users see

- Links are read as usual.
- A gateway sends readers of a name to the last version that it can find, by its number, as no quorum can say that there is no later one.
  `get NAME` fails, and names that version to ask for.
- Writes wait. They resume by themselves once over two thirds of a section's elders, and of its adults, are back.

## Measured on real processes

One run of `38e208ca` on 32 cores, 35 to 40% busy: 600 nodes behind mixed homes, of which 330 were dark for 50 s and returned at once. **No read failed.**
80% dark, and a return bit by bit, have not been measured.

    lab reads --mixed --records 200 --rest 10 --build 'sectionstore --abroad 270' blackout,dark=55,seconds=50,after=90

| | reads | p50, ms | p99 (aim: 800) | |
|---|---|---|---|---|
| in the dark | 547 | 238 | 677 | met |
| from the return on | 1,132 | 149 | 888 | **missed.** All 15 slow reads came in the first 10 s. |
| by name | 292 | 206 | 1,142 | |
| by name, at a gateway that starts in the dark | 246 | 200 | 4,697 | It was ready after 8 s, and its first 10 s of reads were slow. |

Writes resumed 12.5 s after the return, and every chunk had five holders after 12.1 s.

## Measured at 250 TB

The simulator runs the real custody code for one of 256 sections at a time: about 98 nodes on home links, with 300 GB each (500 abroad). Entries are decided by fiat, and readers
are only a load on the real allowances. A chunk weighs 1 GiB, with every clock 16 times slower, except in `sim outage`, where it weighs 64 MiB. Each seed is one section, and a few seeds give only rough figures.
"Before" is custody without the rules for blackouts.

    sim blackout --chunk-mib 1024 --seeds 4                # 55% dark; with --abroad 20, 80%
    sim upkeep --chunk-mib 1024 --seeds 2                  # a month of nights, and 2 TB of new scans a day
    sim outage --settle 24 --hours 24 --seeds 2 | sim chances
    sim upkeep --chunk-mib 1024 --seeds 2 --condition gone --new-gb 0 --settle 48 --hours 240 --abroad 0 --tb 120

| | aim | before | now | |
|---|---|---|---|---|
| 18 hours with 55% dark: repair that a survivor sends | 12 GB | 86 | 15 | **missed.** Five copies alone need 12.1 in these seeds. Most of the rest comes of the slow clocks. |
| survivors out of a 300 GB allowance that was half spent | none | 128 of 166 | none | met |
| with 80% dark: chunks with no live copy | none | 12% | none | met |

## The details, as of 0.4.0

Up to 64 unrouted /32s between two that are abroad count as abroad too.

- **Reads miss their aims in a blackout.** With 55% of 600 homes dark, p99 was 888 ms while they returned, against 800. With 80% of 100 dark, it was 1,800 against 1,500, and 8,485 on saturated cores while they returned. None failed.
  With a fifth of 600 nodes abroad, the last copies of new chunks took 171 s, which is not traced.
