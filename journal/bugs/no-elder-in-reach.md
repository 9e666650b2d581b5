# A publisher that reached no elder saved nothing

**P31. Fixed.** A write is to go round elders that its publisher cannot reach, but it failed if that was all of them.

**How it showed.** In the outside check's `detours`, at seed 901, a publisher reached all five holders and none of the seven elders. `put` ended after 60 s with "too few of the section's elders answer".

**Cause.** A round asked for missing signatures only through elders that had signed. With none it asked nobody, and a single one could be a liar. An elder whose signature had come through another also counted as a way to the rest, although it was out of reach.

**Fix.** A round asks through the members that have brought it a good signature. While those are f or fewer, each attempt also tries three plain adults, which the round's nonce draws.

The write itself had the same fault. Half of its forwarders are elders, and each that is out of reach costs 16 s of its minute. Once a forwarder has been silent, it now tries plain adults, and keeps to one that answers.
Drawing from all adults, or afresh for the second look, was not enough for the test.

**Test.** `a_publisher_that_cannot_reach_the_elders_saves_through_other_members`.

**Cost.** Up to nine more handshakes in a round in which f elders or fewer have answered after 0.7 s. No message has changed.

## The attack

It was not broken. The test fails without the round's change ("no quorum"), and without the write's (three receipts). Its case also passed on 24 other seeds, half of them with every plain adult in reach.

By reading, a lying forwarder is not kept to: a refusal ends the search among plain adults, and silence makes it suspected. Three plain adults that each bring one signature and no more spoil only one round, as the next draws anew.

## Nodes that have just dropped out of reach

**The test had been eased.** As first written, it cut the nodes off after one write. That failed, and before it was committed it was changed to cut them off before any write. The system should have been fixed instead.
The harder case is now `a_publisher_that_loses_the_elders_after_it_has_written_saves_through_other_members`, with the same seeds, and after 1 and after 50 writes.

**Cause.** A node counted as in reach for a minute after its last answer, however many calls to it had timed out since. So the write went round no holder for 20 s, and then drew forwarders that were cut off too, at 16 s each.

**Fix.** A node is out of reach once a question to it has timed out, if it has answered nothing meanwhile. A transfer's timeout does not count, as the publisher's own link may be too slow.
That alone still failed the test at seed 18. So a write also keeps a forwarder that has brought a receipt for the second look, and draws no elder that has just been silent while a holder answers.

| 11 to 13 of 30 nodes are cut off, and 50 writes of 1 KiB begin | writes that fail |
|---|---|
| before, on 12 seeds, after 1 write | 62 of 1,800 |
| before, on 12 seeds, after 50 writes | 221 of 1,800 |
| now, on 50 seeds, with no elder in reach | 0 of 5,000 |
| now, on 50 seeds, with one or two in reach that pass nothing on | 7 of 5,000 |

**What was left then.** Those seven, and large chunks: 33 of 250 writes of 1 MiB failed, on five seeds. A holder that has given credit is sent the bytes without a question, and such a transfer has 50 s.
To draw only plain adults that have answered since the write began made little difference (28 of 250), and was not kept. Asking several forwarders at once has not been tried.

**Cost.** Two holders that let a question time out are tried through a forwarder at once, and no longer after 20 s.

## A version did not go round

`Publish` was sent only straight to the elders. So `put --into` with none of them in reach saved its chunks, and after a minute said that the version was not known to be published. `detours` showed that at seed 901.

**Fix.** After a second, and while no more than f elders have answered it, each try also sends the version through one plain adult to one elder, both drawn anew. The adult passes on only a signed version that is its name's next, within the source's quota.
What comes back is not signed, and counts for nothing: the operation ends on a certified state, as before. So a publisher that reaches no elder is never told that its version is refused, but only that it is not known to be published.

**Tests.** `a_publisher_that_cannot_reach_the_elders_publishes_through_other_members`, which was the expected failure, `liars_neither_swallow_nor_refuse_a_version_that_goes_round_the_elders` and `a_member_passes_on_only_a_names_next_version_and_only_to_an_elder`.

**Cost.** A new kind of forwarded request, `Forwarded::Publish`. It may take a handshake with each try, which is every 2 s in the end.

## The second attack

Neither of these two fixes was broken. The cases were run in the simulator, and not kept.

- Two publishers raced for a name, 144 times on 24 seeds. They reached no elder, or two that lied. Six of the 13 plain adults said "noted", "not next" or "purged" and passed nothing on, and on half of the seeds an elder was killed. All 288 calls ended with the true head, and no number was decided twice.
- A stranger sent one member a valid version 4,000 times in 40 s. It passed 1,029 on, which is the quota, and one for each request.
- Three forwarders served a write's first look and held up its second. None of 24 writes failed.
- Patient writes on uplinks of 20 to 200 KB/s took no forwarder, so a full link did not make holders seem out of reach.

By reading: an elder counts as having answered a version even if it said that it is starting or busy, and for the whole minute. A publisher that loses the elders just after such answers does not go round them, and is told that the version is not known to be published.

## The cause of the rest: a long call shows nothing

Each fix above improved the guess at whom to ask next. But a wrong guess still cost a whole timeout: 50 s for a transfer, and 16 s for a forwarder. Those timeouts must be long, as the link or the holder may be slow.

**Fix.** A call of either kind that has been open for a second gets a ping beside it, unless that node has just answered another write. A node that misses the ping for 3 s is out of reach: its holder's place is tried through a forwarder,
a forwarder is replaced, and its credit is not spent. The transfer itself goes on. An answer to the ping counts for nothing, or a liar that passes nothing on would be kept to.

| 50 writes on each of seeds 15 to 34, after 50 earlier ones | writes that fail |
|---|---|
| 1 MiB, with no elder in reach (33 of 250 before) | 0 of 1,000 |
| 1 MiB, with two in reach that pass nothing on | 0 of 1,000 |
| 1 KiB, with one or two such (7 of 5,000 before) | 0 of 2,000 |

The slowest write took 45 s of its 60. A forwarder that answers pings and passes nothing on still costs 16 s.

**Test.** `a_publisher_that_loses_the_elders_after_it_has_written_saves_large_chunks_too`, which was the expected failure.

**Cost.** A ping for each transfer that lasts a second, and another whenever its age has doubled. No message has changed.
