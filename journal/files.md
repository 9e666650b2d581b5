# Files, folders and links

A file or folder is a tree of chunks, and a link holds up to four addresses, so that a record of 2 MiB takes one round trip. Every link
declares its size, so a few chunks cannot pass for a small folder and turn out vast. `put` and `get` resume by looking at what is there
already.

All timings are from release builds on loopback, on a shared 32-core machine whose load average was
between 25 and 350. Memory figures can be trusted. Times are bearings at best. They were recorded in a4560e4,
before reads were [striped](striping.md).

## A link holds up to four addresses

The design had a link name one root manifest. Then a 2 MiB record costs two serial round trips to
different holders, and that wait is the project's main number.

| | one address (`TOP_ROW` = 1) | **up to four** |
|---|---|---|
| chunks for 2 MiB | 3 | 2 |
| serial round trips | 2 | 1 |
| loopback, through a gateway, 1,000 alternating reads: p50, p99 ms | 9.7, 22.5 | 9.3, 20.0 |
| characters in that link | 73 | 124 (about 230 at most) |

On loopback the difference is within the noise. The case rests on the round trip, which is 60 of the
180 ms that the design reckons for home links. A test counts it on a simulated clock. It has not been
measured on delayed links, as the machine's kernel had no netem. The price is longer links.

Not built: a root chunk that also carries the first bytes, since the other chunks would still wait for it.

An empty file has no chunk at all, so it needs no special case in the tree, and no five nodes hold
the most common file there is.

## The shape is computed, and sizes are declared

A file's tree follows from its length and the network's chunk size, so a manifest has next to nothing
to lie about. Manifests stop at 32 KiB whatever the chunk size, because a range of a large scan
waits for one at each level (reasoned, not measured).

A folder is a B-tree by name. Among 100,000 entries a lookup takes 2 reads with large chunks and 5
with 1 KiB ones. Pages were filled greedily at first, which shifts all later pages when a
name is added; [now the names decide](ingest.md#a-folder-of-100000-scans-again).

Hashes rule out cycles but not sharing: 61 small chunks can stand for 2^60 folders, all empty. So a
folder's link states its entries as well as its bytes, each page must add up to what its parent says,
and `get` refuses at the start what is larger than the disk. What fits the disk but not its free space
fails later with the system's error, and can be resumed.

## Resuming keeps no state

`put` offers each address before the bytes, and holders that have the chunk sign fresh receipts. A
second `put` of 2 GiB took 1.6 s against 14.8 s. The offer costs a first `put` a round trip for each
chunk. For 5,000 files of 16 KiB, three alternating runs took 5.7 to 7.0 CPU seconds without it and 6.2
to 7.4 with it; wall times (4.1 to 12.2 s, and 6.0 to 8.3 s) were drowned in noise. A local record of what
was sent would save that, but could never stand in for receipts. Uploads to a gateway make no offer.
(Large folders [later got a note](ingest.md#a-folder-of-100000-scans-again) after all.)

`get` hashes what it finds on disk. A second `get` of a finished 2 GiB file took 0.7 s.

Symbolic links, special files and names that are not UTF-8 are refused before anything is sent.
Skipping them would give an archivist a link that silently lacks something.

## The window follows the link

The first version kept a fixed 12 MiB under way, and looked fine on loopback. But every write has a
deadline. Measured with 20 MiB on
`dev --nodes 7 --elders 4 --spares 0 --download-limit 250KB --upload-limit 100KB`, once each:

| window | `put` | `get` |
|---|---|---|
| fixed | failed after 97 s, with 3 of 5 receipts | not reached |
| **adaptive, from 4 MiB down to one chunk** | 105 s | 186 s |
| adaptive, never under 4 MiB (`b4e6dc0`) | 102 s | failed after 30 s, "unavailable" |

The limits would allow that `get` in 30 s. Here the holders are slow and not our own link, and a window of
one chunk uses one of them at a time. So a wider floor looked right, and it failed. The likely cause,
from reading the code: a chunk takes 10 s, a read asks another holder every half second although bytes
are flowing, and soon every holder has the same four chunks queued. The first round of the version that
we kept runs the same risk, and so does a gateway. The cure is a hedge that sees progress, which
[stripes](striping.md) brought later. With holders at 5 Mbit/s, the same `get` took 11.8 s, where the limits allow 4.8 s.

## Figures

On `dev --nodes 16 --spares 0`, with `put` and `get` of random bytes:

| | time | peak RSS |
|---|---|---|
| `put` 2 GiB, fixed window, load 25 | 14.8 s | 77 MiB |
| `get` 2 GiB, the same | 4.8 s | 82 MiB |
| `put` 2 GiB, adaptive window, load 200 | 33 s | 78 MiB |
| `get` 2 GiB, the same, with one node killed and one frozen after 2 s | 9.4 s | 85 MiB |
| `put` 5,000 files of 16 KiB, fixed window, load 25 | 3.9 s | 109 MiB |
| `get` of those | 1.1 s | 41 MiB |

## The exact rules and bounds

These hold in 0.4.0. [docs/commands.md](../docs/commands.md) has what users need of them.

Once `get` has read anything, it waits up to ten minutes for a section that falls silent, and gives up only if the whole network is silent for so long.
It goes on past each file that it cannot fetch or write, and in the end names them all, with the causes, and fails.
A `get` that ends well removes the half files (`.sectionstore-*.part`) that earlier runs have left in its target. So a second `get` of a folder into the same target is refused. Nothing refuses it on Windows or some network disks, nor a `get` into a part of that target.

A few chunks can stand for millions of files. So `get` and `audit` refuse a link that holds over 250,000 files and folders, before they fetch or
write anything, and say how many it holds. `--max-files N` (`SECTIONSTORE_MAX_FILES`) sets another limit. `diff` gives up at the same number of differences,
in which each page of a folder that it must read counts too.

`put` fails if a file is written to or replaced before it has been read to its end. A new hard link, owner or mode does no harm.
But if a file is touched before `put` gets to it, and ends with the count of links, owner and mode that it had, it looks rewritten: run `put` again.

`--exclude` leaves out what a glob matches. `'*.tmp'` or `Thumbs.db` is a name at any depth, `1911/drafts` or `/drafts` a path inside `PATH`, and `cache/` only a folder.
`*` stays within a name, `**` spans folders, and case matters. A name with brackets also matches itself. A pattern that matches nothing gets a warning. It is an error if the pattern has missed only because it begins above `PATH`.
