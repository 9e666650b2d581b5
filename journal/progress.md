# Watching replies arrive, and an emulator that was late

A reader now hears how each far reply is arriving, so one stripe shows a source's rate, and a silent source is replaced before its stripe is due.
That about halves the hedges, and takes a fifth off the slowest reads of a gateway without connections. Most of the long tails that we had set out
to cure were the emulator's own, so it now gets its cores before the nodes.

The figures of what was kept are in [measurements.md](measurements.md#with-an-emulator-that-keeps-time). Those here are from copies of one network of 60 that ran side by
side on 32 cores, with switches in a scratch build. Three figures are three layouts. A run under `faults` has about 700 reads, so its p99 is the seventh slowest.

## The wrong guess: that faults made the tail

[sources.md](sources.md#what-is-left) put a p99 of 981 ms on mixed homes down to repair that fills slow uplinks. With six networks at once, equal homes were as bad. Their slowest
reads came within a few seconds of each other, and were late from sources that had no fault. The emulator had been waiting for a core like any of the nodes.

| equal homes under `faults`, the old reader | p99 ms | packets over 10 ms late |
|---|---|---|
| six networks, and no priority | 1,253; 1,229; 978 | 14 to 26% |
| four networks, and the emulator first | 257; 264; 273 | 0.2% at most |

Both the number of networks and the priority changed, and the layouts are others. We had taken 3 to 6% of late packets to be harmless, but a read has 1,500.
**So distrust any p99 in this journal whose run had over 1% late.**

## What was kept

The transport reports a reply's bytes and their times every 20 ms (`net/progress.rs`). `client/backlog.rs` works out from that when each node will have sent what it owes.
A stripe is hedged once others would deliver it much sooner, and a handshake no longer counts as a long round trip.

The first version failed `a_copy_that_has_fallen_silent…` in the simulator. There a short reply overtakes a long one, whose node then seemed far away, and shares became
uneven. Now the bytes that overtook count as waited for. **The simulator makes no reports,** so only `client/tests/progress.rs` and real processes test them.

`put` keeps 32 MiB under way, where it kept 12. With 64 it was no faster: 300 MB took 29, 29 and 28 s, against 31, 25 and 28.

## What lost

| | without | with | why not |
|---|---|---|---|
| a window for repair that follows the delay, as in LEDBAT: p99 ms on mixed homes under `faults` | 476; 320; 379 | 805; 354; 352 | No gain, though full queues dropped 5,000 packets and not 17,000. |
| the same for writes too: seconds to put 300 MB | 29; 29; 28 | 51; 73; 65 | Readers' p99 beside it was 571, 801 and 540 ms, against 492, 788 and 607. |
| letting the gauge fall to 0.8 Mbit/s: p99 ms as in the first row | 497; 318; 378 | 476; 320; 379 | Nothing for readers. A household may still need it. |
| packets in batches of 3 ms: the gateway's processor s a GiB | 27; 29; 28 | 22; 22; 21 | It adds 2 to 5 ms to the median. And it is safe only at low rates, where processor time is plentiful. |
| a master's window that opens twice as fast: ms | 1,040; 896; 1,061 | 1,079; 939; 1,020 | No gain. |
| a first window of 32 MiB for `get`: s for 64 MiB | 2.1; 1.8; 1.8 | 1.4; 1.4; 1.5 | It would meet the aim. But under 9 Mbit/s those chunks would all miss their 30 s together (reasoned). |

## What is left

- **Poor neighbourhoods.** On mixed homes most slow reads took what was expected, from nine homes that were all slow or busy. The layout moves p99 more than any change did.
- **A fast spare that lacks the chunk.** Until a stripe has come, a refused one goes to two sources at most, to keep made-up links cheap. So 47 leaves took 540 ms.
  A report that bytes are arriving could lift that limit. Not built.
- **A publisher fills slow downlinks and uplinks.** With its spares, a terabyte a day is 14 Mbit/s into each of 60 homes, of which three in ten have 25 or less.
  Among 25,000 it would be 33 kbit/s. We have not measured a size in between.
