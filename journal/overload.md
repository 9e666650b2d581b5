# A gateway past its capacity

A gateway has only so many fetches under way for each node, and queues the rest. Once anyone has waited half a second, a new request is
answered from the cache or gets 503 at once. In an overload it then served 2,414 MB/s, where it had served 594.
**The rule for refusing has since been replaced** by [one gate that serves people first](people-first.md).

**The problem.** A gateway's only bound was its memory: 512 records at a time, and a second's wait for a place. Offered more
than it could serve, it asked 16 nodes for 1,024 chunks at once, while each has room to send 21. A node reads and hashes a
chunk before it finds that it has no room. So it served a third of what it could, and every refusal took a second.

## What it does now (6247234)

Fetches queue, with 4 MiB under way for each node of the network. While anyone has waited half a second, a new request is
answered from the cache or gets 503 at once. A response that has begun is never refused a chunk.

`testing/lab/overload.sh`, three times each in turn, on a quiet machine. The network has 4 cores and the readers 12 others.
They ask for 3,000 records a second, of 1,000, for 8 s. Between the two commits lie also [endpoints and hashing](lanes.md),
which did not change the capacity on so few cores.

| | `f497729` | `bbbd03f` |
|---|---|---|
| capacity, with 32 readers, MB/s | 1,700 (1,502–1,724) | 1,683 (1,610–1,701) |
| served in the overload, MB/s | 594 (556–637) | 2,414 (2,329–2,578) |
| refusals within 16 ms | none | 95 to 96% |
| the gateway's peak memory, MiB | 567 (561–603) | 322 (311–324) |
| p99 in the 2 s after it, at 100 a second, ms | 76 (38–78) | 10 (9–11) |
| then 2,000 readers stall: peak memory, MiB | 1,128 (1,107–1,179) | 1,023 (1,020–1,047) |
| of 411 reads right after those, failed | 0, with p99 at 1 s | **42, 0, 43** |

It serves more than its capacity because readers who queue for one record share a fetch, and the rate counts what was
finished just after the 8 s.

The last row is a cost. The stalled readers come faster than they can be cut off, so the memory really is full, and reads
that used to wait a second are now refused. In this script they all come from one address; another source would be preferred.

Queued reads also took all the memory, so that cached records could be refused. Now a tenth of a second's wait is overload
once three quarters are taken (28a97b4). Test: `reads_that_queue_for_the_network_leave_memory_for_what_is_cached`.
In two runs on a busy machine (`CPUS` of two cores, `RECORDS=600 RATE=2000`), three quarters of the flood were refused, all
within 16 ms, and none of the 411 reads of favourites beside it. The change itself was not timed against the version before.
Later runs on quiet machines [did lose up to half of those reads](measurements.md#past-a-gateways-capacity).
[slow-readers.md](slow-readers.md) traces and mends that, and the stalled readers.

## Not built

- **A limit that adapts to latency.** A frozen node or a repair also raises latency, and would get readers refused at low
  load. A failed read is the worst outcome for the main job.
- **Refusing by the queue's length.** A burst that would be gone in a moment would be refused too.

## Found on the way

- A fetch was driven by its readers. One whose socket is full is not polled, and would have kept its turn for a minute. So
  fetches are tasks. And one that takes 2 s gives up its turn, or missing chunks could shut out all others.
- A range of a cached chunk was a slice of it. A stalled reader who was charged 128 KiB could so hold 1 MiB after its eviction:
  8 GiB over all connections (by reading, not measured). Ranges are now copied.

## A crawler

In the same runs, with a cache of 128 MiB, 20 favourites were read, then a crawler read 1.6 GiB once, and then the favourites
were read again. None of them had to be fetched, in all six runs. [gateway.md](gateway.md) has the choice of the cache.

## The exact rules and bounds

These held in 0.4.0 and 0.5.0, and [one gate](people-first.md) has replaced them. [docs/http.md](../docs/http.md) has what users need of them.

The gateway begins at most 4 MiB at a time for each node
of the network, and other reads queue. A fetch gives up its turn after 2 s. **It is at its capacity** while a request has waited half a
second for its turn or for memory (a tenth for its turn, if memory is running short). So it is while most chunks arrive later than those 2 s, and more is under way
than arrives in 5 s and than 512 KiB for each node; and with 12 MiB for each node in any case. These two bounds count only while 32 requests wait for their headers.
If the gateway's own processor or link fills first, it fetches less at once, and readers wait. That queue may take 20 s at first, and is cut to a tenth of a second in an overload that lasts:
within about 20 s, or after half a second of a flood. With a longer queue it is at its capacity too. New requests
then get 503 at once, unless the cache, in memory or on disk, can answer them or they are asked for eight times a second. Those under way go on.
The bound for late chunks leaves out the reading ahead of the one address that has the most, so one reader's downloads get nobody refused.

A request that finds no room within a second gets 503 too. A connection that moves no byte for 60 s is
closed. So is one that has been stalled for 2 s when another request needs its room, which takes a smaller `--buffer-mib` than the default. Concurrent
reads of one chunk share one fetch, also without a cache. In an overload, an address with 16 requests
or more waiting gets 503 for all of them, if another with a quarter as many at most is held up.
