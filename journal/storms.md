# Where reads wait in a storm

Reads took seconds in a repair storm because one hiccup could make a node overrate its uplink for good. The estimate now forgets, which
cured that, and probably made repair slower. What was left of the slow reads came from chunks with few copies, so nodes have since come to
[keep more](custody.md).

**The problem.** In `testing/lab/home-links.sh storm` p99 was 2,159 ms, and 640 if the nodes were given limits. Without limits repair
also moved a third less. [uplinks.md](uplinks.md) ends without knowing why.

All figures are from that emulator, one run of 3,030 reads each. Scratch builds traced every stripe and every look of every gauge, and
drew the nodes' addresses from a seed, so that versions met the same *layout*. "Late" is the share of packets that the emulator
delivered over 10 ms late. "Repair" is the seconds until every chunk has its five holders, counted from the end of the last round, which is about
25 s after the last kill. "Before" is `3f693fa`, or `686ccb4` on the machine of its own.

## Reads that took seconds

We guessed that the slow reads were of chunks with few copies, and that urgent repair crowded them out. But one layout gave 561 ms and another
3,326, and the trace of that showed something else. Holders sent *spares'* copies at full speed, lost a twentieth of their packets, and left the
gateway's one flow a small part of the link. Their gauges stood at 2.5 to 3.2 MB/s, on links that carry 2.4, and did not fall. In the worst
run over 30 nodes ended so.

The gauge's floor was half of the most that had *ever* arrived within 200 ms. After a hiccup of half a second the acknowledgments come all at once,
and the floor is then above the link for good. (We did not trace the floor itself. The unit test reproduces it.) Here the hiccups were the busy
machine's. At home they would be Wi-Fi's, and a laptop that is carried to a slower link would do the same.

| on a busy machine | layout A: p99 ms; late; repair s | layout B |
|---|---|---|
| before | 3,326; 21%; 19 | 561; 8%; 30 |
| only making spares stand still for readers, and in A the changes to stripes | 19,977, and 13 failed; 22%; 40 | 620; 9%; 33 |
| a floor from 3 s, which overflow resets (nearly 38f2462) | 663; 8%; **73** | 642; 7%; **93** |
| and 0.8 of the best 200 ms of late (04f7406) | 1,109; 16%; 23 | 569; 9%; 22 |
| and no look that was delayed for 100 ms counts for that (cbca4de, kept) | 750; 12%; 26 | 677; 9%; 35 |

- **Priorities are no use under a wrong rate.** The second row was our first idea, and had the worst run of all.
- **The third row was too timid.** Readers' own bursts make a queue, so the busiest holders' rates sank to 0.55 MB/s, and repair with them.
- **The fourth brought the bug back for ten seconds** after each hiccup. The test of hiccups fails on it, as on the old gauge.

The machine's load differed between rows, so they are not a fair race. One pair ran side by side, for 190 s, with the emulator stopped once for a
second. The machine then starved both, with 31% and 24% late. p99 was 11,558 ms before and 2,041 with `cbca4de`; full queues dropped 44,467 and 3,824 packets.

## Without hiccups there is no gain

On a machine of its own, in layout A. The first six runs shared it, and then the last four.

| | version | p50 ms | p99 | p99.9 | bytes | repair s | between nodes | late |
|---|---|---|---|---|---|---|---|---|
| `calm` | before | 217 | 346 | 453 | 1.09 | | | 5% |
| | `fe5f6aa` | 213 | 335 | 384 | 1.09 | | | 5% |
| `faults` | before | 227 | 375 | 436 | 1.09 | 1 | 1.3 GB | 5% |
| | `fe5f6aa` | 234 | **412** | 478 | 1.09 | 1 | 1.3 | 5% |
| `storm` | before | 262 | 503 | 668 | 1.10 | 24 | 10.9 | 11% |
| | `fe5f6aa` | 266 | **524** | 665 | 1.10 | 24 | 10.9 | 9% |
| `faults` | `ec7c616` | 218 | 363 | 423 | 1.09 | 2 | 1.3 | 2% |
| `storm` | `ec7c616` | 242 | 434 | 535 | 1.10 | 24 | 10.9 | 4% |
| `storm`, with limits | `ec7c616` | 239 | 419 | 502 | 1.10 | 18 | 10.6 | 3% |
| `slow` | `ec7c616` | 230 | 394 | 496 | 1.10 | | | 2% |

No read failed. `ec7c616` was built shortly before it was rebased. Its runs had a quieter machine and no calm run beside them, so they do not show that it is
faster than before. They do show that **limits now make little difference**. We never saw repair move a third less in one layout; the old pair of runs had two.

## What is left is too few copies

In the storm of `fe5f6aa`, by how many copies delivered a chunk's stripes:

| copies | 7 | 6 | 5 | 4 | 3 |
|---|---|---|---|---|---|
| chunks read | 2,606 | 1,979 | 895 | 425 | 79 |
| p99 ms, where none was silent | 385 | 444 | 477 | 645 | 704 |
| among the slowest 60 | 0 | 11 | 6 | 30 | 12 |

Four uplinks need 110 ms for a chunk, a second reader waits behind the first, and a lost packet comes on top. So the storm stays at 1.3 to 1.6 times calm.
Only more copies would cure that. None of these was built:

- **Refilling spares at once** where few copies are left. It would move data for nodes that come back, which `s37` forbids.
- **Keeping displaced copies** while the disk has room. It helps only where a join came before the kill, and changes the rule for deleting.
- **Newcomers as further sources.** They have part of their share, for under a minute.

## Smaller changes

**Readers' bytes take their turns** in the gauged schedule, after they have gone (9e78a31). Before, they were charged at three quarters, which left spares a
quarter of a link that readers filled. Readers also get a second's head start on urgent repair, which keeps its quarter of a link that stays full. We
could not measure a gain from either alone. The risk is to newcomers: where jitter holds the rate under what readers take, spares get only a trickle.

**A dead copy kept getting one stripe** of each read in a busy neighbourhood. Now one that was overtaken without sending anything is for 15 s asked only for
a stripe that another is asked for too. In layout B, the chunks that had waited on a silent copy fell from 111 to 50. That is too few to move p99.

**A holder that lacks chunks draws stripes as a spare does**, up to 15 of 32 in the traces. So we capped every copy that had lately lacked one. That was worse:
where all but one had, that one got the rest, however busy. We tried three softer rules, and took them all out again (08a18bd). A scratch run of the simulator
had 40 nodes, 1,200 reads of two chunks and no repair:

| p99 ms | 4 killed | 10 killed |
|---|---|---|
| only spares are capped (as before, and kept) | 389 | 547 |
| any copy, counted as twice as slow beyond its share (04f7406) | 381 | 573 |
| 150 ms slower, and only as far from the chunk as from one that it lacked (7bd9dca) | 374 | 549 |

The third, 150 ms for any copy, is `fe5f6aa` above. It may be why that version did worse under `faults`.

## Side by side on 60 machines

On [60 real machines](measurements.md) `cbca4de` had a p99 of 529 ms when calm, where `3f693fa` had had 361, and its repair took 101 s for 44. But
the gateway's machine was then losing a third of its time to other guests. So `0e7aeed` and `3f693fa` ran there at the same time, as two networks with
their own ports and links, and the same seeds. One's machines were numbered from the middle, so that the two newcomers of a round did not share a core.

| 3,085 reads each | `0e7aeed` | `3f693fa` beside it | `3f693fa` earlier |
|---|---|---|---|
| `calm`: p99 ms | 354 | 353 | 361 and 390 |
| `faults` | 484 | 379 | 466 |
| `storm` | 462 | 502 | 591 |
| seconds from the storm's last kill to five holders | 50 | 26 | 44 |

- **Calm reads have not become slower.**
- **Under faults one pair cannot tell.** A seed picks the victims' machines, but not their addresses. Under `faults` the new network came to lack up to
  2,007 spares' copies and the old 1,369; in the storm it was 2,141 and 2,898. Each time the one that lacked more had the longer tail. That fits
  "too few copies", but we did not trace it, and slower repair would also leave more lacking. Next time, give both one layout, or run several pairs.
- **Repair is probably slower.** Both real comparisons say so, and the emulator's first table leans that way (26 and 35 s, against 19 and 30). We suspect the
  lower gauge (38f2462) and readers' turns (9e78a31), and did not bisect. With the old gauge one hiccup made reads take seconds.

## Not solved

An uplink under 4 Mbit/s is still overfilled without a limit, and a link that always loses over 5% now repairs at about that speed (by our reading).
