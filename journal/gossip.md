# Passing votes on

While a height lasts, an elder sends its own votes to all, and others' votes and its draft to three elders in turn. Before, all of that went to all, which grows with
the cube of the elders. The wait for a proposal, and the pace of copies, follow an assumed uplink that each failed round halves.

## The problem

With 100 elders one entry took 91 MB in the simulator. A calm entry was never the trouble: it costs two votes for each pair, which is 179 kB among 19, 938 kB among 43 and 1.9 MB among 61.
But a proposal that takes over 0.4 s to reach everybody set off four cubic costs, which then kept it from arriving.

| what went from all to all | now |
|---|---|
| Each elder's own draft, which has a report or a "ready" of every elder | To as many of the first proposers as 125 kB allow, and three at least |
| All votes of the round, each second | To three, in turn |
| The votes that have begun a round | To three |
| Each vote against the decision, as evidence | To the next f + 1 seats, who pass it on if it is news |

Two rare ones are still cubic, once each: the polka that Malachite has every locked elder publish from round 10 on, which bounds the time of gossip when liars hide locks, and the votes that an elder hands in after it has missed a decision.

One seed on home links, all traffic from the loss of a fifth of the section until all are replaced. The first version sent a draft to only three:

| elders, adults | before | after |
|---|---|---|
| 19, 62 | 4 MB | 4 MB |
| 43, 128 | 19 MB | 19 MB |
| 61, 200 | 471 MB, 400 of them agreement | 91 MB, 34 of them agreement |

## An elder's upkeep

66 real processes with 43 elders, idle for a minute from 130 s after their start, in a development build on loopback with an MTU of 1,500. These are medians of one run, with all IP bytes, scaled to a month:

| | GB sent | GB both ways | of a core |
|---|---|---|---|
| an elder | 3.2 | 6.4 (3.9 to 8.3) | 0.32% (0.40% at most) |
| another adult | | 5.6 | |

So a seat adds about 0.8 GB, and by arithmetic 0.25 GB of votes at eight entries an hour. **The aim of 2 GB for all of an elder's traffic is missed.** Over half of the bytes were in packets of 900 bytes or more, which are
no probes, and probably handshakes. Who dials was not traced, and a network so young may not be wholly calm.

In the simulator a write's median was 193 ms with 43 elders, and its slowest 200 ms. With 19 they were 133 and 198 ms in the same trial, and 181 and 200 ms on 0.3.0. Each is 21 writes of one seed, which is too few to settle a difference of 10%.

## Options

- **Longer timers** (5 s for a proposal) gave 76 MB at 61 in an earlier trial. Each dead proposer would cost 5 s, and a lost quorum would still be cubic.
- **Bitmaps of the votes that an elder has,** answered with the missing ones, send the least. That needs a new message, and a second way for older peers. Not built.
- **Random peers** bound nothing. The turn reaches every seat in a third as many ticks as there are seats, so one honest link in and one out are enough.
- **Evidence to three** would let a liar with three accomplices in a row escape. Nine, as first built, are no more than f from 28 elders on, so a review made it f + 1.

## Slow uplinks

With 13 elders on 30 kB/s, a draft of 49 joins takes its proposer 10 s. It was sent again every third second, so no copy arrived, and nothing was decided in 600 s, for 108 MB. Probes are too small to show that.
Now each failed round halves the assumed uplink, from 10 Mbit/s down to 10 kB/s, and each entry doubles it. The entry came after 46 s, in round 7, for 9 MB. The owner's limit would have been quicker, but most slow links have none set.
**Not solved:** 50 who join 19 elders at 10 kB/s got no entry in 600 s. Their lookups took 65 MB of the same links, and agreement 37 MB.
The price is that silent proposers in late rounds are waited for longer, by up to 30 s each. Liars can fail only their own rounds. By arithmetic, a removal among 43 (about 140 kB) waits under 1 s longer
behind three liars in a row, 14 s behind seven, and 110 s behind all 14.

## Late proposals

A proposer's 42 copies of a removal are 380 kB. On a slow uplink they shared the link until the transport gave all of them up, after 7 s, and each resend did the same. So no longer wait could help.
Now a resend has only as many copies as the assumed uplink carries in a quarter of that time, and an elder that gets a proposal 5 s or more into its round passes it to three that lack it.
The votes that began a round go only to elders that have not voted in it. The three changes were measured only together.

Seconds until three adults and an elder of 70 are replaced, in the simulator, in one or two seeds:

| elders, uplink | before | after |
|---|---|---|
| 19, 30 kB/s | 29 | 29 |
| 19, 10 kB/s | not in 180 | 145 |
| 43, 125 kB/s | 28 | 25 |
| 43, 30 kB/s | not in 180 | 72, 73 |
| 43, 10 kB/s | not in 180 | 121, 122 |

The simulator charges a link nothing for messages of one packet. A real link of 10 kB/s would be nearly full of those, so its row is a floor.

| option, none of them built | why not |
|---|---|
| A tree, or paced copies, in place of the first copies to all | Rounds fail on fast links too, behind dead proposers, and would then be slow. Elders of 0.3.0 pass nothing on. |
| The transport gives a long note more time | The drafts and votes of all failed rounds would stay on the link too. |

**This was not why real nodes with an `upload-limit` of 10 KB seemed to remove no dead,** although that report led here. Agreement never waits for an owner's limit. In a run of 70, every node's own status had the
entries within 15 s. It was `status` whose lookup failed, so the check kept its old list of members.

## Wrong guesses

That the votes were the cost. By arithmetic most of it was the drafts. And that three proposers would do for any draft: that changed the traffic of small, healthy sections for no gain.
