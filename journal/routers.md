# Reading from homes behind routers, without an open connection

A client asks a home, through its relay, to punch a hole before the handshake, so a first read goes directly from its first packet.
A home that only a relay reaches is known by its contact, and is asked last. We do not keep connections to all nodes open in
quiet hours, as that would cost each volunteer about 10 GB a month.

## How we measure

`lab routers` gives each of 28 nodes a network namespace, whose every packet passes through the links of `lab homes`. 23 are behind
nftables NAT, and the routers of four of those pass no UDP. One relay is 60 ms from the homes and 20 ms from the gateways. `cold`
starts a gateway for each read, with a saved map, and lets it settle for 7 s. It has a new key and port, so no router remembers it.
It also knows nothing of any link's speed, which a real gateway in a quiet hour would.

## The problem

With routers and no connections, the first 12 reads had a median of 700 ms, and the gateway received 2.4 times their bytes. A log of each call showed why:

1. Every connection to a home began at the relay. The node then served nothing until the relay had named the stranger's address, which takes a
   new TLS connection. 16 KiB came after 360 ms, against 125 from a public node.
2. iroh punches its hole after the handshake, which by our reading takes about four more round trips. By then the first stripes were in the
   relay's TCP connection, in slow start. 128 KiB took 320 to 700 ms, against 180.
3. So most stripes were hedged, onto the few public nodes.

## The options

| | |
|---|---|
| **Punch first** (built) | The request is a first packet of QUIC whose protocol name is the client's public socket. The node refuses it and sends a packet there. 35 ms later the client dials both ways, as before, and the direct packet wins. That also ends the wait for the relay's word, as the node sees the address itself. |
| **Ask relayed homes last** (built) | A node whose UDP never reached its relay has no public socket in its contact, so this needs no measurement. |
| Wait for the refusal, and not 35 ms | Right at any distance from the relay, but 45 ms slower here. Reasoned only. |
| The home dials back | Passes routers that draw random ports too, but is 35 ms slower here, and a node treats whom it has dialled as more than a stranger. Reasoned only. |
| Serve before the relay has named the address | Mends only the first cause, and weakens the sharing by source. Reasoned only. |
| 0-RTT | Needs a ticket from an earlier connection, and would still go through the relay. Reasoned only. |
| Warm connections while the manifest is read | The link of a 2 MiB record names its chunks, so no manifest is read. |
| Keep all connections open | Gives the `warm` figures. Its cost is below. |

`22fb929`, with the two changes switched off by hand. Nine networks ran side by side on 32 cores, at a load of about 30. Each cell has two runs of 200 reads
at 3 a second, so a p99 is the third slowest read. A third run, the first, outlasted our own time limit while its machine's host was busy, and left no figures.
No read failed or was wrong. At most 2% of the packets were over 10 ms late, in the slowest row, and 0.6% with both changes.

| | p50 ms | p99 | bytes received | of them relayed |
|---|---|---|---|---|
| no routers, `warm` | 154, 147 | 239, 271 | 1.11, 1.11 | |
| routers, `warm`: neither change | 167, 161 | 453, 359 | 1.13, 1.14 | 0.004, 0.003 |
| **both** | 162, 162 | **340, 304** | 1.11, 1.11 | 0.002, 0.002 |
| both, mixed homes | 191, 195 | 339, 386 | 1.11, 1.11 | 0.002, 0.002 |
| no routers, `cold` | 250, 247 | **545, 540** | 1.23, 1.22 | |
| routers, `cold`: neither change | 1,315, 989 | 5,736, 3,041 | 2.40, 2.46 | 0.87, 0.93 |
| punching first | 479, 493 | 672, 772 | 1.43, 1.44 | 0.17, 0.16 |
| **both** | 324, 320 | **620, 622** | 1.31, 1.34 | 0.06, 0.07 |
| both, mixed homes | 636, 608 | **1,371, 1,078** | 1.80, 1.78 | 0.09, 0.08 |

Bytes are IP packets over the records' bytes, and for `cold` include each gateway's start. We had expected homes without UDP to spoil warm
reads, but the table of speeds already learnt to avoid most of them. Runs on our usual, shared machine delivered up to 40% of their packets late, and say nothing.

## What an open connection costs

`lab routers idle` at `74a0cc2`, a development build on a busy machine: a minute with an idle gateway, less a minute without. Packets and bytes are
for each second and connection, both ways together. The home's and the relay's are differences between noisy figures.

| | the gateway | a home | the relay | the gateway's process |
|---|---|---|---|---|
| 28 nodes, no routers | 1.1; 244 | 0.8; 199 | | 55 MiB, 0.004 cores |
| 28 nodes | 2.1; 364 | 3.8; 670 | 4.0; 586 | 56 MiB, 0.006 |
| 140 nodes | 2.0; 322 | 2.2; 490 | 2.1; 346 | 73 MiB, 0.024 |

iroh sends a keep-alive every 5 s on each path, keeps the relayed path beside the direct one, and looks for a better path each minute.
None of that can be turned down. [before-the-release.md](before-the-release.md#behind-routers-and-without-open-connections) scales this up.

## What is left

- **The aim of 600 ms is missed for both cases together,** by 20 ms on equal homes and by far on mixed ones, where a gateway that has measured nobody
  gives a 2 Mbit/s home a full stripe. A node could name its uplink's speed in its contact.
- One lost packet, of the request or of the direct dial, sends that connection through the relay after all.
- The same happens, 35 ms later than before, if the way through the relay is over 35 ms longer, or if the home's router draws random ports. Neither was timed.
- Only IPv4 is punched first, only by clients, and only once the relay has told the client its address. So the first dials of a `get` are as before.
- With several relays, a gateway closes its connection to one that it has not used for a minute. The next dial there is slower. We measured with one.
- On a busy machine, saving the records sometimes needed a second try ("only 3 of 5 holders take the chunk"). We did not trace that.
