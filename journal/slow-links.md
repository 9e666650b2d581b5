# A crowd on slow links

A lookup now pings a late node, and waits for it if it answers. A newcomer takes one list at a time, and a leaver
no longer sends what the holders are fetching anyway. A newcomer asks first the source that keeps a place for it.

The case is `joiners`: 50 nodes join 30 adults with 1,200 chunks of 16 KiB, at an upload limit of 30 KB/s, and seven neighbours go 25 s later.
Every figure is one run. Those on real processes are of lightly optimised builds on four busy cores, and their keys differ from run to run.

## What filled the links

A build that counts messages by kind showed it. While the crowd joined, an adult was asked for 10 to 17 KB/s of states, and sent 4 to 6 of lists.
Later, 50 newcomers drew 3 KB/s of challenges. And some links were half idle, at 9 KB/s of chunks: a source keeps a place for a newcomer until that asks again, and it asked another.

| real processes | chunks short at first | none short after | newcomers promoted by 331 s |
|---|---|---|---|
| before | 243 | 232 were at 71 s, when the run ended | not run |
| catching up by entries (rejected) | 195 | 285 s | 13 |
| now, but for the leavers' rule | 160 | 114 s | 19 |

## What each change gave

These are from the simulator, with all other changes in place. One of those was not kept: with a second for each KB of a note, and not for each five, the crowd was admitted within 55 s,
and without it not in 625. Elders have since come to pass a late proposal on, which ends that stall too. Only the fifty that are admitted on fast links were timed again: 286 s.

| change | measure | without | with |
|---|---|---|---|
| A late node is pinged. | lookups' bytes in `joiners`; repair | 77 MB; 70 s | 25 MB; 60 s |
| | a client whose proof takes 10 s | fails | succeeds |
| One list at a time | addresses listed to a newcomer that keeps 351 | 3,861 | 419 |
| | all are adults in `joiners` | 350 s | 345 s |
| A newcomer first asks the source that has just delivered. | the same | 395 s | 345 s |
| | the same, if admitted on fast links (the links need 167 s) | 312 s | 278 s |
| Only adults make the routine challenges. | one newcomer's in ten minutes | 38 | 30 |
| A leaver sends an extra copy at once only if no next holder has proved it. | P38: of 24, newcomers after 200 s | 7 | none after 180 s |
| Without a limit, a holder's copy waits for no place. | repair of full chunks at 320 Mbit/s | 6 to 10 s | 1.3 s |

**Costs.** A node that answers pings and gives no proof delays a node's next hedge by 2 s, and not 0.5. Three delay a client by 6.5 s, and a node by 12, calculated.
Each further one costs a second. A neighbour that is slow to list delays a newcomer's first pass with each other one by up to 9 s.
A source without a limit no longer orders holders' copies among themselves, as in 0.3.0.

## Wrong guesses

- **Members that are a few entries behind cause the storm.** They were given the missing entry, and hedged by the measured time ([the patch](patches/catch-up-by-entries.patch)). That replaced
  272 of 4,278 questions. Most of the rest came while the crowd joined, and a third of all states went to clients. The patch also lets a swap of contacts take over 2 s, which was 0.2 KB/s.
- **Hedge slowly whenever a question is open** ([the patch](patches/slower-hedges-in-lookups.patch)). That cannot tell dead nodes from slow ones. A ping can.
- **The simulator's stall had the same cause.** There the draft never arrived. A real owner's limit does not hold notes back, so real elders did decide.

## What is left

**On real processes, 31 of the 50 were still newcomers after 331 s.** From about 240 s on only seven to nine adults sent chunks, and the other links were idle. We infer that the seven dead had left one half of the section with so few keepers,
and that each newcomer there would hold most of that half. Newcomers serve nobody. Elders also sent the newcomers 5 to 9 KB/s of old entries for 100 s.
In the simulator, a crowd that must also be admitted on the slow links takes 345 s, where twice the links' time is 324.

P29 is unchanged: on uplinks of 10 KB/s, its test still misses promise 5.

## A blackout on 600 real processes

[abroad.md](abroad.md#measured-on-real-processes) has the run with 55% dark. The run with 80% dark gave no figures, as we had allowed it too little time:
with 120 of 600 abroad, the last copies were made 171 s after the writes, against 36 s with 270 abroad. That is not traced.

## The attack

All of this is from the simulator. Each of these four has a scenario that fails without its change.

- **A full node failed to make room, on one of 40 seeds with 5% loss.** The changes above had only thrown other dice. Three lost challenges had made an honest neighbour count as failing, and the node stood in for it.
  Then one lost proof held a copy for 10 s, while the passes that skipped that copy doubled their rest. Such a pass now asks the silent adult once more. Over 80 seeds, and each second from 141 to 240 after the deaths,
  some node lacked a chunk that it could make room for in 248 of 8,000 moments, and now in 76. Much of the rest seems to be lost fetches, which cost 8 s each.
  The scenario looks at one moment of each seed. So by arithmetic a change that throws other dice fails it one time in three, and did seven in ten.
- **Four nodes that answer only pings took all of a node's lookup,** and five a client's. The last 8 s now have a hedge each second. The price is up to seven more questions, where no proof comes within 13 s.
- **A liar that proved an extra copy, and passed none on, kept a leaver for three minutes.** The leaver now sends such copies after one minute without progress. With 30 s, one of P38's 24 newcomers was late again.
- **Adults also took one list at a time.** After thirty deaths, 587 fifth copies then took a link from 3,954 last ones, where S26 allows 564. Now only newcomers wait, and it is 533.
  We first blamed the unpaced holders' copies, but with those paced it was 587 too. The figures in the sections above are from before this.

These held:

| attack | why it gains little | shown by |
|---|---|---|
| Going, or deleting, with too few proofs | Only what is sent has changed, and not what counts. | reading |
| False urgency at a source without a limit | A spare still gets one turn in sixteen. | a unit test |
| A false depth, to make lookups branch | It begins at most 32, each for an address that is wanted anyway, and from starting points that the liar does not choose. | reading |
| Making elders pass proposals on | Each passes on at most two signed ones in a round, to three elders, and repeats them at its link's pace. | reading |
| Homes that get no hole punched | A probe is skipped only for the very address of a path that works, which a relayed path never has. | reading; `lab routers` was not run again |

## Seen up to 0.4.0, and not mended

- **Nodes that answer pings and give no proof delay a lookup:** three by up to 12 s, and each further one by a second ([journal](slow-links.md)).
- **On uplinks of 30 KB/s, a crowd of newcomers can wait for over five minutes.** In one run, 31 of 50 did after seven neighbours had gone ([journal](slow-links.md)). In an older one with small disks, 13 of 83 leavers still waited after 17 minutes, which is not traced.
- **On a full machine, steady writes can outrun a newcomer,** which is then not promoted. It fetched under 1 MB/s, probably as a busy processor looks like a queue on the uplink.
  The system test `where_they_cannot_it_is_relayed_and_the_relays_can_all_be_replaced` failed in that way at a load of about 200 on 32 cores.
