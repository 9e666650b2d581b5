# People first at a gateway

A gateway that ran short refused everyone alike. It now has one gate, at the cache's miss, which refuses its heaviest readers and nobody else.
[docs/http.md](../docs/http.md#people-first) has the rules, and `gateway/src/admission/` the constants.

## The problem

In [0.5.0](baseline-0.5.0.md), a crawl from 64 addresses failed two in three of people's reads. Four mechanisms each guessed at overload: a queue for turns, a backlog of late chunks,
a congestion window with its patience, and a rule that shed an address with 16 waiting requests. Only the last knew of addresses, and 64 crawlers each stayed under it. S3 passed none of them.
Each cached answer took that rule's global lock twice.

## What was built

| part | replaces |
|---|---|
| One window, the least of three measured bounds | the turns, the backlog and the [intake's](intake.md) window |
| One queue, by each reader's *rank* | three lines, a door, two semaphores, and the shares of the backlog |
| One judgement, at a request's first read that needs the network | the shedding by address, and answering "without the network" |

A refusal is no error inside the gateway. Layers between a route and the cache keep results and go without extras, and one of them might have kept a refusal. The request is dropped instead.

## Telling people from a crawl

**A threshold alone cannot.** 64 addresses at three times the capacity of two cores ask for 5 to 7 MiB a second each, and a school for 2 to 4. A bucket that lets the school through needs a minute to catch them.
So there are two measures. The *class* is that bucket, and only decides who may draw on the nodes' reserves. The *rank* is relative, and orders the queue.

These steps were made in the model of `admission/tests.rs`: 100 MiB a second, 2,640 reads of people in 120 s, and 64 addresses that ask for 150 records a second.

| step | people refused |
|---|---|
| Rank by what was asked while the network was busy, with a queue that follows each flow's present rank. Heavy from 16 MiB. | 52 |
| Less what the address asked for while it was not busy, so that the school stays light; heavy from 6.7 MiB; a flood needs a queue of newcomers. These were not measured apart. | 8 |
| Each step of a flood needs an excess of five reads. Two calm steps had exceeded what was served by chance, and had joined the crawl's first two. | 0, and 15 beside 9,600 small files a second |
| A newcomer is one who makes its first two reads, and not its first 3 MiB, which are 90 small files. | 0 and 0 |

Considered and not built: fair queueing by bytes gives each of 65 busy addresses 0.9 records a second, which is less than the school needs. Strict priority by rank starves whoever is admitted at the margin, so rank is a bounded handicap.

## Wrong guesses

- **"A read that joins a fetch is free."** The first run on real processes had 120 records to crawl. Crawlers joined fetches that were still queued, were never judged, and borrowed all the memory for reading ahead.
  Everyone then went by blocks of 64 KiB, which made the crawlers look light. People's reads took up to 9 s, and the crawl's 20. Now only a fetch that has had its turn is free, and a record that opens by blocks counts whole.
- **"Beside people, heavy reads should wait while the network is not quiet."** People's own reads then shut them out, though nothing was short. The bound is now on heavy readers' own bytes.
- **"What is under way beyond the window must be waited for."** On nodes that take 8 s, one browser's downloads then got 61 of 150 others refused. Only what is late counts.

## A burst, or an overload?

In its first seconds an overload cannot be told from a burst. One aim is that 1.6 times the capacity for 5 s gets nobody refused, which takes waits of 3 s. Another is a p99 under 1 s at twice the capacity.
The gateway keeps the first, as an error is worse than a wait. From 1.65 times it stops waiting within a second, and below that after 6 s. So a mild overload has slow reads at its start.

The expected failure `nobody_is_refused_whom_the_processor_has_time_for` asks that five times the capacity for 3 s be served in 15 s. It still fails, and cannot pass beside the second aim.

## Hedges

They had a budget of a fifth of the bytes, which is 2.8 hedges for each record. In the model of 100 homes, a client that takes in 50 records a second was asked for 150 at these rates, in ten towns.
Each cell has the hedges for 100 records, the bytes sent for 100 read, and p99 in ms.

| | 50 a second | 100 a second | 50, with ten homes dark |
|---|---|---|---|
| as before | 131; 108; 1,020 | 192; 110; 2,372 | 111; 106; 947 |
| a hedge costs four times the credit | 98; 104; 961 | 137; 105; 2,266 | 81; 103; 834 |
| eight times, while our own delay is over 50 ms | 92; 104; 986 | 137; 105; 2,321 | 85; 103; 939 |
| no credit is spent while it is over 50 ms | 46; 103; 918 | 67; 103; 2,440 | 61; 103; 897 |
| and then only a silent source is hedged without credit | the same | the same | the same |
| **no credit while it is over 25 ms** (measured with the row above) | 28; 101; 787 | 34; 102; 2,528 | 43; 102; 940 |

A stripe that is three times as late is still hedged without credit, which gets a read past a dead home. The model's seven figures for calm, faults, blackouts and new clients did not change by a millisecond.
Once greetings had moved the dice, the last cell's p99 was 1,006, above its test's bound. Reads waited three times as long even for a home that another read had found silent. They no longer do, which in 60 towns took p99 from 997 to 973 and p99.9 from 2,599 to 1,426, with no more hedges.
When the homes' links are what is full, hedges never multiplied: there were 6 to 8 for 100 records.

## On real processes

**These are single runs on four cores of a machine that builds kept full,** with 40 mixed homes, 400 records and a gateway on one core, which the lab's readers shared. They show directions and no more.
Both gateways read from the same nodes, and every byte was checked. Times are in ms.

| row | this gateway | 0.5.0 |
|---|---|---|
| `people,rate=11,skew=0.9,seconds=30,crawl=3x,addresses=64`: people's misses of 351; p50; p99 | 0; 258; 1,259 | 159; 24,684; miss |
| their p99 before, in the 15 s after, and then | 358; 490; 350 | 601; miss; 420 |
| hedges | 784 | 2,959 |
| `people,seconds=30,offer=2x`: capacity; served a second; their p99; p99 of refusals | 26.2; 23.9; 2,457; 21 | 26.9; 34.0; 23,101; 3,872 |
| `mirror,seconds=10`: MB/s; of the ZIP; refusals | 54.9; 36.4; 0 | 50.8; 37.3; 0 |
| `people,…,seconds=15,crawl=3x,small,addresses=64` (6,600 a second): misses of 169; p50; p99 | 0; 2,956; 10,217 | not run |

0.5.0 served more than its capacity as readers who wait for so long share fetches. **No person failed beside a crawl, but three aims for p99 were missed:**

- **Beside the crawl of records** it was 3.5 times the calm one. The slowest came in the first three seconds: 64 first requests look like people's, and are two seconds of work for this core. Later ones took up to 1,021.
- **At twice the capacity** it was over 1 s throughout. We guessed at a queue at the nodes, and the window now narrows in an overload while reads take over 350 ms. The model then meets the aim.
  A run with that change, 240 records and `offer=55` was only 1.4 times what was served, and its served reads had a p99 of 6.5 s. It does not show whether the guess is right.
- **Beside the crawl of small files** people's records took seconds, and over half of the crawl's connections were reset. Requests that shared queued fetches had no bound, so a crawler is now refused sooner once a quarter of the memory is in use.
  That did not help: p99 was then 16,711, with no miss. The next section has the likely cause.

With allowances of 30 GB on eight nodes, bulk got 429 after 57 records, with the seconds until the next hour, and a person was still served. `get`, `get --mirror`, wget and rclone waited for 17 minutes, and then fetched the right bytes.
The last two had options for retrying like the guide's. `audit` waited and went on too, but failed, as two nodes gave no answer. We suspect that they had shut its address out, which all five programs shared.

## On 32 cores

An independent test ran `lab reads --mixed --nodes 200`, with a gateway on two cores and three networks side by side, on ten or eleven cores each. **Each line is one run, and 0.5.0 was not run beside it.**
Crawls are `people,rate=22,skew=0.9,cores=2,seconds=40,crawl=3x`, with 875 reads of people, 200 to 700 records, and `--small 4000` for small files. Times are in ms.
Lines marked * had the patch below, and a host that kept the machine waiting eleven times as long.

| crawl | capacity a second | people's misses | p50 | p99 | p99 before | in the 15 s after | the crawl gets a second |
|---|---|---|---|---|---|---|---|
| records, 64 addresses | 67 | 0 | 141 | 684 | 184 | 221 | 69 |
| the same* | 60 | 0 | 152 | 846 | 226 | 278 | 52 |
| records, one address* | 58 | 0 | 158 | 1,134 | 203 | 305 | 47 |
| records, 64 addresses, a fifth of the nodes die* (void: 2% of packets were late) | 58 | 0 | 166 | 925 | 225 | 374 | 43 |
| small files, 64 addresses | 3,735 | 0 | 702 | 2,735 | 276 | 363 | 1,590 |
| the same* | 3,515 | **2** | 286 | 4,238 | 261 | 589 | 2,245 |
| small files, one address* | 3,507 | 0 | 137 | 569 | 268 | 272 | 722 |

| people alone offer | capacity | served a second | their p99 | from 15 s on | p99 of refusals |
|---|---|---|---|---|---|
| twice the capacity, for 40 s | 68 | 75 | 1,102 | 716 | 9 |
| the same for 60 s* | 51 | 55 | 2,044 | 671 | 11 |
| 1.3 times, for 30 s | 64 | 61 | 1,260 | 623 | 11 |

**All three aims for p99 are still missed.**

- **Records, and people alone.** The slowest reads come at the start, before a crawler's ranks or a flood have shown. After the first seconds, the slowest read in each two took 270 to 520 ms beside 64 crawlers, and under 1 s in the overload.
- **Small files: popular requests passed the gate.** A request that is asked for eight times a second was never refused, and 6,600 a second for a few hundred files are all that popular. They then hold every connection and three quarters of the memory,
  so people's records come by blocks, a round trip each. A test in memory has this case, and heavy readers now get 100 such favours a second. The first line of small files has that mend, and no connection was reset. Its gain was not measured by itself.
  Our first mend ended the favour once the memory was crowded, which also refused a truly popular record.
- **Small files: refusing is work.** 9,600 refusals a second took about one of the two cores, by subtraction. The processor is shared by address, so we think that each piece of a person's record waits for 64 others' turns.
  [A patch](patches/held-back-share-the-processor.patch) counts all who are held back as one address, and refuses them while they wait over 25 ms for a turn. People's median fell to 286 ms. But the crawl's backlog then took every connection,
  three quarters of its requests were reset, and two people's reads failed. **So it was taken out.** The crawl at one address was reset too, in 28% of its requests. A cheaper refusal, before routing, is the next thing to try.

## Limits

- A crawl at hundreds of addresses is all newcomers for over a second, and can get people refused until its addresses ask again.
- An address that asks for no more than a school is never bulk. It still comes after lighter readers.
- A school that begins during a crawl has nothing usual to its credit. It is served while each crawler asks for clearly more.
- Behind a proxy that is not named with `--trusted-proxy`, all readers are one address, and soon bulk.
- wget waits after a 429 only with `--retry-on-http-error`, and by its own clock.
