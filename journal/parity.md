# Parity for lost packets

A long reply to a far reader is followed, on its own stream, by Reed-Solomon parity, as much as the path's loss calls for. A short request is
also sent in two datagrams. On home links that takes a read of 2 MiB from 205 ms to 146 at the median, for 2 to 3% more bytes.

**The problem.** A read of 2 MiB is 1,500 packets, so at 0.5% loss all but one read in two thousand lose some, and wait a round trip for them.
A model put the floor at 125 ms without loss, and at 181 with it (p99: 232).

## What was measured

`RECORDS=200 LENGTH=55 testing/lab/home-links.sh calm`: 60 nodes, 569 reads at 10 a second, one call to each source. Five networks ran side by side
on 32 cores that did nothing else, with 3 to 4% of the packets over 10 ms late. A scratch build, which was not kept, had a switch for each idea.
Each row is one run on a layout of its own, so p99 is its sixth slowest read, and differs by 40 ms between equal runs. No read failed.

| | p50 ms | p90 | p99 | bytes | hedges | the gateway's processor s a GiB |
|---|---|---|---|---|---|---|
| before | 205 | 270 | 348 | 1.090 | 378 | 39.7 |
| parity | 149 | 211 | 264 | 1.122 | 244 | 43.6 |
| and copies of requests | 146 | 205 | 281 | 1.115 | 150 | 43.7 |
| and all of [packets.md](packets.md) and [bursts.md](bursts.md) | 146 | 197 | 246 | 1.110 | 77 | 22.2 |

Parity is 5.4% of a stripe, but hedges become fewer. The copies show in the hedges, and are within the noise in time. They stay because one read in
twelve loses a request, and they replace the [empty datagram](tails.md) that followed each request before.

On mixed homes parity alone gave 276 ms for 316 at the median, and left p99 at 915: there the slowest reads wait in full queues.

## Why this shape

- **On the stream, not in datagrams.** Parity is then under the upload limit, the stream's priority, congestion control and cancelling with no
  further code, and QUIC's retransmission is the fallback. noq also sends datagrams *before* stream data, so parity would delay the reply and would
  have to be decoded every time. Datagrams were not built.
- **Shards of 256 bytes.** We cannot see where QUIC cuts packets. A lost one spoils at most seven such shards, which is 1.25 times its size. With shards
  as long as a packet it would be twice.
- **The header twice.** Without it nothing can be decoded, and one read in twelve would lose some reply's first packet. A footer that is known by its
  content would have been shorter, but a publisher could plant one in a file, and so get an honest holder banned.
- **One layout for all replies,** near or far, so that local tests read replies the way users do. Only the amount of parity differs.
- **The amount** is what leaves one reply in a thousand unrepaired, by the Poisson distribution: four packets' worth for 128 KiB at 0.5%, and nine, the
  most, at 2.5%. A new connection goes by what the node's other paths lose. A path that is near, or clean, gets none.
- **Nodes encode with the library's plain engine.** Its fast ones keep a table of 8 MiB, which only a reader that rebuilds something pays.

## What a hostile peer can do

A callee can make its caller decode once for each call, over no more than the longest frame and 16 KiB. Wrong parity gives wrong bytes, which fail
verification like any others. A caller that pretends to lose packets gets at most a quarter more bytes, and at most 16 KiB for each reply, all under the
upload limit. It also raises the first guess for the node's new connections, within the same bounds. A connection keeps at most 16 copies of 256 bytes,
and a copy is only read in place of a stream that has been admitted.

## Limits

- The emulator loses packets independently. Real links lose runs of them, which parity covers only up to its length; and both copies of a request are
  within 2 ms. Not measured.
- A reply under 7 KiB has no parity, so a small manifest still waits for its lost packet. One of 32 KiB has 11 to 16%; the bytes of ranges were not measured.
- Writes and repair have none. Parity is not counted against a *download* limit.
