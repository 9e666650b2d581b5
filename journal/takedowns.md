# What a takedown covers

A line of the deny list covers the paths that lead through it, and the chunks under it, less those that the collection reaches by a path
that no line covers. The gateway serves the collection's other paths without a look at their chunks, and gives every other request a reader that
refuses covered chunks. The sets are compared in `client::cover` by a partitioned join, whose memory does not grow with the collection.

## The problem

The [first list](page.md#a-deny-list-by-content) refused whatever *started* with a chunk under a line. Trials from outside found five faults. Each
has a test in `gateway/src/tests/deny.rs`, which failed before the change.

| fault | test |
|---|---|
| Denying one BagIt bag made `bagit.txt` answer 451 in every other. | `denying_one_bag_spares_the_file_that_every_bag_has` |
| Denying a stranger's folder that listed the collection took the collection down. | `denying_a_folder_that_lists_the_collection_leaves_the_collection_up` |
| A listing gave out a denied folder's link. | `a_listing_gives_out_no_denied_link` |
| A large file with a byte added starts with another manifest, and was served. | `a_denied_file_with_a_byte_added_is_refused` |
| A wrong path denied nothing, was not counted, and lifted the line that it replaced. | `a_wrong_path_is_counted_as_a_mistake_and_lifts_nothing` |

We had rejected a check of every chunk, because an innocent scan that shares a blank megabyte would be cut off. Sparing answers that for the collection.
For other files, the chunks that the first manifest names are checked before the headers, so up to 1,000 chunks they get a proper 451.

## Which of the collection's paths are covered

| option | why not |
|---|---|
| Those that lead to the link that a line resolves to. | A complaint about `STRANGER/x`, where `x` is the collection, takes the collection down. |
| Only those that pass through the line's root and go on along its names. | Each new version of the collection has a new root, and would lift every takedown. |
| Those too that have the line's names in the collection. | A stranger copies a real folder under its real name and adds something unlawful. Denying that takes down the real one. |
| **Those too that have the line's names and lead to the same link.** | Chosen. If the folder has changed in a new version, the line no longer covers it there, and that is counted as a mistake. |

A test works the definition out path by path on 150 random trees, and compares.

## When manifests are unavailable

No node says that a chunk does not exist, so the gateway cannot tell a lost manifest from a late one. A line keeps the chunks that it had, an unread part
of the collection spares nothing, and both are counted and tried again. Refusing every link outside the collection until all lines have been read was rejected:
a stranger could then stop those reads for good, with a folder that must be denied and has one manifest missing.

Searching a large collection takes long. Meanwhile the first 200,000 chunks under each new line answer 503, as they may yet be spared.

## Memory

A set of the chunks under the lines would do for most takedowns. But a stranger's folder, or an old version, can list the whole collection, and 60 million
addresses in a hash table take over 4 GB. So both sides' addresses are dealt into 256 partitions that overflow into a temporary file, and each is sorted by itself.
A Bloom filter keeps the collection's chunks out of it when the lines are small. Walking the trees once for each range of addresses would need no disk, but would
read a large collection's manifests 30 times; we did not build that.

We ran `cover::compute` once on made-up collections whose files have two chunks each, with the manifests in memory. The build was the development profile and the
machine was very busy, so the times say little. The memory is the rise of the process's peak.

| files | a line for one folder of 250 files | a line for a folder that lists the whole collection |
|---|---|---|
| 3 million | 4 MiB, 2 s | 20 MiB, 79 s |
| 30 million | 22 MiB, 29 s | 45 MiB, 206 s; 60,120,301 chunks spared and 3 covered |

A real gateway must also fetch the manifests, about 75 bytes for each file. That has not been timed at this size.

## Limits

- The gateway saves each line's chunks beside its map, for its next start. On another machine, or with the list at another path, it knows them only once it has read them again.
- Each change of the list reads all of the collection's manifests again.
- The temporary file has no limit but the disk. A page that is listed by many different indexes is walked for each, so a hostile folder can take several
  hundred times its own size there.
- A walk remembers the last 200,000 to 400,000 manifests. A publisher who saves more than that can build a folder that is never read to its end. Its
  paths are refused all the same, but no other line's chunks are settled while it is listed: those of new lines answer 503.
