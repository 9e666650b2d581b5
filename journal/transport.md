# The transport

Nodes talk QUIC through iroh, with BBR3. Of the three libraries that we tried, only iroh dials by key, punches holes and has a relay that we
can embed. It is also the dearest, and needed several mends, so it stays behind `crates/net`.

Figures are from loopback on a 32-core machine that was busy with other work (load 30 to 40 unless stated), so compare
them only with their neighbours. They were recorded in 6c4aa74. `throughput` is
`cargo run --release -p sectionstore-net --example throughput -- BYTES CALLS_AT_ONCE`, with one thread at each end.

## iroh, with BBR3 (trials before the code)

Volunteers sit behind NAT. Of the three candidates only iroh dials by key, punches holes and falls back to a relay that
we can embed. It is the dearest of them, so it stays behind `crates/net`.

| | iroh | quinn | TCP + rustls |
|---|---|---|---|
| CPU s per GiB, both ends, 1 MiB requests | 2.9 | 2.7 | 1.2 |
| CPU per connection set-up | 4-6 ms | 3-5 ms | 2-4 ms |
| PSS with 15 idle connections | 3.0 MiB | 1.0 | 0.5 |
| cores for 500 processes x 15 connections: idle; with 1 s heartbeats | 0.4; 1.9 | 0.3; 1.25 | 0; 0.5 |
| memory per connection at 1,000 peers | 95 KiB | 39 | 12 |
| 1 MiB at 20 Mbit/s, 60 ms, 0.5% loss, BBR: cold; warm | 781; 521 ms | 824; 522 | 949; 517 |
| the same with Cubic | 1,299; 1,585 ms | 1,663; 1,728 | 1,538; 1,411 |
| p95 ping on another connection during BBR bulk | 109 ms | 1,185 | 78 |

Those trials found these traps:

1. The defaults contact public services. We use the minimal preset, no relay, no port mapping and no DNS fallback. Under
   `strace`, all 2,464 packets of a local node went to 127.0.0.1. It also `connect`s a UDP socket to 10.254.254.254, which
   only asks the kernel for its route and sends nothing.
2. Cubic is the default, and gets a fifth of a lossy link. BBR3 is marked experimental.
3. Every connection costs a keep-alive each 5 s, which cannot be lengthened. So a node closes what it has not used for 30 s.
4. Packets stop at 1,472 bytes whatever the MTU. noq, iroh's QUIC crate, has no such limit when used alone.
5. `iroh-relay` with `server` resolves at 1.4.1, not 1.6. It works over plain HTTP, but hole punching needs its QUIC address
   discovery and so a certificate; a self-signed one worked. Two port-preserving NATs went direct, and a port-randomising
   one stayed relayed. [relays.md](relays.md) has how we use them.
6. Every process rescans the interfaces when one changes, so make test namespaces before starting nodes.

## BBR3 throttled the reader's acknowledgments

One read at a time moved 408 MB/s. Four at a time moved 112, and sixteen 89, with both ends mostly idle. We suspected
our choice of sending streams one after the other, and taking turns did give 297 MB/s. But a dump of the sender's BBR
state showed something else: 4.3 MB in flight, and not one acknowledgment in 44 ms, on a path of 7 microseconds.

noq's source gave the reason. It holds back even bare acknowledgments while its pacer is empty. A reader sends only small
requests, so its BBR paces it as if its uplink were tiny, and each request stalls the acknowledgments behind it.
`congestion.rs` wraps BBR3 so that a side with under ten packets in flight is not paced (45ef38b).

| `throughput`, two runs each | plain BBR3 | wrapped BBR3 | Cubic |
|---|---|---|---|
| `1048576 4`, MB/s | 130, 138 | 360, 315 | 328, 527 |
| `150000 4` behind `tc tbf` at 20 Mbit/s: p50; p99 in ms | 259; 261-264 | 259; 261-262 | 254; 393-399 |

Not measured: delay and loss, as that machine's kernel has no `netem`. [congestion.md](congestion.md) has later runs with both.

Small calls take 49 microseconds alone (`10 1`), and reach 69,000 a second (`10 32`). Bulk costs about 4 CPU seconds a
GiB over both ends. That is already all that a whole read is meant to cost, so in 0.2.0 near peers [went round QUIC](lanes.md).

## Finding a peer that has restarted

QUIC's answer is the stateless reset, but iroh draws a new reset key at every start and has no setting for it. Left alone,
a dead connection swallows calls for 15 s. Closing on any silence would feed on load, since a slow peer would then cost
handshakes and lose its transfers (reasoning, not measured). So after half a second of silence we dial *beside* the old
connection, and close that only if the new one works while it stays silent. Calls in flight move over.

iroh sends a new dial only along the path of a connection that is still open. A peer that has moved is therefore the
one case in which we close first.

From the peer's return to the first reply, one run each: 510 ms on the same port, and 524 ms on another. With a call
already waiting, after an outage of 1, 2.5 and 6 s: 410, 120 and 1,125 ms.

## Refusing instead of waiting

The first sketch made a request wait for memory. On paper that neither bounds nor works: the waiting bytes sit in QUIC's
buffers, where they can fill the window that an admitted request needs. So a frame that finds no room is refused on its
header, and the caller sees `Busy`. Replies need room too, or a slow uplink would queue them without end. An honest
caller keeps at most six chunks in flight to one peer, which also leaves a quarter of the window free for probes.

Members and strangers have separate room and separate queues. Judging by priority alone would not do, as a stranger can
claim any priority.

What was still weak then, and led to sharing by source ([hostile-input.md](hostile-input.md)):

- A few strangers can hold all the *strangers'* room, and so get honest readers refused. Members are not affected.
- Bytes sent out of order wait in QUIC, up to 2 MiB on each of 512 strangers' connections.
- 3,000 strangers in 45 s, each with a new key, left 512 connections open as intended, but took 109 MiB. Memory rose from
  64 MiB after the cap was reached. iroh keeps state for a minute after a peer's last connection, which would explain it.

## Limits

One token bucket for each direction, asked before each hundredth of a second's bytes. Strict priority would let readers
starve repair, so priorities have weights: a full link gives readers three quarters and urgent repair one. Within a
priority the shortest transfer goes first. With equal shares, ten chunks at 20 KB/s would all take nine minutes and all
time out; this way the first takes one. Neither alternative was built. That let one stranger stop all longer reads, so now
[sources take turns](turns.md).

A download limit is kept by reading slowly, with a stream window of an eighth of a second. Each transfer can run that
far ahead of the limit, and 4 KiB at least. One that is given up is [charged for that](bugs/abandoned-uploads-pass-the-limit.md) afterwards. Members' probes and votes never wait, so a flood of those can exceed a limit.

## A node's memory after a burst

A fresh section of 60 idled at 19 MiB of RSS a node. But after one `put` and `get` of 400 MiB, and 70 s of rest, the
memory had not come back. In MiB, for adults (`dev --nodes 60`, read from `/proc/PID/smaps_rollup`; load 100 to 450):

| | RSS: median; worst | PSS: median |
|---|---|---|
| glibc as it comes | 32.0; 36.5 | 16.2 |
| mimalloc as it comes | 58.5; 70.7 | 41.7 |
| `malloc_trim` on a timer | 26.7; 30.7 | 11.1 |
| the same, with one arena | 21.3; 22.4 | 5.7 |

We had hoped that mimalloc would spare us unsafe code. It was the worst, so `node/src/memory.rs` makes the two calls
(a9ac6a2). About 16 MiB of the RSS is the binary, which all nodes on a machine share. Fat link-time optimisation shrank the
file from 25 to 20 MB and the RSS not at all, for 13 CPU minutes of building, so it is off.

At the end, in the same test: adults 0.12% of a core (worst 0.20), elders 0.28% (worst 0.32), at most 23.4 MiB and 5
threads. Elders are at the edge of their 0.3%. They make 2.8 calls a second to an adult's 0.8.
