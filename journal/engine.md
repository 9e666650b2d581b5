# An engine that drives QUIC for a client's reads: built, and not merged

**It is [a patch](patches/read-engine.patch).** It adds a second transport of about 2,000 lines and a second handshake for each node, and has had no independent test. We will not pay that for the gain below.
[Among 5,000 homes](where-the-time-goes.md#does-the-engine-pay-not-enough) it saved about a tenth.
It applies to the commit that added it. `cargo update` must then renew `testing/fuzz/Cargo.lock`, and its change to the test of busy endpoints needs an independent reading.

With it, a client reads from the nodes that it reaches directly by an *engine*: one task on each transport's thread, which drives noq-proto in batches over sockets of its own.
iroh still makes every first connection, and the engine follows on the path that iroh has found.
It saves a gateway a tenth to a quarter of its processor time. **The aim was a half, and is missed,** as is that of 200 uncached reads a second on four cores.

## The problem

A gateway took 13.6 to 14.1 processor seconds for a GiB of uncached reads ([baseline](baseline-0.5.0.md)), where UDP, cryptography, HTTP and parity take about 4. A read of 2 MiB is 15 calls and 1,600 packets.

A trial before the code, on eight shared Xeon cores with 120 homes at 24 reads a second, gave these figures. They were not measured again.
[patches/leaner-calls-in-iroh.patch](patches/leaner-calls-in-iroh.patch) has all of its designs behind switches. It applies to `b6394a00`, once noq 1.6.0 is copied to `vendor/noq`.

| | s a GiB |
|---|---|
| 0.5.0 | 16.1 |
| inside iroh: noq empties its socket first | 14.7 |
| and calls without timers of their own, on one thread | 12.8 |
| an engine on one thread | 9.7 |
| and mimalloc, no copies of HTTP's pieces, a fixed window, and decrypting predicted packets in place | 8.3 |

## iroh goes first

The trial's engine dialled by itself. For real homes it would have needed a second copy of all that iroh and `tasks/dial.rs` do: several addresses, relays, and giving up in time.
So a read that finds a direct connection open has a *link* dialled in the background, and so does each node that a gateway keeps. No call waits for a link, and one that fails costs a read nothing.
The price is a second handshake for each node. This was chosen by reasoning.

- **A link has a key of its own.** iroh takes all connections of one key for ways to one socket, and picks among them. So a client that must be known by its key has no engine.
- **A third key asks for holes.** Between two keys that are connected, iroh sends first packets only along their path, so neither the request nor the hole's packet would go where it must. The engine learns its public socket from a relay. Nodes need no change.
- **A node's call on a link is refused,** and the client then compares notices itself. So takedowns still reach a gateway at once, and the engine parses no requests.
- **A client with a limit has no engine.** iroh keeps to limits already, and at such speeds the processor is idle.
- **Calls are still tasks.** Timeouts, pieces, passes and progress are so written once, in `tasks/outbound.rs`.
- **Uploads stay with iroh.** A gateway's first upload to a linked node therefore waits for a handshake.

## Figures

    lab reads --mixed --rest 10 ROW

There were 600 homes that ran this release, and gateways took turns. Every byte was checked, and no read failed. The release profile had no LTO.
Both machines had 32 EPYC cores without AVX-512, **and waited for their host for a seventh of their busy time.** On the second, like rows differ by a half.
[patches/engine-switches.patch](patches/engine-switches.patch) has the variants.

The first machine, with `calm,rate=48,seconds=15,warm=6`, in one run each:

| gateway | s a GiB | p50 | p99 | hedges |
|---|---|---|---|---|
| 0.5.0, with four transport threads | 13.6 | 150 | 275 | 42 |
| this release without the engine | 14.3 | 146 | 246 | 12 |
| the engine, four threads | 12.6 | 144 | 253 | 13 |
| **the engine, two threads** | **10.5** | 147 | 249 | 10 |
| the engine, one thread | 11.0 | 192 | 503 | 358 |
| one thread that also verifies (two runs) | 11.9, 10.7 | 234, 200 | 760, 599 | 745, 480 |
| that, with a socket without GRO and control messages | 11.0 | 213 | 590 | 470 |
| or with pauses of 8 ms | 9.6 | 162 | 414 | 77 |
| or with four workers in place of 32 | 10.7 | 197 | 469 | 322 |
| or with a malloc that never trims | 12.0 | 244 | 825 | 750 |

One thread was 55% busy, and already doubled p99. So a client now begins with two, and adds one at 40% in place of 60%.
At `rate=200,cores=4` the engine served every read, at 8.4 s a GiB, but with a p99 of 1,076 ms. A sixth of those reads shared a fetch.
Behind routers, with 40 homes at 12 reads a second, links carried the reads and gained nothing: 16.6 against 15.5 s a GiB, with a p99 of 365 against 359. At that rate, sleeping and waking is the largest part.

The second machine had the final code, which also reuses the blocks that hold packets. That change and the 40% were not measured alone.

| row | | the engine | 0.5.0 |
|---|---|---|---|
| `faults,rate=48,seconds=24,warm=6` | s a GiB | 14.1, 14.3, 13.9 | 15.1, 16.1, and a void run |
| | p99 | 274, 307, 271 | 259, 293 |
| `capacity,cores=4,seconds=8,warm=6`, once | reads a second | 64; at 80, p99 was 1,385 | under 48, where p99 was 704 |
| `calm,rate=48,seconds=12,warm=6`, once each | s a GiB | 18.4; 12.4 with mimalloc preloaded; 17.3 with pauses of 8 ms | |

Pauses of 8 ms lost 44,000 packets at sockets there, so they stay at 4. The figure for mimalloc is mostly noise, as malloc is only 7% of the profile.
Two threads are about 40% busy at these costs (calculated), so that gateway may have added threads and dialled anew while it was measured.

## Where the time goes now

One thread at 48 reads a second, before blocks were reused. The shares were much the same with four threads, and at 200 a second.

| | % |
|---|---|
| noq-proto | 17 |
| the kernel's UDP, in and out | 17 |
| tokio, sleeping and waking | 12 |
| AES and BLAKE3 | 10 |
| copies | 9 |
| malloc | 7 |
| HTTP and TCP | 7 |
| the client's machine | 4 |
| parity | 4 |
| `net`, with the engine | 3 |
| iroh and async noq | 0.5 |
| the rest | 10 |

## Wrong guesses, and what is left

- **We expected the trial's factor of 0.6, and got 0.77 at best.** The trial's engine had one thread and half the load. At 48 reads a second one thread is too few, and the tuning that took the trial from 9.7 to 8.3 is built only for the fixed window.
- **No layer is large any more.** iroh is gone from the profile, and the rest is spread over the work for each packet. A half needs fewer packets or calls for each read, or many small gains.
- Not tried: LTO; a chunk's three copies between a verified slice and the cache; four sources a chunk; threads that share one socket's nodes without dialling anew.
- Not measured: `get`, uploads, slow uplinks, and an idle link's memory.
