# How fast a stripe may leave

A node measures its uplink from how far apart the packets of a burst arrive, and all of its paths may send at that speed, new ones too. Loss counts as
congestion only from 5%. On mixed homes that leaves a thirteenth of the packets that full queues dropped.

**The problem.** [The floor under BBR3](uplinks.md) was a constant 20 Mbit/s. It overflowed the routers of slower homes, and faster homes never showed
their speed. The gauge could not replace it: it learns only from a link that is full for tenths of a second, and never goes under 4 Mbit/s.

**The method** (`net/quic/speed.rs`) is the dispersion of packet trains. A train counts if the link stretched it, or if it was faster than the estimate.
So a sender that holds back, as repair does, cannot lower it, which is what went wrong when the floor once followed the gauge. The estimate is the fifth
highest of the last 32 trains, or what all paths together have just delivered, if that is more.

After a minute of reads, these were the estimates of 60 mixed homes, in Mbit/s:

| uplink | 2 | 5 | 10 | 20 | 50 | 100 |
|---|---|---|---|---|---|---|
| homes | 6 | 12 | 12 | 18 | 6 | 6 |
| estimates | 2 | 5 to 6 | 10 | 20 to 23 | 50 to 61 | 101 to 106 |

The list was sorted and not matched to the nodes, but the counts agree.

`LINKS=--mixed`, and otherwise as in [parity.md](parity.md#what-was-measured). Layouts matter much here: the last row is three runs of nearly one build.

| | p50 ms | p90 | p99 | packets dropped by full queues |
|---|---|---|---|---|
| before | 316 | 531 | 914 | 31,156 |
| with parity | 276 | 539 | 916 | 32,925 |
| and fewer acknowledgments, and the limit of 5% | 267 | 513 | 943 | 18,123 |
| and 1.25 times the estimate | 271 | 514 | 790 | 32,167 |
| **or the estimate itself** | 214; 220; 273 | 409; 402; 512 | 695; 876; 958 | 3,311; 2,117; 2,448 |

**Our wrong guess** was that a burst must go faster than the estimate, or a faster link would never show. At 1.25 times it overflowed queues as before,
and dropped 267 packets even on equal links. No margin is needed, because a burst's first twenty packets leave unpaced. The margin was one factor in
`Gauge::burst_rate`, in the scratch build.

**No gain in p99 is shown** by these runs, whose slowest reads we did not trace. Once the reader learnt each source's round trip and rate apart (22fb929),
the same transport gave 175 ms and 346, with 1,523 packets dropped. That reader was not run on the old transport.

## Limits

- Each path may use the whole speed, so three stripes to different readers at once can still overflow a slow home's router.
- Repair's own rate still does not go under 4 Mbit/s, so several transfers of repair overfill a link of 2.
- A peer that acknowledges early can raise the estimate, to 200 Mbit/s at most, and one that supplies seven trains in eight can lower it, to 1 Mbit/s. It is
  only a floor: BBR3 may still find more on each path, and a congested path loses it.
- Up to 5% of loss without a queue, as behind a policer, no longer slows a path below the estimate.
