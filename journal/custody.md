# Custody at full size

Each chunk has four spares, a node keeps every copy that fits, and a lost spare is refilled at once. A newcomer is promoted only when it has
its spares too. With that, promise 5 holds in over 99% of the cases in which 2% of 25,000 nodes drop at once, and in 76 to 84% after 5%.

**The default is now six spares:** see [large drops](bugs/large-drops.md). The rules are in [docs/custody.md](../docs/custody.md). [placement.md](placement.md) has what 0.2.0 did.

## What was measured

*Full size* is 25,000 nodes with 60 TB in 512 sections, on home links and disks of 100 GB. Volunteers behave in one of three ways, and new
machines make up for those that are gone:

| | |
|---|---|
| **Gone** | 2% of the nodes leave for good each hour. A bound, not a forecast. |
| **Return** | As many leave, but are back with their disks after 10 hours on average; 3% never are. |
| **Night** | A third are off from 23:00 to 08:00, each give or take an hour. Of the rest, 0.5% leave each hour. |

### How

    cargo build --profile sim --bin sim
    target/sim/sim outage --condition return --hours 168 --seed 1000 --seeds 512 | target/sim/sim chances

Each seed is one section, whose nodes run the real custody code. It starts with no extra copies and settles for 100 hours. Every ten minutes
after that, about 40 trials ask: if churn stopped now and these members dropped, would the five closest living adults have every chunk
180 s later? A trial runs on a clone of the whole section, with its transfers under way. Each number of deaths is weighted by how likely a drop of
that size makes it. A section takes about 20 s of a core under Return, and two to three minutes under Gone.

Each chance is **for the whole network**, with a 95% interval in brackets. An interval allows for one more late look than was seen, so its
lower end mostly says how many sections were run. Seeds were fixed beforehand: from 0 to choose among the rivals, and from 1000 for the result.

### The result

With four spares, and the custody of `7e666a6`:

| promise 5 holds, in % | Return | Gone | Night, any hour | 0.2.0 (model) | aim |
|---|---|---|---|---|---|
| sections × `--hours` | 512 × 168 | 185 × 100 | 192 × 72 | | |
| with no storm | 100 (99.6–100) | 100 (98.3–100) | 100 (97.8–100) | 96 | 99.5 |
| after 30 drop | 100 (99.6–100) | 99.99 (98.3–100) | 100 (97.8–100) | 92 to 95 | 99.5 |
| after 2% | 99.95 (99.6–99.96) | 99.6 (98.0–99.9) | 99.9 (97.7–99.96) | 4 | Return 95, Gone 75 |
| after 5% | 97.4 (96.9–97.6) | 88.6 (86.2–90.3) | 96.7 (94.7–97.2) | 0 | Return 80 |
| after 5%, if the links were used perfectly | 97.9 | 91.2 | 97.1 | | |
| after 5%, **and every section keeps its quorum** | **84** | **76** | **83** | | |
| GB that a node sends in 720 hours online | 26 | 393 | 34 | 278; 482; 412 | 35; 400; 40 |
| copies of a chunk that are online | 12.5 | 11.5 | 13.3 | 7 | |

- Under Gone, 512 sections were planned, and we stopped at 185 for lack of processor time. That is too few for the interval to show 99.5%.
- **Beyond 2%, the elders limit the promise more than the copies do.** The bench decides history by fiat. By arithmetic, some section loses
  5 of its 13 elders in 0.2% of the drops of 2%, and in 14% of those of 5%. It still makes copies, but cannot replace its dead holders.
- Of 29 million trials, six left a chunk on no running node. Each killed 14 or more members of one section, under Night.

**The third night** (`--condition night --settle 48 --hours 24`, 512 sections) had no late look among 3,072 in any of its hours, and neither had the
nights after hour 100. So the estimate for each hour is 100%, against an aim of 90%. But one hour's interval reaches down to 54%, and only that of
the whole day, 97.5 to 100%, is above the aim. On that day nodes were still collecting copies, and sent at a rate of 55 GB a month.

**The fill before the first refusal** is `sim fill --disks D --chunks 4000 --chunk-mib 16 --spares S --seeds N`. A publisher writes to 49 adults
until two of a chunk's holders say that they are full. The *bound* is the most that any rule could keep on those disks, in so many copies and with
no room for repair. The median section's share of it, and the least:

| spares (N) | against the bound for | a seventh of the disks at a tenth | mixed disks, 1 to 100 |
|---|---|---|---|
| 2 (36) | 7 copies | 80%; 78% | 81%; 74% |
| 3 (36) | its 8 copies | 81%; 78% | 82%; 71% |
| | 7 copies | 71%; 68% | 71%; 62% |
| **4** (24) | its 9 copies | **81%**; 79% | **81%**; 69% |
| | 7 copies | **63%**; 61% | **62%**; 53% |
| 0.2.0 (model) | 7 copies | 12% | 5% |
| aim | | 80% | 70% |

So the aim is met against the bound for the copies that are kept, and **missed against that for seven**, of which nine copies can reach 78% at best.
The rest is the room for repair: a radius shrinks until its share takes 80% of the disk. No saved chunk waited more than a minute for room.

**A node with many chunks** (`lab crowded --chunks 100000`, a release build of `7a026e5`, on a busy machine). With 120,153 chunks it was an adult again 0.44 s after
a restart, with a warm page cache, and took 36 MiB. In a storm that left each of five nodes with 160,425 chunks, they peaked at 48 to 54 MiB. The aims were 3 s and 64 MiB.

### Do the shortcuts flatter it?

A chunk on the bench weighs 64 MiB, an idle node's clock runs 60 times slower, and a dead node is removed after 15 s. We undid each in a case with many
misses: `--condition gone --spares 3 --settle 24 --hours 24`, on seeds 0 to 23, which meet the same churn in every row.

| | after 2% | after 5% | GB |
|---|---|---|---|
| as above | 93.4% | 20.9% | 363 |
| no node dozes (`--doze 1`) | 93.5% | 21.0% | 363 |
| chunks of 16 MiB | 94.1% | 24.2% | 376 |
| removal after 60 s | 93.1% | 18.7% | 363 |

So dozing changes nothing, and heavy chunks make the chances a little worse. Lighter ones sent 3.5% more, which would put **Gone at about 407 GB, just over its aim.**
Links carry 92% of their nominal rate, and a transfer counts in full even if it is cut short. What the bench leaves out: readers, whose bytes go
before repair; lists and proofs, which take no time on a link; splits and merges; liars; and drops that are not random by address.

## The rivals

### Trials before the code

A fluid model of one section, with two spares unless it says otherwise, settled for 1,000 hours:

| | GB a month: Return; Gone; Night | after 2%: Return; Gone | after 5%: Return |
|---|---|---|---|
| 0.2.0: delete a copy once it is not needed | 278; 482; 368 to 412 | 4%; 4% | 0% |
| the same with 3 spares | –; 552; 420 | –; 79% | |
| spares wait 4 hours | 142; –; 311 | 0%; – | 0% |
| keep to rank 14 (10.8 copies under Return) | 16; 318; 56 | 89%; 39% | 24% |
| keep to rank 21 | 14; –; 18 | 94%; – | 41% |
| keep to rank 14, with 3 spares | 20; 360; 100 | 99.6%; 94.5% | 86% |
| rejected: coded spares, in 8 fragments | –; 342; – | –; 0% | |
| rejected: one holder at most in each zone | –; 483; – | –; 0% | |
| rejected: rendezvous hashing | 283; 484; – | 99.4%; 99.7% | |

Rendezvous hashing repairs fastest. But holders would no longer be the closest adults, and some loss would be 19 times likelier. Stand-ins anywhere in
the section were rejected too. Seven lines in 0.2.0's real deleter, to keep to rank 14, gave 26 GB where it had sent 271.
The model of the disks is in [radius.md](radius.md).

### With the real code

`sim outage --hours 72`, with the options of `8c7a10c`, which `d595b5b` removed. Return has 192 sections, Night 96 and Gone 48, from seed 0. Each row differs
from the first in one thing, and meets the same churn, so differences between rows are surer than the intervals suggest.

| | Return: after 2%; 5% | Gone: after 30; 2%; 5% | Night: after 2% | GB: Return; Gone; Night |
|---|---|---|---|---|
| 3 spares, keep all that fits, refill at once, `--spares-before-promotion` | 98.5 (97–99); 70 (65–74) | 95; 87 (65–97); 20 | 98 (94–99) | 28; 338; 30 |
| 2 spares | 71 (66–75); 2 (1–4) | 94; 24 (14–36); 0 | 70 (63–76) | 26; 300; 28 |
| **4 spares** | 99.9 (98–100); 97 (95–98) | 100; 99.7 (91–100); 88 | 99.9 (96–100) | 29; 376; 32 |
| promote before the spares are there | 90 (87–92); 55 (49–60) | 74; 4 (1–10); 0 | 87 (82–91) | 28; 337; 30 |
| `--keep-to-rank 14` | 98.5 (97–99); 69 (65–73) | 99.8; 91 (80–96); 20 | 66 (21–96) | 28; 341; 53 |
| `--keep-to-rank 21` | 98.5 (97–99); 70 (65–74) | not run | 98 (94–99) | 28; –; 30 |
| `--refill-after 135` | 98.4 (96–99); 69 (65–73) | 99.8; 92 (82–96); 22 | 98 (94–99) | 28; 338; 30 |
| `--refill-after 3600` | 87 (83–89); 31 (25–37) | 63; 38 (8–77); 1 | 80 (72–86) | 26; 333; 30 |

- **Four spares.** Three miss the aim after 5% under Return, and no better code would mend that: perfect use of the links gives 76%. The fourth costs an
  eighth more disk, 21.6 GB a node for 19.2, and 6 to 11% more traffic. A steward who is short of disk can found the network with `--spares 3`.
- **Keep all that fits.** Rank 14 is as good under Return, but nearly doubles Night's traffic and breaks the promise around midnight. Rank 21 is as good
  as keeping everything, and is one more rule.
- **Refill at once.** Waiting 135 s makes no difference that we can measure, and is one more rule. Waiting an hour saves at most 5% of the traffic and
  costs most of a spare. These conditions have hardly any absences of under two minutes, which is where a wait would pay.

**Our wrong guess** was that a newcomer's spares can wait until it is an adult. It pushes back an adult that has them, so while it fetches them one
death nearby makes it a holder with gigabytes to fetch. Under Gone that cost more than a whole spare, and it saved no traffic. One that returns with its share still has
nothing to wait for.

**The bench found a bug** (seed 14 under Gone), which is why the first row's 95 and 87 are below those of the rows that wait or keep less. A node that became a
holder while the chunk was on its way as a spare kept the spare's low priority, through every retry, for at least 13 minutes. `7e666a6` mends that. The table above
is from before. With the fix, three spares have 71% (67–75) after 5% under Return.

## Where the three minutes ended in 0.3.0

- **Three minutes depend on the links and the spares.** With 25,000 nodes, 60 TB, home links and the default of 6 spares, they hold
  in every section after over 99.9% of the random drops of 2% of the nodes. After 5% that is about 98.8%, and nearly all the misses are a lost quorum ([large drops](bugs/large-drops.md)).
  With 4 spares it is over 99% after 2%, and 84 to 96% after 5%. With 3 spares it is about 90 to 98% after 2%, and with 2 spares 24 to 71% ([custody](custody.md)). That is the real custody code in a simulation
  with no readers, after four days in which to collect extra copies. The checker's nodes hold megabytes, so it tests the rules and not that limit.

## From the manual

A deletion that fails is tried again. If a disk with free bytes takes no more files, what the node has counts as its capacity for 15 s, and for four times as long each time that this recurs, up to a day.
