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

## The exact rules and bounds

These hold in 0.4.0. [docs/takedowns.md](../docs/takedowns.md) has what users need of them.

| request | answer |
|---|---|
| a covered path, wherever it begins | 451, from the moment that the line is read |
| any other path that begins at the collection's link | served |
| anything else with a covered chunk: a file's own link, a copy in another folder, a large file with a byte added | 451. In a file of over 1,000 chunks, the connection may be cut short at that chunk instead. |
| the same, while the collection is being searched after a new line | 503 |
| anything that does not begin at the collection's link, until each line has once been followed to its end | 503, as it may be under that line. For a line of over 200,000 chunks, that lasts until the search is over. |
| the listing of a folder with a denied entry | the entry's name, without its link or size. In JSON it is `{"kind": "denied", "name": "..."}`. |

While the list has any line, listings are sent with `Cache-Control: no-store`.

A path denies that one place in the collection, so an identical file elsewhere in it is still served. To deny a record wherever it is,
give its own link, which `/a/LINK/folder/` shows in JSON. A line for an earlier version of the collection goes on covering the same path
in the present one, as long as it leads to the same link.

**`NAME/path` denies that path in every version,** earlier and later, and covers each file or folder that it has ever led to. To serve a corrected record at the same path, deny
`NAME@VERSION/path`, which stands for that version's link. A collection with a name spares what its newest version reaches, and is searched again for each version.
Until a new version of `NAME` has been read down to that path, only the collection is served. A spared chunk under a path that the collection has dropped gives 503 elsewhere, until that search has ended.

| mistake | what happens meanwhile |
|---|---|
| A line is malformed, or the file cannot be read. | No line is lifted, and a gateway will not start with such a list. Each record that the line has amid quotes, cells or a remark is denied. |
| The same, and any record may be meant: a link is mistyped, the encoding is unknown, or the file is there but cannot be read. | **Every record that is not denied gives 503,** and so does `/readyz`. |
| A path is not in its folder, or that folder is unavailable. | No line is lifted. If the line has a remark, another cell or a second line run into it, the records in it are denied. |
| A line has been appended to an unended comment, as by `echo >>`. | That record is denied, and no line is lifted. The gateway tells by having read the comment before, or by a word that runs into the record's name. Any other comment that ends with a record denies nothing, and the log warns. |
| A manifest under a line is unavailable. | The line keeps the chunks that it had. It is tried again, after 30 s or more. **If the line is new, only the collection is served meanwhile.** If the manifest is lost for good, replace the line with its files' own links. |
| A manifest of the collection is unavailable. | That part spares nothing, though its paths in the collection are served. It is tried again. |
| All of a line's chunks are spared. | Its path is refused, and the same bytes are served by the path in the log. |
| The line is for an earlier version, and the collection has other content at that path. | That content is served. |

A restart lifts no line either, as the lines in force and their chunks are kept in a `.denied` file beside the saved map.
A line cannot be followed through a folder that the steward has withdrawn. When that withdrawal ends, the line counts as new again.

The gateway reads all of the collection's manifests when it starts with a list that has lines, and after each change of the list or of the withdrawals. That takes about
100 MiB, up to 60 bytes for each manifest, and 64 for each covered chunk, within the same bounds as a withdrawal. Lines with over 250,000 chunks under them also take a file in `TMPDIR`, of up to 36 bytes for
each of those and of the collection's.

**The list knows chunks, and no more.** A file smaller than a chunk with one byte added is another chunk, and so is all of a large file with a
byte put in front. A file outside the collection that shares a whole chunk with a denied one is refused too.
The chunks stay
on the nodes, `sectionstore get` still reads them, and browsers and proxies keep what they have cached. The gateway deletes them from its own cache on disk.
