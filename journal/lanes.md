# Reading fast on one machine

Version 0.2.0 sent chunk bytes over plain TCP connections, "lanes", between machines on one local network. We removed them, because
homes never used them and they made every local test take another path than users do. Reads on loopback are slower for it.

**The problem.** On loopback 32 readers got 921 MB/s at 10 CPU seconds a GiB, against aims of 2,000 and 4
([v0.1.0.md](v0.1.0.md)). A gateway that serves home links needs the processor too: 500 MB/s at the planned peak.

## Where a byte's time went

`perf` on the gateway and the nodes showed no hot spot. Hashing was 3 to 5% at each end, and AES-GCM 4 to 5%. A node reads
its file once and hashes it once, without building a tree. The rest was QUIC's work for each packet, of which a GiB has
740,000, spread over hundreds of functions and over wake-ups. iroh 1.4 has no setting for packets above 1,472 bytes, and noq
gives the kernel at most ten at a time. So we tuned QUIC, and beside that built a way round it.

## The first trial

One scratch build, which was not kept, had a switch for each idea. Each row is three runs in turn with the others, on a
virtual machine with AMD EPYC cores that ran nothing else: the median, and the range. 16 nodes, the gateway and the generator
shared 12 cores. The cache was off, the chunks were in memory, and no read failed. The loads were the first two of
v0.1.0.md, for 3 and 5 s. CPU is the busy time of the 12 cores.

| | | 32 readers, MB/s | CPU s a GiB | one reader, p99 ms |
|---|---|---|---|---|
| 1 | as it was | 905 (805–1,022) | 10.6 (9.0–11.4) | 14 (13–36) |
| 2 | 1, and glibc keeps free memory | 918 (836–1,068) | 10.5 (9.3–11.0) | 15 (11–36) |
| 3 | 2, and **four endpoints** | 1,570 (1,462–1,719) | 7.7 (7.1–8.4) | 18 (12–33) |
| 4 | 3, and an acknowledgment for every 17 packets | 1,550 (1,460–1,622) | 7.6 (7.4–8.0) | 88 (37–112) |
| 5 | 3, and thin link-time optimisation in one unit | 1,655 (1,600–1,771) | 7.4 (6.8–7.7) | 21 (11–24) |
| 6 | 1, and **chunk bytes over TCP** | 2,378 (2,284–2,422) | 4.2 (4.0–4.2) | 5.5 (5.4–6.0) |
| 7 | 6, and **glibc keeps free memory** | 2,494 (2,397–2,566) | 3.6 (3.6–4.1) | 5.6 (5.0–6.4) |
| 8 | 7, and **hashing on each call's task** | 3,348 (3,190–3,358) | 3.7 (3.7–3.9) | 6.1 (5.0–6.1) |
| 9 | 8, and **socket buffers of 1 MiB**, not 256 KiB | 3,677 (3,448–3,685) | 3.4 (3.4–3.6) | 5.6 (5.4–6.5) |
| 10 | 8, and link-time optimisation | 3,427 (3,371–3,599) | 3.7 (3.5–3.7) | 6.5 (5.4–6.8) |

We kept what is bold. No tuning of QUIC came near 4 seconds. We had expected much of fewer acknowledgments, and they only
made the tail worse. Link-time optimisation gains 2 to 5%, about the spread, and lengthens the build.

## Lanes (f497729)

Only the chunk's bytes take the TCP connection, which we call a lane. The call stays on QUIC. So identity, the bounds on
strangers, refusals, cancelling and the finding of dead peers needed no second version, and a call can always do without.
Not built, and so not measured:

- **Whole calls over TCP and TLS** would need all of that twice, and a handshake after each cancelled call.
- **noq alone, with larger packets,** gains only where the MTU is large, which is loopback and little else. At 1,500 bytes
  the [first trials](transport.md) had quinn at 2.7 s a GiB against iroh's 2.9.
- **Encrypting the lane** would cost a copy and two passes. Chunks are public and are checked against their address, so
  instead only private addresses get lanes.
- **`sendfile`** would spare the node a copy and its hash, but then no read would find a damaged copy.

**Home links gain nothing from lanes, and never use them.** They help a network on one machine, and nodes in the same
building as a gateway or a publisher.

## The second trial

`taskset -c 0-11 lab loopback reads --seconds 3 --records 300`, three times in turn, on the same kind of machine. It reads the
records in order, so that no two reads merge. All rows but the first are `bbbd03f` with switches. The third round was the
slowest for each of those.

| | 32 readers, MB/s | their p99, ms | CPU s a GiB |
|---|---|---|---|
| `f497729`: lanes | 2,169 (2,100–2,258) | 45 (39–47) | 4.4 (4.2–4.7) |
| `bbbd03f`: and the gateway's queue, endpoints, hashing on the call's task | 2,867 (2,438–2,940) | 72 (72–94) | 4.2 (4.2–5.0) |
| and 16 MiB kept free in each arena (f0d7668) | 3,166 (2,579–3,358) | 74 (66–91) | 3.9 (3.6–4.7) |
| and buffers of 512 KiB | 3,131 (2,383–3,379) | 64 (47–98) | 3.9 (3.6–5.1) |
| **or of 1 MiB** (8877b84) | 3,734 (3,188–4,194) | 38 (29–45) | 3.3 (3.0–3.9) |
| or as the kernel sizes them | 3,679 (3,054–4,100) | 55 (30–75) | 3.4 (3.0–4.0) |

The second row's tail is worse than the first's. That build could starve its last endpoint, which was found and mended later.
A cancelled call also lost its lane, and the next went over QUIC; now one lane is kept spare. We did not measure how much each
explains. Linux caps a buffer at `net.core.wmem_max` and `rmem_max`, which were 4 MiB here. Where they are the older 208 KiB,
expect the third row.

With a hot cache (`lab loopback hot --seconds 3`) the gateway served 11,037, 9,535 and 10,346 MB/s, which was 0.97, 0.88 and
0.93 of nginx in the same runs. We tuned nothing for that. The generator takes half of the processor time in both.

With two nodes frozen (`lab loopback frozen --records 200` at `28a97b4`, on a busy machine), none of 1,206 reads failed. p99 was
14, 15 and 17 ms, and the slowest took 39: a late read is asked of another copy after 30.

## What a gateway of home links can do

Those reads are striped, and go over QUIC. Forcing both on loopback, in the same runs:

| | 32 readers, MB/s | the gateway's CPU s a GiB |
|---|---|---|
| one endpoint, and all verifying on the driver's task | 563 (506–592) | 7.6 (7.2–7.9) |
| four endpoints, and verifying on each call's task | 735 (652–812) | 6.4 (5.8–7.3) |
| **and 16 MiB kept free** | 746 (686–772) | 6.1 (5.8–6.6) |
| with one arena for all threads | 467 (441–592) | 9.4 (7.5–9.8) |

One arena had looked best with lanes, at half the memory, and this is why a gateway does not have it. The nodes took over half
of the 12 cores here, so a gateway alone should do more; not measured. At 6 s a GiB, the planned peak needs three cores.

## What went wrong

- **A call that waited on its lane did not notice that its connection had closed**, and stalled for 2 s.
  `endless_new_keys_replace_the_endpoint_and_no_call_fails` failed in 48 runs of 60, and in none after the fix.
- **noq's `received_reset` leaves its waker behind** if the stream has already finished, which would leak a task for each call.
  A debug assertion showed it, in `calls_get_their_own_bytes_while_others_on_lanes_are_cancelled`. We read the stream instead.

## Removing them (6d35a22)

A lane needed a private address and a round trip under 20 ms, so no volunteer's home ever had one. But every local test and benchmark did, and so
measured a path that users do not take. Lanes were also 400 lines, an unencrypted port on each node, and three of our bugs.

`TMPDIR=/dev/shm taskset -c 0-11 lab loopback reads --seconds 5 --records 300 --binary …`, with release builds, three times in turn. **The machine was
busy**, with a load of 100 on 32 cores, so only the processor time is to be trusted. No read failed.

| | 32 readers, MB/s | their CPU s a GiB | of which the gateway's | one reader, p50 ms | p99 |
|---|---|---|---|---|---|
| 0.2.0, with lanes | 1,636; 1,549; 1,593 | 3.1; 3.5; 3.1 | 1.2; 1.3; 1.2 | 4.6; 4.1; 4.6 | 20; 11; 15 |
| without | 729; 657; 638 | 7.7; 6.7; 6.4 | 3.2; 3.0; 2.8 | 8.8; 8.4; 7.1 | 17; 23; 31 |

So a byte on loopback costs a little over twice the processor time, as rows 3 and 9 of the first trial said it would.
