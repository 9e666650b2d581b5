# An independent check of replies before timers

**Verdict: ship.** This checks aef2f20b, "client: take the replies that wait before handling timers", which is meant to mend [a gateway that stops for minutes](../bugs/a-gateway-stops-for-minutes.md).
Reading found no defect. Of 14 scenarios, 13 passed, and one failed in a way that the program without the change does too. A starved gateway failed fewer reads with the change in seven of the eight rounds in which any failed.

**The stop itself was not reproduced, with either program.** So only the model shows that the change cures it. These networks had 13 and 35 sections, and not 256.

## By reading

| question | answer |
|---|---|
| Can `take_results` loop without end? | No. Each pass ends a call or ends the loop, and the machine's calls leave only in `flush`, after it. |
| Can it lose an event, or be cancelled? | No. It does not await. `Transport::next` takes nothing unless it is ready, and `select_all` stops at the first that is. A request or note that ends the loop is handled first. The next turn's `select!` sets the wakers again. |
| Can it starve timers or commands? | It delays them by the results of the calls that were open. Timers always follow it. |
| Can a report come after its result? | No more than before. Each result still goes through `receive`, which takes the reports first. |
| Can `ping_of` leak or miss a ping? | No. A call is pinged at most once, and leaves `calls` only in `end_call`, which removes its entry. A ping that has ended is not cancelled. |

Two limits remain. A call that is made during a long batch is timed from then but leaves after it, so it can be hedged before it has left. And a node that keeps sending requests or notes ends each batch early, which gives the old order.

## The scenarios

They are those of [testing/promises](../../testing/promises/README.md), on 14 cores that they shared with the starved gateways below. No failed run was repeated.

| run | seed | commit | nodes | seconds | faults | writes | reads | load | cores | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| smoke | 86001 | aef2f20b | 39 | 102 | 75 | 420 | 2499 | 47 | 80%, 97% | passed |
| crowded | 86001 | aef2f20b | 12 | 183 | 21 | 848 | 1006 | 49 | 87%, 100% | **broke D72** |
| upgrade-staff | 86001 | aef2f20b | 35 | 240 | 92 | 558 | 4269 | 49 | 90%, 100% | passed |
| s3 | 86001 | aef2f20b | 36 | 251 | 96 | 662 | 3435 | 53 | 90%, 100% | passed |
| small-storm | 86001 | aef2f20b | 24 | 178 | 76 | 864 | 2836 | 53 | 95%, 100% | passed |
| purge-undone | 86001 | aef2f20b | 20 | 151 | 41 | 318 | 1282 | 54 | 71%, 100% | passed |
| snapshot-seven | 86001 | aef2f20b | 30 | 94 | 45 | 103 | 105 | 60 | 54%, 99% | passed |
| s3-flood | 86001 | aef2f20b | 16 | 124 | 24 | 1765 | 2633 | 62 | 43%, 99% | passed |
| via | 86001 | aef2f20b | 40 | 181 | 106 | 384 | 2195 | 39 | 54%, 100% | passed |
| lone-writer | 86001 | aef2f20b | 12 | 163 | 90 | 77 | 76 | 39 | 54%, 100% | passed |
| corrected | 86001 | aef2f20b | 24 | 198 | 50 | 349 | 1169 | 34 | 53%, 100% | passed |
| detours | 86001 | aef2f20b | 44 | 150 | 55 | 504 | 1561 | 104 | 52%, 100% | passed |
| s3 | 86004 | aef2f20b | 36 | 201 | 109 | 533 | 3077 | 35 | 39%, 71% | passed |
| small-storm | 86004 | aef2f20b | 33 | 162 | 96 | 795 | 2811 | 39 | 39%, 71% | passed |

**D72 in `crowded`.** The section made two entries in the 30 s in which it should have been quiet. The change is not the cause.
The filling had ended after 14 s, so the quiet time began at 30 s. The entries came at about 31 and 33 s, and changed no member or seat.
That is 30 s after the two uploading gateways had started, and a gateway lists its links in the grant's register after about 30 s. We infer that these were the two listings: the entries were not decoded.

As a control, the scenario's beginning ran on 0d4b0a77, which lacks the change. With a short filling, both of two runs made two entries in the quiet time, at the same age.
With a filling that ended at about 30 s, none of four runs did, nor did four with the change. So the scenario calls a section idle too early when its filling is fast. It is unchanged, and the failure stands.

## A starved gateway

Each round started two new gateways without caches, one of 0d4b0a77 ("old") and one with the change ("new"), on one network of the old program, with `--elders 4 --split-at 7 --merge-at 6 --spares 1`.
`lab load` gave each the same 200 reads a second, of 400 records with a mean of 32 KiB and a skew of 0.9, and checked every byte. After 10 s both were stopped and continued together by signals for 30 s, and then left alone for 20 s.
That is about 12,000 reads for each. The times of the cycle are those that were asked for. In the larger network, the metrics were read every 2 s.

| nodes, sections | runs, of a cycle | failed reads, old | new | of those, due after the starvation, old | new | p99 afterwards in ms, old | new | hedges, old | new |
|---|---|---|---|---|---|---|---|---|---|
| 150, 13 | 5 of 100 ms | 0 | 0 | 0 | 0 | 24 | 25 | 182 | 237 |
| 150, 13 | 2 of 100 ms | 0 | 0 | 0 | 0 | 18 | 18 | 572 | 29 |
| 150, 13 | 5 of 500 ms | 2,296 | 756 | 0 | 0 | 1,042 | **1,681** | 696 | 96 |
| 150, 13 | 20 of 2,000 ms | 1,014 | **1,535** | 0 | 0 | 2,810 | 1,520 | 702 | 83 |
| 390, 35 | 5 of 500 ms | 3,311 | 502 | 0 | 0 | 358 | 251 | 776 | 98 |
| 390, 35 | 5 of 500 ms | 4,927 | 1,023 | 554 | 198 | failed | failed | 962 | 99 |
| 390, 35 | 5 of 500 ms | 3,084 | 6 | 0 | 0 | 617 | 487 | 601 | 273 |
| 390, 35 | 2 of 500 ms | 2,074 | 1,704 | 0 | **15** | 679 | **904** | 842 | 222 |
| 390, 35 | 2 of 500 ms | 3,445 | 2,286 | 0 | 0 | 821 | 510 | 733 | 120 |
| 390, 35 | 2 of 500 ms | 3,717 | 2,576 | 0 | 0 | 753 | 561 | 900 | 49 |

No gateway panicked, and no wrong byte was reported. In nine rounds, both had answered their last read of over a second within 4 s of the starvation's end. The 15 late failures were due in its first 0.6 s.
In the sixth round, neither had recovered after 20 s. The eight control networks were being filled on the same cores just then, which we take for the cause.
At 2 of 100 ms, the new gateway was the slower during the starvation: a median of 421 ms against 225, and a p99 of 1,464 against 1,100. At 5 of 100 ms the medians were 186 and 257.

Both programs, when starved, answered some reads of saved records with 503 "no node has chunk … now". That wording blames the nodes for the gateway's own delay.

Without starvation, at 600 reads a second for 15 s, no read failed. The p99 of three pairs was 10.7, 5.8 and 4.6 ms for the old, and 10.2, 5.8 and 4.6 ms for the new.

## Not tried

- 64 sections or more, long proofs, or starvation that hits the driver's thread alone. A signal stops all threads at once.
- Reads' tails on slow links, and liars. The unit tests were not run.
