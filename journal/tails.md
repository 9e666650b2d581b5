# A lost last packet

When the last packet of a request or reply is lost, only a timeout shows it, which is slow. So a connection that falls quiet sends an empty
datagram, whose acknowledgment shows the loss sooner. That took the slowest 1% of 64 KiB ranges from 293 ms to 233, and did nothing for
whole records.

Long replies now have [parity](parity.md) and short requests have copies. The datagram described here follows only the other frames.

**The problem.** On 60 machines a 64 KiB range took 144 ms at the median and 298 at p99, against an aim of 300. It also fetched 1.17 times
the bytes that it served, against 1.15. [measurements.md](measurements.md) has the set-up. The traces came from print statements
that were never committed, and each figure is one run of about 3,000 reads.

**First guess: hedges come too early.** In a trace most of them lost. But with `RESEND_KIB` at 270 for 200, p99 was 300 ms for 302, and
hedges only fell from 172 to 102. The trace showed why. A stripe took 75 ms, or about 135 with a lost packet; but one in a hundred took about
225, whether it was hedged or not.

That fits the loss of a request, or of a reply's last packet. No later packet is acknowledged, so only a timeout can show the loss. In noq's
source the probe that follows carries no stream data. So the bytes come after the timeout and two more round trips.

**The options.** Only the last was built.

- A shorter acknowledgment delay would take at most 25 ms off the timeout.
- Hedging every short read at once would double its bytes.
- Sending the end of the stream in a packet of its own would make every call wait for that packet.
- **An empty datagram once a reader's connection falls quiet** (`net/quic/tail.rs`, fbb0ae8). iroh does not offer noq's ping.

Our first comparison used two networks, which differ by more than the change does: the same build gave 361 and 390 ms for whole records. So
two gateways read from one network at the same time. One was too old to send or accept datagrams.

| p50; p99; p99.9, ms | without | with |
|---|---|---|
| ranges | 142; 293; 318 | 142; **233**; 302 |
| whole records, 20 a second in all | 251; 607; 750 | 249; 599; 858 |
| whole records, 10 a second, on two networks | 212; 363; 446 | 213; 372; 467 |

**Second wrong guess: whole records would gain too.** They did not. By our reading their slowest reads wait behind other reads at a
holder's uplink, as doubling the load adds 240 ms to p99. The datagram stays for ranges, and so for manifests and small files, which were not measured
apart. It costs a small packet for each burst in each direction, and 50 lines. A third run of ranges with it, while the gateway's machine was
at its busiest, had a p99 of 298.

## The bytes of a range

In runs of their own they only fell from 1.168 to 1.164. With the default cache they are 1.127, though no range is read twice, since the scan's manifest and
its first kilobyte are then fetched once. So those two are the miss, and only a file's first range pays for them. We did not keep them in a
cache that has been turned off, which would help only the measurement. Nor did we drop the type from a range's headers, which RFC 9110 asks for.

Nine in ten hedges of whole records still lose their race (2,281 of 2,485). At one for each read they cost about 1.5% of the bytes.
