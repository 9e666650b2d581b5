# An independent test of the gateway's gate

Over 35 minutes, on real processes, with every byte checked. [The journal's entry](../people-first.md#on-32-cores) has the lab's figures.
The rest ran on 12 nodes and four cores of a very busy machine, with the program as it was before the mend below.

## Ordinary use

Nodes had no limit, or sent 2 or 20 Mbit/s. Each case began with a new gateway or unread files.

| case | result |
|---|---|
| 200 thumbnails on 6, 128 and 200 connections; a film, with thumbnails and records beside it; a ZIP of 600 files | No refusal, at no limit or at 2 Mbit/s. |
| `wget -r`, `aws s3 sync` and indexing, at both; `rclone sync` at 20 Mbit/s | No refusal, and the same trees. |
| 30 records at once from one address; 40 through a proxy, named and not | No refusal without a limit. At 2 Mbit/s they take the nodes over 20 s: 8, 22 and 25 failed, and 10, 27 and 26 with 0.5.0. |
| A mirror of 40 records on 12 connections at 20 Mbit/s, within a minute of a person's read | No refusal. It took 3.7, 3.8 and 3.9 s, and with 0.5.0 3.4, 3.6 and 3.4. At 2 Mbit/s, once: 41.5 s and 34.2. |

So **beside people a mirror is about a tenth slower** among few nodes, probably as heavy readers then get half a MiB under way for each node. The lab's `mirror` row has no people, and cannot show that.

## Faults

At 20 Mbit/s and without a cache, 40 people each read a record or a thumbnail. None failed. In the calm the slowest took 0.8 s.

| beside | slowest | |
|---|---|---|
| 150 connections of one address | 1.2 s | 27 of its 1,421 requests got 429. |
| 200 connections of 64 addresses, for 30 records | **10.2 s** | Nobody was refused. See below. |
| the same, and two nodes killed | **14.2 s** | Six of the crawl's 2,696 answers were cut short. |
| 600 readers who take nothing | 1.2 s | |
| 200 connections that ask for another network's links | 0.2 s | |

The gateway stayed under 170 MB. Its queued and buffered bytes were 0 after the crawls. The judge of promises found no violation in `smoke` and `crowded`, at seed 1.

## Found

- **One queue had no bound but the connections.** A request that is asked for eight times a second was never refused, and a fast crawl of few files is all such requests. That is mended, and has a test.
- **The memory for reading ahead is not lent by rank. This is open.** The 200 connections of 64 addresses shared fetches, so the gate had no queue and refused nobody. But they had borrowed 340 to 380 MB, which is about all that may be lent.
  People's records took either under a second or about five, as 32 blocks in a row would. In two further runs the slowest took 5.8 and 7.0 s, and 7.5 with 0.5.0. A part that only light readers may borrow should mend it.
- **`Retry-After` is the queue's present length, and no promise.** On the slowest nodes it said 2 or 3 s of a shortage that lasted 20. The fetches under way had not yet shown their speed.
- **A mild overload can be taken for a flood.** At 1.3 times the capacity, 81 of 172 reads were refused in the first two seconds, which should take six.
- **A test had been weakened:** the disk's no longer had a full queue. It has one again.

By reading, the other tables are bounded: 32,768 accounts, 64 arrivals, and a line only for a read that waits.
