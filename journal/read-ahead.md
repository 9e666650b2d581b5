# Reading ahead

A gateway fetches the collection's folders when it starts, and the next page once a reader has had the last. What it may fetch in vain
is paid from token buckets that real reads fill, so short runs cost a fifth more bytes, beyond a first 48 MiB. A fast reader of a large file gets 32 chunks under way instead of four.

The figures are in [measurements.md](measurements.md#caches-and-reading-ahead).

## Paths

**The bottleneck** was a round trip for each folder on the way, to whichever home had it. Manifests shared the cache with scans, where they were
on probation for a second or so. With 2,000 books, nearly every first page needed at least its book's folder.

| option | |
|---|---|
| Only keep manifests longer | It helps the top folders. With 300,000 books, most readers still open one that nobody has (by reasoning). |
| An index from paths to links | It would need its own format and its own trust. The folders already are a verified B-tree. |
| **Read all folders into the cache** | About 90 bytes a file, once. The top ones come first, so a gateway that has read half has saved most round trips. |

Without `--collection` the gateway cannot know which trees matter, and anyone can name any tree. So it walks one only after a reader has opened a path in it, four at a time,
and pays from a bucket that gains a thirtieth of what readers fetch.

A walk of the collection asks for two manifests at a time for each node, and 1,024 at most. **Thirty million files were not tried.** In books of 100 pages they are 300,000 manifests, which
at 100 ms each take half a minute on 500 nodes or more, and four minutes on 60 (by reasoning).

## The next page

A trial before the code modelled runs of geometric length. One page ahead took a turn from 240 ms to 5, and cost 33% more bytes in runs of three, 10% in runs of ten and 3% in runs of thirty.
Two pages ahead cost twice that and gained nothing at 5 s a page. So it is one page.

- **It guesses after the first page.** Waiting for a second would be cheaper, but in runs of ten the first turn is one in nine, and so would be the slowest 1%.
- **Guesses are counted for each address**, and earned by turning from a first page. So a crawler that opens pages at random costs 16 pages in all, and not a sixth of all its bytes.
- **Runs are followed by path and not by address.** Readers behind one router or proxy then do not look like one crawler. A crawler is a run without pauses. One that pauses
  like a person is read ahead for, which costs nothing, as it takes those pages.
- **Pages wait in a queue of their own.** In the cache proper they would be on probation, which is 3% of it: 15 MiB, or under a second at ten reads a second. And a reader's
  first read would count as a second. When the queue is full, a page that is under 15 s old is not pushed out: if all were, all would be fetched in vain.
- **The bucket** gains a sixth of the bytes that readers needed from the network, and gets back what they take of pages read ahead. It holds 32 MiB at most, so a calm hour cannot
  pay for a wasteful one. A quarter as the rate would leave nothing for that burst, nor for folders.
- **Yielding** is done at the gateway alone: a fetch ahead begins only while less than 512 KiB a node is under way. Once it has been sent, nodes treat it like any read.

## Large files

**The bottleneck** was the window of 4 MiB. A chunk comes from nine homes at most, so four chunks at a time leave most of the network idle.

| in flight | a 64 MiB master on mixed homes, median of 6 to 15 | notes |
|---|---|---|
| 4 MiB | 4.7 s | |
| 16 MiB | 2.2 s | |
| **32 MiB** | 2.0 s | 1.1 s on equal home links |
| 64 MiB | 2.0 s | 2.1 s if it also opens at once |

In the runs with 16 MiB and those in the notes, up to 14% of the emulator's packets were late.

So the window is no longer the limit on mixed homes. A trace shows single chunks that wait 400 to 900 ms while later ones are done, and before parity and pacing also uplinks whose queues overflowed. We take that to be
stripes that are too long for the slowest homes once those have a backlog. It is the same for `get`, whose window went from 16 MiB to 64 with no clear gain there.

The wide window is not presumed, as the narrow one is: a reader who seeks in a video, or hangs up, would cost 32 MiB each time. It opens after half a MiB has been taken
quickly, to sixteen times what has been taken. And it is lent only while all loans together are under 512 KiB a node, so masters cannot queue so much that pages are refused.

That limit was first 1 MiB (cb54c91). Then 12 masters in 30 s raised the p99 of pages beside them from 1.3 s to 2.1. With half of it that was 1.35 s and a lone master was no slower, but parity had
come in between, so the two are not told apart.

## Ranges of an opened scan

These needed the scan's manifest and its first KiB beside the range, unless both were cached. A cache already made that one round trip while it had room (91 ms at the median). The manifest now also stays when it is full, as above. Ranges that follow each other are read ahead, from the same bucket as pages.
A viewer's tiles do not follow each other, and fetching whole chunks for them would cost sixteen times the bytes.

## Limits

- A load balancer must send a reader's requests to one gateway, or the next page waits at another.
- Pages that are opened by their own links, or in ranges, have no next page. Nor does the last page of a folder, and nothing is read backwards.
- Anyone can use up the buckets. That costs others the gain, and no more.

## The exact rules and bounds

These hold in 0.4.0. [docs/http.md](../docs/http.md) has what users need of them.

**Paths.** A quarter of the disk cache, up to 32 GiB, and an eighth of the memory are for manifests, which scans never push out. Folders take about 130 bytes for each file,
so the default holds those of 30 million. The log says when the collection's have been read, and if they do not fit. Any other tree is read once a reader has opened a path in it:
16 MiB of folders at once, and then a thirtieth of what readers fetch.

**The next page.** After a whole file has been read by its path, the gateway fetches the first 8 MiB of the next file of the same type, in natural order: `page-10.tiff` after `page-9.tiff`.
In a folder of over 1,000 entries it finds that file if it has the next number, or is among the next 32 in the listing. Such pages wait in up to half of `--cache-mib`,
so allow about 8 MiB for each reader who is turning pages of 2 MiB. A load balancer should keep each reader at one gateway. After three ranges of a file that follow each other, it likewise fetches up to 8 MiB of what comes next.

Reading ahead:

- begins only once the reader's own bytes have come, and while less than 512 KiB is under way for each node;
- stops for a crawler: after three pages in a row that were each asked for within 250 ms of the last, or if `User-Agent` has `bot`, `crawler` or `spider`;
- stops guessing after a first page for an address that turns fewer than a quarter of them;
- fetches in vain at most a sixth of what readers needed from the network, plus 32 MiB. With folders that is a fifth. Where runs are short, this limit wins.
