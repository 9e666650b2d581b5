# What a node costs under churn

A node's processor time goes on packets, and most packets were for opening and keeping connections, not for messages. So a connection now costs
fewer of them, which saves a third of the packets and a fifth to a third of the time, and a member whose answers come late is probed more slowly.
That halves the removals of healthy nodes on a starved machine, and **does not end them**.

## Where the time went

Profiles of 500 nodes under churn and in a cut were alike, and flat: the kernel 21%, QUIC 21%, tokio 15%, libc with its allocator 12%, all cryptography 8%,
the protocol 2 to 3%, and redb 0.2%. A node wakes with cold caches for each packet. So we left signatures, the allocator and the journal alone, and read `tcpdump`.

| found | change | before | after |
|---|---|---|---|
| iroh punches holes on every connection, also a direct one, and again each minute. It repeats its probe after a tenth of the initial round trip, which was 100 ms. Each probe gets a full packet in reply. | The callee assumes 1 s. A node's own dial assumes twelve times what handshakes have lately taken, from 100 to 666 ms. Clients, and dials to a home behind NAT, keep 100 ms. | 52 packets for a connection with one call | 36 |
| Both ends sent a keep-alive after 5 s, and the two crossed. | The caller's comes after 4.6 s. | 4 packets each time | 2 |
| A route's refresh kept its connection for 30 s. | It closes before the first keep-alive. | 24 packets | 0 |
| A node's own reads and lookups got a reader's copies and parity. | Only a client's do. A write that a node passes on loses them too. | about 5 packets | 0 |

iroh 1.4 has no setting that turns the punching off, or makes keep-alives rarer. A probe is four packets, as noq sends each acknowledgment alone.

## The result

    lab fleet --hosts 5 --joining 8 --reads 20 --rate 1 ... \
        --phases grow=100:8,grow=300:24,fill=40:6,idle:40,idle:27,churn=4:25,cut:45,calm:35,census:2,finish:12

300 processes with the default sections, on a quiet machine with 32 cores. A small program outside the repository gave their packets a round trip of 40 ms and
0.5% of loss, counted them, and made the cut. `d038f33` and `d0bf1d9` took turns, three times each; the later commit also has others' changes.
**One run of the later did not end** in 290 s and left no output, so it has two. We did not find out why.

| each node | packets sent a second: before | after | % of a core, adult: before | after | elder: before | after |
|---|---|---|---|---|---|---|
| growth | 160-166 | 128-135 | 2.8-3.2 | 2.3-2.6 | 7.6-8.2 | 6.4-7.7 |
| idle | 12.2-12.8 | 7.8-8.2 | 0.29-0.34 | 0.22-0.23 | 0.43-0.49 | 0.35-0.36 |
| churn, with load | 32-34 | 20-21 | 0.47-0.54 | 0.38 | 1.06-1.23 | 0.83-0.86 |
| a fifth is cut off | 70-76 | 51-52 | 0.90-1.02 | 0.68 | 1.8-2.2 | 1.5-1.6 |
| it is back | 39-43 | 27-31 | 0.87-0.94 | 0.71-0.74 | 1.9-2.2 | 1.7-1.9 |

| | before | after |
|---|---|---|
| an idle node's IP bytes sent, KB/s | 3.7-3.9 | 2.3-2.4 |
| its PSS a minute after growth, MiB: adult; elder | 10.7-11.1; 14.1-14.7 | 9.8-10.3; 13.0-13.6 |
| read p99 under churn; in the cut, ms | 100-109; 195-347 | 93-102; 184-203 |
| from the cut to a removal, s: median; most | 14.1-15.1; 15.5-16.6 | 14.6-14.7; 16.0-16.1 |

**The price is in lost handshakes,** which the callee no longer repeats early. With 3% of loss each way, 600 runs of `get` on a new client had the same median and p95,
and a p99 of **884 to 988 ms, against 609 to 772** (three pairs). A node whose first packet is lost sends it again after up to 2 s, and not 0.3. Repair was not timed.

## Starved nodes

Two missed probes have all 19 elders dial a suspect, and on a full machine those handshakes keep it silent. [Local health](starved.md) does not help, as the
watchers are well. So each now remembers how late a member's last answers were, and spaces its probes of that member by twice that, up to 5 s. A member that was
prompt until it died is removed as soon as ever. One that was slow first takes up to about half a minute longer.

With 75 of 300 nodes pinned to one core during a cut, at most 1.3% of it each, **none was removed,** and those that were cut off went after 16 s, and 19 at most. That is one
run on a busy machine, and the older version was not tried.

Beside each run of the comparison, a second network had a quarter of its nodes pinned to one core with two busy loops, from just before the cut until 30 s after it. That leaves
each about 0.45% of a core, where it wants 1%. **Before, 43, 47 and 69 healthy nodes were removed. After, 18 and 39.** The packets and the probes changed together,
so their shares in that are not known. With a fifth cut off and a quarter starved, most sections also had no quorum until the cut ended, in both versions. One run of the older
version had 8 violations, whose text was not kept. Its census came 35 s after the heal, where the promise allows 180.

**Why it is not enough,** by reasoning: only those who have heard a member know that it is slow. A cut gives it new watchers, and the elders have mostly never talked to it.
Their dials give up after 4 s, and their verdict comes after 7. A cure needs a watcher's word that a member is only slow, and a liar could then put off any removal.

## What failed, and what is left

- **Refreshing routes every 60 s, and not 15,** took an idle node to 7.1 packets a second. But a section no longer found its replaced sibling in time, and a laptop did not
  rejoin. Five scenarios failed, and it was dropped. Far buckets alone might be refreshed less often.
- **The rejoin after a cut is the peak,** and growth is dearer still. A trickle of joins makes three entries a second with one to three changes each, at 700 messages an entry.
  Letting joins gather for a second should save more than half of that, and would slow every small network's start. It was not tried.
- One note in eight during growth tells the sender of a late vote that it is behind, just before it decides by itself.
- While a section decides nothing, each elder repeats its reports every second and its suspects every third. That was two fifths of all messages.
- Growth on a full machine can stall for minutes, with every elder alive, before these changes and after. We saw it four times and did not trace it.
- **A wrong guess** was that handshakes are dear for their cryptography. It is their packets.
