# Searching, ZIPs and IIIF manifests

**The problem.** In the sample's Harbour Lane, "Aldous" gave "No items", though 11 of its 12 sheets have that name. The box read only one folder's file names. A folder's page offered no download.

## Where the index lives

| option | why, or why not |
|---|---|
| The publisher saves an index in the network, and gateways read it. | A new gateway would read nothing. But a withdrawn text's words, with their positions, would stay on the nodes in every old index. Each S3 write would also have to rewrite it. Not built. |
| A gateway serves its index to others. | The same leak, unless it takes a secret. That is `rsync` with more code. Not built. |
| **Each gateway keeps its own, and its folder can be copied.** | Built, on tantivy. A test shows that a gateway with a copy reads no text. |

## Three rules

1. **An index only proposes.** Each hit's path is followed as a reader's request would be, and must lead to the link that was indexed. So takedowns need no second implementation, and hold from the same moment
   as for reading. ZIPs and manifests use the same function. There is no count of all hits, and no offset, as either would tell whether a withdrawn text has a word.
2. **What is still to do is in the index.** A file or folder that has yet to be read is a document with a time. The first design had a diff in progress, a cursor, and an overlay in memory for what differs from the last
   commit. With the work as documents, resuming, retrying, takedowns and "is this complete?" are each one query.
3. **An answer says if it may lack hits.** Refusing searches while a large version is read would stop them for hours.

A withdrawn folder cannot be compared with its replacement. That would have made the whole index anew, so `Reader::diff_past_takedowns` counts the pair as one difference.

One HTML tokenizer reads ALTO, hOCR and SVG. hOCR is seldom well-formed XML, and a tokenizer expands no entities of the file's own.

## A million pages

Six nodes on loopback, and the tests' build, which is less optimised than a release. The pages have 250 made-up words each, drawn by Zipf's law from about 80,000. They are 10,000 different texts under a million paths,
and the gateway read each path from the network. That took 12 minutes on a crowded machine, under 670 processor seconds, and 210 MiB. The index has 1.9 GiB for 1.6 GiB of text.

One run, with the gateway and one client on four cores of their own. Words are drawn as they occur, so many are on nearly every page. Each answer has up to 50 hits, whose snippets were checked.

| search | count | p50, ms | p99 |
|---|---|---|---|
| one word | 400 | 47 | 73 |
| two words | 400 | 54 | 117 |
| one word within a volume | 300 | 25 | 34 |
| two words in quotation marks | 300 | 52 | **402** |
| the 16 commonest words | 3 | 520 | |

The aim of 200 ms is missed for a phrase of two very common words, probably because their positions are read on every page. An index of word pairs would mend that, at about twice the size.

## ZIPs

`rawzip` borrows the archive while an entry is open, which does not suit a body that is asked for one piece at a time. `zip`'s streaming writer does not.
Up to 32 files are opened ahead, or each small file would cost a round trip: 201 files at 100 ms a read take under 3 s in the test.

| on loopback, single runs | |
|---|---|
| one file of 4.6 GB, all of whose chunks are the same | 5.2 s. Python's `zipfile` and `unzip` read the entry after it. |
| 500 small files | 114 ms, and 34 from the cache |
| 50,000 small files | 4.8 s |

## IIIF

A canvas needs its image's size, which no manifest of ours has. `imagesize` reads it from a file that has only the blocks of 16 KiB that were missed so far, so a TIFF whose directory is at its end costs two.
Mirador 4.0.0, unchanged, shows the sample's sheets. The test first tried to read Mirador's canvas, which browsers forbid, and now looks at a screenshot.

## The attack

| what failed | the change |
|---|---|
| Of 15 short ALTO files with a declared old encoding, 7 were guessed wrong: Čapek became Èapek. | `xmldecl` reads the declaration. Valid UTF-8 still wins. |
| Searches missed `M\u00fcller` in JSON, Greek names in capitals, and Windows texts without an extension. | Each is read. |
| An upright photograph's canvas lay on its side, a BMP was 4 billion pixels high, and SVGs with entities or a long comment had no canvas. | `kamadak-exif` reads the orientation. |
| Among 20 texts of 15 MiB, a search took 14 to 17 s, in one of the two turns that all searches share. | A page looks for snippets in 16 MiB: 1.6 to 2.5 s, on a more crowded machine. |
| By reading: for 5 s after a takedown ended, a search was "complete" without the record. A takedown that began and ended within one stint hid it until the next. | Takedowns have a counter, in place of a hash, and a view knows which count it has obeyed. |
| By reading: the words of a record that was first removed and then withdrawn stayed on the disk. So did those of an erasure that a crash cut short. | Erasing looks in each segment's terms, and leaves the other segments alone. |
| By reading: after a merge had failed, the next differences were applied to a later commit than they were from. | The view follows the commit at once. No test shows this. |
| By reading: 5,000 withdrawn hits hid the rest of a "complete" search, and one folder that was too deep failed a whole search. | The first says that hits may be missing. The second is not read. |

Still missed are UTF-16 without a byte order mark, and a Windows text's only accent if that is its very last byte. The library detects neither.
Java's `ZipInputStream` refuses our ZIPs, as their sizes follow the data. Not tried: how long a crafted folder with paths of 32 KiB delays other indexing.

**What held.** 56 searches in 28 random versions were compared with a model. Files became folders, accents changed their spelling, and the index's disk was filled. None was wrong, and the 8 without a complete answer came while the disk was full.
A ZIP of 150,303 entries took 13 s, `unzip -t` passed it, and `jar tf` listed it. A manifest of 500 JPEGs, each with 40 KB of Exif data, took 0.59 s, and then 45 ms.
In Chromium, a stored page's links led to a download, a new tab and another page, and its script did not run.

## Readers beside indexing

A new gateway on three cores either indexes the million pages or has no collection. Six nodes have four other cores. A client asks for 400 pages a second for 15 s, half at random and half among 20.
Each answer was one of the 10,000 saved texts. The figures are p99 in ms, of alternating runs of the tests' build.

| | from the nodes | from the cache |
|---|---|---|
| no indexing | 47.9, 12.0, 13.3, 12.9 | 5.2, 5.7, 4.7, 4.9 |
| 64 reads at once | 17.0, 21.3, 18.9, 23.8 | 8.0, 10.0, 9.0, 10.1 |
| a read every 2 ms | 24.4 | 8.3 |
| **a read every 8 ms** | 11.7 | 6.8 |

So indexing raised p99 by a half to a whole. It now pauses 8 ms between reads for a second after it has seen a reader. A gateway that always has readers then needs about 2.5 hours for a million pages, in place of 12 minutes.
**The aim of a tenth is not shown.** The last row is one run, and its cached reads miss the aim. Twenty more runs were spoilt by other work on those cores: p99 from the nodes was 85 to 645 ms without indexing, and 28 to 857 with it.

## The exact rules and bounds

These hold in 0.4.0. [docs/folders.md](../docs/folders.md) has what users need of them.

- **A hit is a file that has all the words,** in its text or its path. Case and accents do not matter, and nor does the kind of apostrophe. Words in quotation marks must follow each other.
  There are no wildcards or operators. A search has 16 words at most.
- **Texts** are plain text, CSV, JSON, ALTO, hOCR, SVG, HTML and other XML such as METS, of up to 16 MiB. Other files, PDFs too, are found only by their paths.
  So is UTF-16 without a byte order mark. An old encoding that no XML declaration names is guessed, which can fail if a text has few accents.
- **A snippet** shows the words in their text. Once a page's hits have had 16 MiB of text, the rest get a snippet only from their first 64 KiB.
- **`page` leads to the scan,** if there is one. For `7.txt` or `7.alto.xml`, that is an image named `7` beside it. For a text in a folder named `alto`, `fulltext`, `hocr`, `ocr`, `text`, `transcripts`, `txt` or `xml`,
  it may also be in the folder above, or in one of the first 16 in that.
- **`complete` is false** while hits may be missing, and the page then says so. A search waits for an index until that has been behind for 10 s.

| what is searched | its index |
|---|---|
| `--collection` | Made from the gateway's start, or with `--cache-mib 0` at the first search. It follows each new version by reading only what differs. |
| another name's newest version | The same, from its first search. It stops growing at 8 GiB. |
| a folder of up to 20,000 items, by its link or in an earlier version | Made in memory for the search, up to 32 MiB. The last four are kept. |
| a larger folder of an earlier version | The newest version's, so what has changed since is not found. |
| a larger folder by its link | None: the answer is 400. |

Indexes lie in `--index-dir`, by default `gateway-index` in `--map-dir`. They are read from the network only while readers leave it room, more slowly while there are readers, and on Linux at a lower priority.
Words that are taken down are erased from them within a minute of any work under way, and read again if the takedown ends. The index of a name that nobody has searched since the start waits for that search.

For a ZIP, the gateway holds about 500 bytes for each item.

## Two rules that were dropped in 0.6.0

- After a takedown, only the segments with deleted items from its chunks or folders were written anew. An empty or spared file has no such chunk, so its name stayed if it had left the folder earlier. Now every segment with deleted items is written anew. That costs up to one pass over the index for each takedown, and at each start while anything is taken down, on a thread that gives way.
- A passing index had paths from its own folder, and a search dropped the phrases that the folder's path had. That missed a phrase which ran from one into the other. The index now has whole paths, so one folder at two paths has two indexes.
