# Striping

A long read is cut into stripes, which are asked of all copies at once, as one home uplink needs 480 ms for a chunk. That took the slowest
1% of reads from 1,319 ms to 413, for about 5% more bytes. Short reads, and those over fast links, still go to one copy.

This is how stripes came to be, up to 0.2.0. How they are cut and hedged today is in [sources.md](sources.md).

A home uplink needs 480 ms for one chunk, so no choice of holder could bring the slowest 1% of 2 MiB records under 500 ms.
Whole chunks with hedges gave 1,319 ms. Figures are from `testing/lab/home-links.sh calm`, at 10 reads a second, one run
each; [measurements.md](measurements.md) has the set-up and the other cases. The variants were switches in a
scratch build.

| | reads | p50 ms | p99 | p99.9 | hedges for a read | bytes on the wire |
|---|---|---|---|---|---|---|
| whole chunks, hedged (`v0.1.0`) | 3,030 | 552 | 1,319 | 1,624 | 0.06 | 1.06 |
| 16 stripes, late at 1.75 (2b8a194) | 3,030 | 233 | 465 | 599 | 0.6 | 1.07 |
| 32 stripes, late at 1.5 (7867a0d, kept) | 3,030 | 223 | 413 | 536 | 3.3 | 1.11 |
| 16, late at 1.75 | 621 | 241 | 464 | 583 | 0.6 | 1.08 |
| 16, late at 1.4 | 621 | 230 | 456 | 517 | 2.2 | 1.11 |
| 32, late at 1.75 | 621 | 225 | 424 | 566 | 1.2 | 1.08 |

So stripes themselves cost volunteers one byte in a hundred, and hedging early four more. The short runs have six reads
beyond their p99 and shared a machine in pairs. They hint that the finer stripes gain more than the earlier hedge, so 32 at
1.75 may be the better bargain; it has had no long run. Whole-chunk reads stay in the code, for short reads, for fast links,
and for every verdict.

## Choices (reasoning, not compared)

- **Ask for everything at once.** A read lasts about three round trips, so handing out stripes as others finish would idle
  each link for a round trip at a time.
- **Equal stripes, unequal numbers.** A copy that delivers its stripes one by one shows progress without any help from the
  transport, and a hedge repeats only what is missing.
- **Only a copy that owes the read nothing may be asked a second time.** Before, a lone read from slow holders asked every
  one of them for the whole chunk.
- **The length is only a hint.** A forged link could claim a shorter length, and a gateway would then cache a verified
  *prefix* as the chunk. So the last stripe is open-ended, which proves the end.
- **Stripes never say "not found".** With fewer than two copies left, or four seconds of silence, the plain read starts afresh.
- **No dialling ahead.** A client already keeps a connection for five minutes, and cold reads meet their aim without more.
  Connections to all of 25,000 nodes would cost each a keep-alive every 5 s for each gateway.

## Wrong guesses

The scenario `copies_that_are_all_slow_are_not_asked_twice` failed twice, and each time the code was wrong (6d89fcf).

1. We judged a stripe late by the mean pace of all nodes. At 100 KB/s that mean was still catching up when the first copies
   finished, and 1.26 times the chunk was sent. A read's own finished stripes are the better witness.
2. A node's first sample was blended with that moving mean. Equal nodes then looked unequal by the order of their answers,
   and the next read gave one of them five stripes of 16 and two none: 3.2 s, and 1.39 times the bytes.

We also expected an upload limit to protect readers in a repair storm. It did for a minute and not for five: see
[uplinks.md](uplinks.md).

## What a trace of every stripe showed

A review found no wrong byte, hang or false "not found". But the traces showed three ways of wasting time or bytes.

**Most hedges raced a lost packet, and lost.** A read of 1,500 packets loses seven, and each is made good 70 to 90 ms later. A hedge at
1.5 times the expected time came too late to win. Now a stripe gets the time to resend on top of what is expected. A copy that
owes several and has sent none is another matter, and is passed by at once (69d7e72). Calm, the bytes fell from 1.11 to 1.07,
though the two figures come from different set-ups. Our first rule for silence failed `copies_that_are_all_slow_are_not_asked_twice`,
as a link that shares its time delivers all stripes at the end; it now also waits for 1.5 times the read's quickest stripe.

**A spare without its copy looked like the best choice.** It waits 135 s for the node that left, has nothing to send, and so was given
up to 29 stripes of 32. Its refusals then went to the other spare. Capping every spare at an even share failed two scenarios
in which the holders are slow or dead. So only a spare that has lately lacked a chunk is capped (89a1f7a).

**The slowest reads waited on a node that was known to be slow.** A frozen node is tried with one stripe, and patience grew with
its bad record: hedges came after 450 to 580 ms. Patience now follows the read's own deliveries (89a1f7a).

Considered and not built: newcomers as further sources, which would help only where most of a neighbourhood is gone; and replies that
report the holder's load, as one gateway sees its own queue already. With several gateways that may pay.

## Fast links

A client stops striping once its nodes average over 100 Mbit/s. On loopback, with
`lab load --dev '--nodes 16 --cache-mib 0' --clients N --same-size --writes 0 --first-reads 0 --ranges 0 --skew 0 --phases calm:6`
on 8 cores, alternately, and with the changes of [congestion.md](congestion.md) too:

| | before | after |
|---|---|---|
| 32 readers, MB/s | 793, 867, 900 | 820, 796, 863 |
| one reader, p50 ms | 5.6, 5.5, 5.1 | 6.3, 6.2, 5.0 |
| one reader, p99 ms | 16.5, 9.9, 8.4 | 20.3, 34.1, 10.0 |

The ranges overlap, but one reader's p99 was worse in all three pairs. We have not looked into it.

## Under faults

The sweep's chunks are too small to be striped. With `UNIT_BYTES` at 300 they are, and 100 seeds passed, with 18,874 reads.
