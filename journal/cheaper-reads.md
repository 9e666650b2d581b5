# Cheaper reads

Reads from homes stay on QUIC, with fewer wake-ups and a shorter way to the same parity. That saves a third of a gateway's processor time and nearly half of the nodes', and adds up to 10 ms to a read. [Behind routers](#reads-behind-routers) it first added about 50.
Bare datagrams saved a further fifth of the gateway's, but made the slowest reads slower, so they are [a patch](patches/bare-datagrams.patch).

## The problem

A GiB from mixed homes took a gateway 19 to 26 processor seconds, and the nodes 45 to 57. Decrypting, hashing, copying and the system calls need about 2.3 and 3.2. By `perf`, on 60 homes:

| share | gateway before | after | nodes before | after |
|---|---|---|---|---|
| the kernel's sleeping and waking, and tokio | 30% | 32% | 30% | 32% |
| QUIC | 13% | 16% | 18% | 20% |
| the kernel's UDP, with the emulator's device | 17% | 16% | 14% | 14% |
| Reed-Solomon and reassembly | 17% | 3% | 13% | 3% |

Only the erasure code was a hot spot. The rest follows the number of wake-ups, after each of which the caches are cold.

## What changed

| change | by itself (1) |
|---|---|
| **The erasure code** (`net/erasure.rs`). The reader encodes what has arrived, and solves for the lost shards alone. Both ends use vector instructions, without the library's table of 8 MiB. The bytes are the same. | the last row above |
| **One acknowledgment in ten,** from a client on a far path. It is a rule in our copy of noq, so [the frame that crashed nodes](packets.md) is never sent. | gateway 18.2 to 15.1 s a GiB; nodes 44 to 36; 847 to 565 sends a read |
| **Batches of 4 ms** at the reader, where they were 1 ms. | gateway 18.2 to 14.5; nodes 44 to 34; 673 sends. With the row above: 15.0, 31 and 454. |
| **Nodes send 8 ms at once.** noq's pacer woke for each packet that was due, and BBR3 let it give the kernel two at a time. | about 1,200 to 850 sends a read, with an old gateway |
| The pacer of repair no longer wakes every 10 ms to count readers' bytes while no repair waits. The client's task keeps its timer, and takes all reports at once. | below the noise |
| **No limit of four transport threads.** One is added while they are over 60% busy, up to half of the cores. Starting with more would make smaller batches. | only unit tests: no run had both the load and over 8 cores |

1. Single runs of 8 s at 10 reads a second, with 60 nodes, the emulator and the gateway on four cores of a busy machine. Like runs differed by up to 15%. The nodes' figures include idling.

## On 600 mixed homes

`lab reads --mixed --records 250`, on an idle machine with 32 cores. No read failed or was wrong, and no packet was late. Each figure is one run of 12 to 20 s, so a p99 is among its ten slowest reads.
"Before" (f194ada0) had a network of its own. The other two (0dd7535b with the patch, off and on) took turns on a second.

| | | gateway, s a GiB | nodes, beyond idling | p50 ms | p99 ms |
|---|---|---|---|---|---|
| 48 reads a second | before | 18.9; 19.5 | 47.1; 46.9 | 145; 144 | 279; 289 |
| | **QUIC** | 12.9; 12.1 | 26.5; 24.7 | 162; 152 | 347; 351 |
| | datagrams | 9.7; 9.5 | 17.2; 19.1 | 163; 157 | 422; 402 |
| the same under faults, with their repair | before | 20.0 | 56.6 | 146 | 279 |
| | **QUIC** | 12.4 | 49.1 | 154 | 289 |
| | datagrams | 9.8 | 52.1 | 157 | 356 |
| 12 a second | before | 25.9 | 45.3 | 149 | 478 |
| | **QUIC** | 16.5 | 37.8 | 156 | 459 |
| | datagrams | 13.9 | 23.5 | 158 | 441 |
| 300 a second, on 8 cores | **QUIC** | 12.4 | 24.7 | 4,171 | 8,886 |
| | datagrams | 11.5 | 24.6 | 2,678 | 7,610 |

**The aims of 10 and 20 s a GiB are missed, and so is that of 300 reads a second.** That rate needs 7 of the 8 cores, and a third of these homes' uplinks. Hedges multiplied, to over two a read.

**What it costs elsewhere,** in single runs on four cores, each on another network:

| | before | after |
|---|---|---|
| 30 homes behind routers: gateway and nodes, s a GiB; p50 and p99, ms | 20.9 and 36.7; 173 and 379 | 12.7 and 15.9; 207 and 358 |
| 60 homes beside a publisher, with the cores 90% busy: p50; p99; `put`'s s a GB | 500; 4,577; 97 | 315; 1,062; 107 |
| `household.sh`, the router's queue at p95 on 2 and 20 Mbit/s, ms | 59; 13 | 57; 14 |
| four readers on loopback with buffers of 208 KiB: reads, as a share of those with 4 MiB | 100% | 91%, and a warning |

A batch is kept to half of the socket's buffer, by the number of replies that are awaited. Reads from homes with small buffers were not measured.

**Added after those runs:** a pause is at most 1 ms for each awaited reply. On one layout of 30 homes, with the builds in turn and 61 reads each, p50 was 155, 157 and 151 ms before all changes, and 155, 146 and 149 after.
p99 was 204, 301 and 203, against 229, 222 and 197. The gateway took 23.7, 22.5 and 21.6 s a GiB, against 17.2, 13.9 and 13.2.

## Reads behind routers

We first took this for the luck of a layout, but it repeats. Each figure is another network, of `lab reads --mixed --routed-nodes 30 --records 40 calm,routers,rate=5,seconds=20`.

| | p50 ms |
|---|---|
| before | 173; 157 |
| after | 207; 217 to 238; 235 |
| the old gateway, in turn with the new on the second of those networks | 213 to 228 |
| after, but with every second packet acknowledged and batches of 1 ms | 154 |
| after, but with BBR3's own quantum in place of 8 ms | 175; 195, on busier cores |

So the cause stays in the nodes, and fewer acknowledgments or longer batches put it there. We suspect that `quic/speed.rs` learns a wrong speed from them. Without routers, restarted nodes showed no such difference.

**With the [new reader](slowest-reads.md) it did not repeat.** Our guess was that the first acknowledgment now covers all of a burst's unpaced packets, so that a node cannot find its link faster than it thought.
So we tried acknowledging a reply's first packet at once. Each figure is another network, with 87 reads on four cores:

| | p50 ms | p99 ms | gateway, s a GiB |
|---|---|---|---|
| 3516329, with both changes | 172; 146 | 341; 267 | 14.7; 12.7 |
| the same, with the first packet acknowledged | 150; 155; 159 | 259; 296; 460 | 12.4; 13.9; 13.7 |

That is no clear gain, so it was left out. It is `frame.fin != (frame.offset == 0)` in noq's `Frame::Stream`. The cause of the slower runs is not known, and the new reader may only hide it.

## The second design: bare datagrams

The request carries a fresh number and key over QUIC. The node sends the stream's bytes and parity as AES-GCM datagrams from QUIC's own socket, and the reader stops the stream once it has enough.
To try it, apply the patch, and start a gateway with `SECTIONSTORE_DATAGRAMS=1`.

| condition | in the patch |
|---|---|
| only to an address that QUIC has proved | The selected direct path. A second socket was rejected: QUIC would not have proved its port, and it needs its own hole in the router. |
| backs off | One pace for all of a node's replies, and at most 1 MiB unacknowledged on a connection. Heavy loss or a late acknowledgment means 3 s of QUIC. **A stripe that has begun never slows down.** |
| limits, allowance and takedowns | The same pacer, meter and state machine. |
| secret and unforgeable | A key for each reply, and each index is taken once. |
| falls back | On the same stream after two round trips, and at once for relays, small MTUs and old nodes. |

It has no tests, and nobody has attacked it. To finish it:

- Find why p99 is 50 to 75 ms worse. We suspect that a stripe which loses more than its parity is sent again whole and late, where QUIC sends the gap. The reader should ask for gaps.
- Measure the uplink from the one acknowledgment. Now a node's first four replies and each twelfth go over QUIC for that.
- iroh does not show its socket, so the patch looks among the process's descriptors, which works only on Linux. Receiving needs a global hook in noq.
- The counters of `node status` and of the reader leave the datagrams out.

A bare stand-in had taken 2 to 3 s a GiB. But QUIC's own code is only a sixth of a real gateway, whose threads wake just as often without it.

## Tried and dropped

| | result |
|---|---|
| The library's decoder with a shorter locator | Still a ninth of the gateway, as it transforms all shards twice. |
| One acknowledgment in 32; batches of 8 ms | 12.2 against 14.3 s a GiB, and 12.5 against 15.0, which is near the noise. The first saved no sends, and the second cost 7 ms more. |
| Letting noq read its socket for 1 ms at a time, not 50 µs | 11.9 against 14.3, and 12.5 against 15.0; but 14.0 against 13.6 under load, where we had expected the gain. It needs a second vendored crate. Worth a run on an idle machine. |
| Reports of progress that do not wake the client's task | 12.1; 11.7; 12.2 against 12.9; 12.1; 12.4, on the 600 homes. Each report would need its own time. |
