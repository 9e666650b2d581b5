# What a packet costs a gateway

Each of a client's transports has a thread of its own, which takes far packets in batches of a millisecond.
That saves much of a gateway's processor time on home links. Asking peers for fewer acknowledgments saved more, but crashed nodes, and is gone again. A near path has a fixed window of 128 KiB, because iroh drops the acknowledgment of a larger burst.

[Cheaper reads](cheaper-reads.md) has since made the batches longer, and the acknowledgments fewer in another way.

## Processor time

**The problem.** Reading from homes took 40 processor seconds a GiB, and the same reads on loopback 6. `perf` showed why: half of the time was the
kernel's, and two thirds of that was waking threads and putting them to sleep. Decrypting and hashing were about 1% each. A home link spaces its packets, so each comes alone. It then passed
through the socket's task, its connection's and its call's, on a pool in which each step may wake another thread. Every second packet was acknowledged.

The runs are those of [parity.md](parity.md#what-was-measured), all with parity. The gateway had four endpoints.

| at 10 reads a second | processor s a GiB | packets, thousands | p50 ms |
|---|---|---|---|
| before | 43.7 | 1,585 | 146 |
| a thread for each transport | 40.1 | 1,698 (1) | 146 |
| ten packets for each acknowledgment | 35.2 | 1,356 (1) | 151 |
| both | 35.8; 35.9 | 1,231; 1,245 | 145; 147 |
| **and batches of 1 ms** | 22.2 | 1,244 | 146 |

1. With 8 to 10% of the packets late.

We had expected most from the thread. Alone it gains little, as it still wakes for every packet; but only a thread of our own can pause. The pause applies
only while a far reader's reply is awaited, and only when the thread has nothing to do.

**Batches of 3 ms** took 18.3 s against 22.5 beside them, on equal and on mixed homes, and reads were no slower. We kept 1 ms for another reason, which we
did not measure: at 250 reads a second, 3 ms of packets would overflow a socket where `net.core.rmem_max` has its usual 208 KiB.

**Fewer acknowledgments (bfe0d0f) crashed nodes**, so every figure here with ten packets for each is from a build that we do not ship. Two of the nodes of
`lab run --seed 15106` aborted under packet loss, and one of 60 that started at once on a busy machine. All three panicked in noq 1.6, writing a number of two bytes
where one or none was left. By our reading that is the ACK_FREQUENCY frame. It is the only frame that is resent with no check of the room, and the second of two loss
probes may be no longer than the first, which can be a bare ping. We have no test that provokes it. Our copy of noq [now checks](bugs/acknowledgments-overflow-a-packet.md), and the setting has not been tried again.

**The aim of 9 s is missed.** The figure depends on the load, as a wake-up is shared by more packets when there are more. At 40 reads a second, from homes ten
times as fast, it was 14.7. At 250 on loopback, where the kernel passes ten packets at once, it is 5.4. On a machine that other work kept busy, even the old code took 14.
Part of it is also the emulator's, whose device is woken in the gateway's name. Larger packets are no option, as a home's path has an MTU of 1,500.

## Reads on loopback that took 25 to 40 ms

2% of reads waited for what looked like QUIC's acknowledgment delay, of 25 ms.

- **First guess: BBR3.** A trace did show windows of four packets, and paces of 2 MB/s, on loopback. But a floor of 256 KiB and no pace left p99 at 40 ms.
- Asking for a delay of 10 ms gave 20 to 24. That delay is part of the sender's timeout, so something was being lost.
- iroh's own trace then said `transport pending, dropped transmit`, 1,254 times in a gateway's first 161 reads, with no socket buffer full. By our reading,
  a connection that finds 128 packets waiting uses up tokio's budget for one poll. Its socket then reports that it is not ready, and iroh drops the packet
  instead of trying again. That packet is the acknowledgment of the whole burst.

With a window of 128 KiB, which is under 110 packets, the same trace had no such line, and p99 is 19 to 22 ms at a median of 10. The window limits one connection to 130 MB/s at a round trip of 1 ms, and to
27 MB/s just under 5. A far path can still meet the fault when its receiver is held up for that many packets. The right repair is in iroh.
