# Quiet connections, and a gateway that stays connected

An unused connection now takes 5 to 6.5 bytes a second, where it took 38 to 64, and a gateway keeps one to every home. An idle node sends 4.3 packets a second, where it sent 6.1: the aim of half is **missed.**
**The first view's aims are not shown,** as the machine was too busy to time reads. Counts of packets and bytes do not depend on that.

## The problem

A real archive is idle most of the time. In a network of over 1,024 homes a gateway greeted nobody, so most reads had to dial. Staying connected was too dear: both ends sent keep-alives
every 5 s on every path, iroh punched holes each minute, a connection took 120 KiB, and nodes closed it after 600 s.

## The rules

| choice | instead of | why |
|---|---|---|
| A connection is quiet if both ends offer an idle timeout of over 30 s. | telling readers by their window, as a first trial did | It is stated in the handshake, so protocol 5 never gets it, and nodes get it among themselves. |
| That timeout is 35 s, and only a packet that arrives puts it off. | 80 s | A dead peer is given up as soon as before: 5 s and then 30. After a longer silence the router's hole is gone anyway, and a new dial is direct sooner than iroh's next punch. |
| While a stream is open, keep-alives are as before. | rare ones always | A call to a peer that dies after its acknowledgment ends no later. |
| The transport is asked which homes are connected, every 5 s. | an event for each closed connection | An event can overtake the result of a call on that connection, and the client would then think it open for ever. |
| Greetings back off from 4 s to 120 s, also after a success that does not last. | dialling again at once | A full node evicts the longest unused connection, and gateways would evict each other without end. |
| A node closes no accepted connection as unused. | 600 s | A stranger could always stay by calling. The bound is the 512 places. |

A quiet connection costs a home about 17 MB a month. With a node of protocol 5 it costs about 100 MB, until that node is upgraded.

**Wrong guess:** that a packet on a path is answered on that path. noq acknowledges on the path in use, so a backup's own timer ran out although all had arrived. It now counts only unacknowledged packets.
**Wrong guess:** that a plain ping is answered by one packet. Its acknowledgment waits 25 ms, and in a test with a steady round trip the caller probed first, which doubled the bytes. It now asks for an answer at once.

## Bytes

| for each connection | bytes a second | packets |
|---|---|---|
| `lab connections`, 1,000 on loopback, two runs | 4.9, 5.0 | 0.08 |
| `lab routers quiet --nodes 20 --silence 125`, with routers that forget after 30 s, one run | 6.5 | 0.10 |
| the same with nodes of 0.5.0, for 75 s | 38 | 0.59 |
| an earlier trial, with 0.5.0 at both ends, and with the relay | 64 | 0.91 |

After that silence all 18 homes were still connected, and 0.2% of eight records' bytes came through the relay. The reader's stay at the relay was 430 bytes a second in all, and was there before. An hour has been run only in memory, also with a tenth of the packets lost.

## Memory

heaptrack, over 500 connections. Each change's gain is the size that it showed, less what is left by arithmetic.

| in noq-proto | KB before | saved |
|---|---|---|
| three maps of packet numbers, each with room for eleven paths | 19.7 | 17 |
| the map of paths | 13.3 | 12 |
| two blocks of the queue of packets | 14.9 | 11 |
| the send buffer | 12.0 | 12 |
| the paths' statistics | 3.1 | 2 |

Together, in `lab connections` with 1,000: from 121 to 75 KiB at the gateway, and from 140 to 95 at a home. Those figures include the sockets' buffers. Most of the rest is iroh's channels and tasks.

With `--homes 500 --endpoints 50 --read-kib 16 --seconds 50`, 25,000 connections took **1,799 MiB and 0.18 cores** in the gateway's transports, in one run. That is 68 KiB each, so the aim of 64 is **missed.** None was dialled again,
and closing all took 0.5 s. Of that memory 140 MiB are the fifty endpoints, where a gateway has four. The map, the cache and paths at a relay are not in it.

## An idle node

100 nodes on loopback with 2,000 chunks. Every packet was captured for a minute, and grouped into bursts. One run each.

| packets a second | before | quiet | and acknowledgments that ride |
|---|---|---|---|
| probes, and other short calls | 3.55 | 3.49 | 2.53 |
| keep-alives | 0.87 | 0.15 | 0.09 |
| handshakes, closes, and knocks at its own port | 1.28 | 1.20 | 1.40 |
| challenges and reconciliations | 0.43 | 0.41 | 0.33 |
| **all** | **6.1** | **5.2** | **4.3** |
| wake-ups a second | 29 | 27 | 24 |
| % of a core, on a busy machine | 0.28 | 0.24 | 0.22 |

A probe took four packets, as a reply did not carry its request's acknowledgment, and credit for streams took two more after every 16. No probe's timing has changed.
The processor's profile is flat: a third is the kernel, and no function of ours has over 1%. So it follows the wake-ups.

Reaching half needs two more changes, and neither was built:

| option | packets a second, by arithmetic | its price |
|---|---|---|
| A probe of two packets, whose reply nobody acknowledges | 0.85 fewer | It needs datagrams outside QUIC's rules and outside the bounds on peers, and a fallback that doubles the probes of a starved section. |
| Anti-entropy only with neighbours that are connected | about 1.2 fewer | A node that withholds chunks is checked by fewer others. |

## What else is cold

The simulated town of `client/tests` has 100 mixed homes and no routers. These are 96 reads of 2 MiB each, four in each of 24 towns, in ms.

| before the reads | p50 | p90 | slowest |
|---|---|---|---|
| 100 reads, and no pause | 136 | 190 | 244 |
| 100 reads, ten idle minutes, connected | 143 | 195 | 266 |
| the same, not connected | 195 | 259 | 347 |
| 8 reads, ten idle minutes, connected | 158 | 225 | 269 |
| the same, not connected | 228 | 294 | 324 |

So with connections, a pause costs under a tenth. Estimates of speed fade only over twelve hours, and a gateway refreshes its map and confirms its names while idle. But a gateway that has read little has
yet to learn the homes' rates, and the lab's row `first` has read only eight records.

On real processes, `lab reads --mixed --routed-nodes 28 --records 24 --small 80 calm,routers,rate=4 first,routers,pause=600,gateways=24` ran on four cores of a machine whose load was 200 to 470. Nodes found each other silent, so these say little.

| 12 views each, p50 and slowest | 0.5.0 | quiet |
|---|---|---|
| 40 thumbnails | 611, 712 | 555, 683 |
| one record | 2,074, 4,048 | 1,367, 2,688 |
| warm reads, some minutes earlier | 342, 1,309 | 183, 371 |

With a pause of only 40 s one record took 803 at the median, against 233 warm. An [independent test](checks/0.6.0-quiet.md#the-slow-first-record) found that gap without a pause too, and little of it on cores that kept up. On an idle machine 0.5.0 had [214 against 158](baseline-0.5.0.md). A first try with 60 nodes failed, as a starved network gave a 503 during the warm-up.
