# A denial is resolved once

`deny add` turns a record into links and chunks, and writes them to a file with a hash. The gateway only loads that file. Links count everywhere, and chunks only at a bare link.

## The problem

Each gateway read free text, guessed what faulty lines meant, and followed each line through a history that can be lost or withdrawn. That took 2,430 lines, and six open bugs came from it.
Each fix had added a guess: the parts of a line, where a folder had been, and which folder looked like it.

## The options

| option | why not |
|---|---|
| Store paths too, and judge chunks everywhere outside `--collection` | A redacted scan shares chunks with the denied one, so its citation by `NAME@N` gave 451. A path needs a rule for renames, which is the old guess. |
| Links alone | Anyone can write a link to one chunk, and so read a denied file in pieces. |
| The steward's `cover::compute` | It gives chunks, and covers paths. A denial needs the links within a folder. With no paths, sparing is a plain walk that does not enter the targets. |
| **Links everywhere, chunks at a bare link** | Chosen. |

## Decisions within it

- **`NAME/path` means every version so far.** With only the newest, last week's number would get round it.
- **The targets are written before the search.** The search reads every collection, and a complaint should not wait for it.
- **A link's folder that no collection has is put to the operator.** A stranger's copy and an earlier state look the same. Sparing by default leaks, and denying by default lets a stranger take the collection down.
- **An empty file starts a gateway, unless that has seen a list there.** The guide has always said `touch denied`, but a copy onto a full disk also leaves an empty file. A witness beside the map tells them apart.
- **A complete denial never changes.** A repeat makes a new one, so that nothing is lifted but by `remove`. Only an incomplete one is replaced, as it has failed to spare.
- **Only the targets of earlier denials stop the search.** The first draft stopped at every denied link. A `bagit.txt` that an outage had failed to spare could then never be spared again.
- **`import` reads what the old gateway kept.** Lines alone would miss those that stayed in force after a slip, and the chunks of a folder that has been withdrawn since.

## What it costs

New bytes at a denied path are served.

A withdrawn folder cannot be read. At first only its own link was denied, so an undo laid its files open, which 0.5.0 did not. Now such a denial takes all withdrawn chunks until it is repeated, and a folder's link is judged by its top page also if a path follows.
That closes other undone records' own links meanwhile, where 0.5.0 closed everything outside the collection. It was wrongly taken for the whole mend: the outside scenario `denied` then got a file that the withdrawal had spared, as it was also saved by itself.
Only the withdrawn page tells of such a file, so `--steward` reads that with the steward's key. A gateway's operator need not have the key, and so both ways stay.

## Figures

One run each, on loopback with five nodes, three busy cores and the `edit` profile. The collection had 500 bags of 11 small files.

| denied | files | seconds |
|---|---|---|
| a file | 1 | 0.09 |
| a bag | 10 | 0.09 |
| 50 bags | 500 | 0.11 |
| the whole version | 5,001 | 0.13 |

The list then had 0.9 MB, and `deny list` read it in 0.02 s. A large archive has not been timed: each `deny add` reads all of its newest manifests, and caches none.
The outside scenarios `denied`, `browsing`, `searched` and `refusals` passed at seed 61.

## Purged folders

A purge can be undone, but a purged page counted as one that nobody would ever read. So its denial was called complete with only the folder's own link, and a path through it was said not to exist.
It is now treated as a withdrawn page is. The gateway cannot know whether the steward still has the copy, so `--purged-for-good` states that. Without the flag, one purged version of a name fails each denial of a path in it.

No default can deny a hidden folder's files: only its pages name them, and nodes give those to nobody but the steward. Judging all hidden chunks on every path would let a stranger's withdrawn folder close the collection's own undone records. So the command fails, and says what it has not denied.
