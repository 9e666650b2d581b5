# Congestion control on home links

Nodes use BBR3 for congestion control, and not Cubic. In a repair storm on emulated home links, Cubic failed 704 of 3,030 reads, and BBR3
none. We also limit BBR3's starting pace, which overflowed the routers' queues.

Figures are from `testing/lab/home-links.sh`, with 16 stripes and 10 reads a second, one run each, and were recorded in df1a6c3.
[measurements.md](measurements.md) has the set-up, and [transport.md](transport.md) the earlier trials.

## BBR3 against Cubic, in a repair storm

Each minute 6 of 60 nodes are killed and 6 join, so stripes compete with many flows of repair (`storm`).

| | reads | failed | p50 ms | p99 | repair and other traffic between nodes | dropped by full queues | bytes for readers |
|---|---|---|---|---|---|---|---|
| BBR3 | 3,030 | 0 | 394 | 3,065 | 9.7 GB | 58,307 packets | 1.07 |
| Cubic (9c9b2ae, removed in 08ea96d) | 3,030 | 704 | 11,404 | failed | 9.6 GB | 97,923 | 1.15 |

Cubic was behind before the first fault: 562 ms against 241 at the median, in the 79 reads of the warm-up. It takes each random
loss for congestion, and a gateway has only one flow to each holder. BBR3 stays. Neither gives readers priority over repair.

## BBR3 did not pace its start

Calm stripes overflowed queues of 100 ms. A dump of the holders' controllers showed a third of the samples still in
Startup, with a pacing rate of 133 MB/s beside a measured 2.4, and windows of up to 6 MB. noq begins at the first window
for each millisecond and only raises that until the link is found full, which short bursts seldom show.

So the pace was then kept to twice the measured bandwidth, or a home uplink if that is more. The first window went from 12 to
48 KB (2b8a194). Side by side on one machine, `RECORDS=100 LENGTH=60`:

| | first 79 reads: p50; worst, ms | next 621: p50; p99 | dropped by full queues |
|---|---|---|---|
| before | 326; 820 | 260; 500 | 13,784 packets |
| after | 248; 666 | 241; 464 | 195 |

Our first thought was the wider window alone. In a smaller run on a busy machine it raised the drops from 2,449 to 3,431;
with the pacing they were 331.

[uplinks.md](uplinks.md) has what came after: a floor under BBR3, and repair that yields.

We thought that the hedge covered a lost last packet. It did not: see [tails.md](tails.md).
