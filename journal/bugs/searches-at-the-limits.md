# Searches used up a gateway's files and memory, and a crawl stopped them

**Fixed,** but for [indexes of gigabytes](#what-is-left). Found by an independent test of the system's limits.

| how it showed | cause | fix |
|---|---|---|
| After one search in each of 320 names, 2 or 3 of 100 readers were served, also after a restart. | Every index that was ever searched stayed open, with 14 files or more. | The collection's and the latest 16 stay open, and fewer if they have over 256 files together. |
| Sound indexes were deleted meanwhile. | "Too many open files" passed for damage. | It fails the search, and leaves the index. |
| 600 such names took 3.6 GB, and a later takedown 1.4 GB. | Each open index kept memory, and all erased at once. | The same bound. Two erase at a time, and closed ones are opened one by one. |
| While one address crawled, searches found nothing or got 503. | Indexing waited for a quiet gateway, with no limit, and kept its place meanwhile. | An index that someone has searched queues as a bulk reader. Any other waits without a place. A batch begins no read after 8 s. |
| While anything was taken down, each start wrote parts of every index anew. | Nothing on disk said which takedowns an index had obeyed. | A note beside it has a hash of those, and of its last commit. |

A closed index must lose withdrawn words too. Every five seconds the gateway compares the notes with the takedowns, and opens each index that is behind for a moment. Those that it has not got through after 40 s are deleted.

**Cost.** A closed index follows no new version until its next search, and opening it reads all of it from the disk. A name whose index was deleted is read from the network again.

**Tests.** `few_indexes_stay_open_and_the_closed_ones_lose_withdrawn_words_too`, `searches_get_their_hits_beside_a_crawl` and `a_start_erases_what_was_withdrawn_meanwhile_and_rewrites_no_index_otherwise`.

## What is left

Erasing writes anew each segment that has deleted items, at about a minute for each GB. An open index of several GB therefore still misses the minute. We weighed two cures, and built neither.
Segments of at most 256 MB would each be erased in time, but an index of 100 GB would then have 2,400 open files. Deleting such an index would have the volunteers send all of its texts again after every takedown.
