# The gateway

A gateway's cache in memory is `quick_cache`, which best kept readers' favourites while a crawler ran. Concurrent reads of one chunk are
merged by a table of our own, so that this works with the cache off too. A response reserves its memory before it fetches, so that it need
not be cut off half way for lack of any.

Measured with release builds on loopback, on a shared and busy machine, once each, and recorded in a4560e4.

## The cache: quick_cache

Crawlers read everything once, and must not push out what people read. A throwaway trial made a
million requests to a cache of 512 equal items: readers drew from 100,000 records by Zipf's law, and
a crawler never repeated itself. The share of the readers' requests that hit:

| crawler's share of requests | **quick_cache** | moka (TinyLFU) | moka (LRU) |
|---|---|---|---|
| none | 55.3% | 52.7% | 44.3% |
| half | 54.8% | 47.3% | 36.1% |
| 90% | 44.1% | 33.8% | 21.7% |
| half, and all favourites change every 10,000 requests | 36.5% | 38.1% | 35.6% |

Concurrent reads are merged by our own table and not by the cache's, for two reasons (reasoned, not
measured). Merging must work with the cache off. And a library's loader runs in the first reader's
future, which the server stops polling when that reader's socket is full, so one slow reader would
stall all the others. Ours was a shared future that any of them drove, and [is now a task](overload.md).

With the cache off, 1,000 readers of one new 2 MiB record all got 200, and cost 4 to 5 MiB of fetches
in three runs, not 2: only 512 fit the buffers at once, and the rest came after the first fetch had ended.

## Memory is reserved before fetching

This is how it was up to 0.2.0. [slow-readers.md](slow-readers.md) says why reading ahead is now borrowed instead.

A response reserves its read-ahead from one budget, and each piece keeps the reservation until the
socket has taken it. The alternative was to count chunks as they arrive. That is more exact when
readers share them, but it runs out in the middle of responses, where the only answer left is to
cut the connection.

The bound held, but the first version was easy to shut down. Of 400 readers that opened a 2 GiB file
and then stopped reading, 204 filled the 1 GiB budget and the other 196 got 503, as would anyone who
wanted a large file in the next minute. Now a request that lacks room cuts off the reader that has
been stalled longest, if that is over 2 s.

| 400 stalled readers | answered 200 | peak RSS |
|---|---|---|
| a fixed 60 s timeout | 204 | 595 MiB |
| **cut off when room is wanted** | 400 | 652 MiB |

Still open: one party can open stalled readers faster than 100 a second. Connections and the queue are shared by
source address ([hostile-input.md](hostile-input.md)), but buffers are not.

Uploads have a budget of their own. A 2 GiB upload peaked at 118 MiB of RSS. Of 256 uploads of 2 MiB,
all were saved when sent 64 at a time; sent all at once, 77 got 503.

## Smaller decisions

- We drive hyper ourselves, and not through `axum::serve`, for the limits on connections and for a
  lingering close. An uploader without the token is often still sending, and a reset could cost it the 401.
- A bare link has no name, so its type is sniffed. For a range from the middle that takes a second,
  parallel read of the first KiB. If that fails, the range is sent without a type.
- A folder's address without a final slash is listed at once, with longer relative links, and not
  redirected. Scripts get their listing without following anything.

## A wrong guess

A test deleted every copy of a saved chunk and waited for 404. It got 503 for ever. The nodes were
right: they remember a chunk that they have lost, and a saved chunk is never "not found". The test now
demands 503 there, and 404 for a link that was never saved. Since 0.2.0, [that gives 503 too](handoff.md).

## The exact rules and bounds

These hold in 0.4.0. [docs/http.md](../docs/http.md) has what users need of them.

**Behind a proxy**, give its address or network with `--trusted-proxy 127.0.0.1` (repeat it, or use commas, for several), and let the
proxy append the reader's address to `X-Forwarded-For`. A request then counts under the last address in that header that is not
a trusted proxy's. From anyone else the header is ignored. Without this, all readers are one source, and share the fate of the greediest.

- **Types.** Within a folder, the name's extension decides, unless the file begins as a JPEG, PNG, WebP, JPEG 2000, TIFF or PDF. Without an extension, the first KiB decides. A range
  from the middle goes by the extension alone, and without one has no `Content-Type` if the first KiB does not come within a second. A text's `charset` is guessed from its start, 32 KiB at most.
- **Stored pages cannot act for the gateway.** Every file but a PDF is sent with
  `Content-Security-Policy: sandbox`, so HTML and SVG are shown but their scripts do not run. Links in HTML may start downloads and open tabs.

After a wrong token, that address waits a second for its next one to be checked, right or wrong. The log names the address at its 1st, 2nd,
4th, 8th wrong token and so on. Behind a proxy that is not a `--trusted-proxy`, all uploaders share one address, and so wait behind a guesser.

**Links that are made up.** The up to four chunks that a link names are asked for at once. For 10 s after such a read has failed, that
address's links are first probed, a byte of one chunk after the other, so that each costs the search for one chunk. Paths within
folders are not. A link with a wrong length gets at most twice that length fetched, or the 32 KiB of a manifest.
