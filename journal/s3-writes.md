# S3 writes: rivals, overload, and one object at a time

A gateway with many writes says so in its versions, and gateways with few let it go first. A loser saves only what the winner has changed. One small object takes about 10 round trips, where it took 22.
The aim of two objects a second over homes is **missed**.

Figures are single runs, unless several are given, on four cores of a machine with a load of over 100, mostly with the nodes' folders in memory. So trust the counts more than the times.

## Rivals

An independent test had 200 writers at one gateway, and one at each of three others. The 200 saved 203 objects in place of 6,256, and got 503 after 50 s.

We first guessed that the loser's repeated work was the cause. It is one of two. A section decides the first successor that it is sent, so a gateway that is a millisecond slower loses every time, and the winner never hears of it.
With a try cut from 140 pages to 3, the crowd still lost over 15 races in a row. Even equal turns would fail the aim: a name takes one version a second, so four gateways get a quarter each.

| option | |
|---|---|
| A cheap repeat | Built, and not enough by itself. |
| The winner carries the loser's writes | Best for both. But gateways have no channel to each other, and a condition would have to be judged by another gateway. Not built. |
| Elders keep a turn for a late publisher | It would hold against 0.5.0 and `put` too. But a lost version is public, so anyone could replay it to stall a name. Not built. |
| Every gateway rests after a version, the longer the fewer writes it had | Two single writers would slow each other for nothing. Not built. |
| **A row that states the crowd** | Chosen. Only a version with three writes or more has it, so a single writer pays nothing. |

A gateway with k writes lets √(2w/k) versions pass beside a crowd of w, for 17 s at most. A crowd that has lost three races sends one write ahead with the row, and then all wait for it.

| step | share of what 200 writers save through one gateway |
|---|---|
| the row | 31% |
| and the cheap repeat | 47%. A winner did not look at the row again until it had lost. |
| and a winner gives way too, and a loser goes on from its map | 64%, with 4 tries lost of about 40. The rest was the measurement's fault: its second half wrote into a fuller folder. |
| the independent test's own script, 75 s | 16,769 objects beside rivals and 16,547 without. None was refused. |
| the same after the name's burst, at a version a second | 10,049 and 11,641, which is 86%. The longest wait was 19 s. |

`lab objects` with 200 writers gave 95% and 103% in 30 s, and 70% in 12 s. A crowd of 20 kept 71 to 77%, as its rivals get more turns. Under `lab writes`, whose nodes yield to all else on a crowded machine, that row ranged from 8 to 363%, which is void.

**The single writers pay.** They saved 31 objects in place of 253, and waited for up to 16 s. At a version a second that cannot be otherwise: four versions in five for the crowd leave each of three rivals one in 15 s.
In the model of `turns.rs`, a longest wait of 15 s gave the crowd 79.7%, so it is 17 s. Gateways of 0.5.0 and `put` ignore the row.

One rival need not wait as long as three. So in [a trial](patches/one-rival-goes-sooner.patch) the row counted the crowd's versions, and a gateway went once the crowd has had eight for each of the others'. In the model, at a version a second, with three seeds:

| versions for each of the others' | one rival's mean wait | the crowd's share beside three |
|---|---|---|
| no such rule | 17.6 to 18.8 s | 81.3 to 83.0% |
| **8** | 9.4 to 9.7 s | 80.3 to 81.0% |
| 7 | 8.3 to 9.4 s | 79.0 to 81.0% |

On real processes the gain is within the noise. Beside `rclone --transfers 200` on four crowded cores, one run each gave waits of 8.0 to 17.1 s (mean 13.0) without the rule, and 8.8 to 17.2 s (mean 11.8) with it. So that rule is left out.

The cheap repeat has three parts, which were not timed apart. A first try with 200 writes saves about 140 pages in 250 to 700 ms. A repeat saves 4 to 10 in 100 to 260 ms.

- A row's nonce is now a hash of its key and value, so a second try makes the same shards. Reusing one random nonce would have been unsafe, as a row's time can change between tries.
- Pages that an earlier try has saved are passed over, unless the takedowns have changed.
- A version's files go into each folder together. Each alone had packed 32 KiB of pages again.

## One object at a time

| | 0.5.0 | now | Garage 2.2.0 |
|---|---|---|---|
| objects of 4 KiB a second, five nodes on loopback, three runs | 4.4, 4.6, 4.6 | 29.9, 34.1, 33.8 | 14.2, 14.0, 15.3 |
| median, eight homes with round trips of 200 ms | 4,467 ms | 2,048 ms | |

Syncs are free in memory. One run on a virtual disk gave 28.8 beside Garage's 13.7, and with 200 writers and three rivals 255 beside its 135. Garage's rivals waited for 0.8 s at most, and ours for 9.6 s.

| change | round trips saved, by reading |
|---|---|
| The gateway keeps its own last pages, and does not fetch them back | 2 to 4 |
| Each level goes out once the one above has its receipts, and not its confirmation | 1 to 2 |
| A lone small object is saved beside its version | 2 |
| No lookup before signing, and none before announcing | 2 |
| No confirmation of the base, if the gateway has had no rival | 1 |
| Elders answer once the number is taken | the polling, which was up to 200 ms |
| No pause after an entry that only publishes and leaves no version waiting | none, but 200 ms on loopback |

Without the object beside its version, and before the cheap repeat, loopback gave 21.8 a second.

What is left is three levels, one or two confirmations, two and a half round trips of consensus, and a lookup. Over homes that is about 1.5 objects a second (calculated).
The state in the elders' answer would save the lookup. From all 43 elders it would add a quarter to an entry's traffic, so only a few should send it. It is not built.
Saving all levels at once would save two more, but after a crash its stray pages would spare files from takedowns.

**What went wrong.**

- Without the pause, a term of 32 entries can pass in a second. Elders counted against a silent one anew in each term, so it kept its seat for over 60 s. An entry that only publishes no longer resets that count.
  Test: `a_section_on_quick_links_keeps_up_during_a_lone_publishers_burst`.
- The first of a crowd to come back looked like a lone writer, and got a version of its own. That was one version in eight. A writer now counts as alone only 2 s after the last crowd.

## Overload

A gateway took every upload, and failed it after 50 s. It now refuses one before it reads the body, if 12 keys have waited for 15 s.
The oldest write's age alone would let one stuck chunk, or a crowd at one key, shut all others out. Twelve is more than aws sends at a time, so aws with its defaults still outlasts a short outage.
A refusal comes after 5 s and not at once, as the programs try only a few times.
That was too short for two `aws s3 cp` at one gateway, with nodes that take 2.5 MB/s: their 20 parts were all late, and one command used its five tries up and failed. So an upload now waits for 30 s if a late write has ended in the last 30 s.

## The programs' settings

Seconds for 1,000 files of 4 KiB, through the guide's nginx with TLS. aws is limited by its own Python here.

| | defaults | as the guide has it |
|---|---|---|
| `aws s3 sync` | 13.1 | 9.8 |
| `rclone copy` | 16.7 | 2.8 |

The first gateway was then killed under `aws s3 sync`. nginx answered 53 requests with 502, aws tried them again at the second, and `rclone check` found all files.
