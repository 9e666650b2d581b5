# An independent test of mirrors

It tried `get --mirror`, a repeated `get`, `audit`'s report of collections and the guide to closed records, by their documents and on real processes.
The programs were release builds of cffc116f and ced1d8c1, and an `edit` build with the mends. All shared three cores of a machine with a load of 60 to 180.

## What it found

| fault | end |
|---|---|
| **Files were deleted unasked, and not named,** if the mirror had their bytes at another path. A withdrawn box of five files left only two on the shelf: its `bagit.txt`, an empty file and a scan that another box shared were gone. After a thief's purge, nothing would have said that the box had them. `--verify` likewise deleted the owner's renamed copy of a scan. | The rule is deleted. The price is that an outage may leave a twin on the shelf, which the run names. |
| **A mirror at the top of a bind mount,** as in a container, was accepted. Every run after the first replaced file then failed with "Invalid cross-device link", and a withdrawal needs the same move. | It is refused at once, like the top of a disk. That refusal is right: it says what to do, and a copy across disks would need its own recovery. |
| With 20 KB of its index overwritten, a run panics, and does not name the index. Deleting the index mends it. | [Mended since:](../mirror.md#a-rotted-index) the run names the index, and says what to do. |
| After a thief's purge of everything, the shelf had all 26 files, but no empty folder, and only the name of a file whose path had 2,400 bytes. | The guide says so. |
| A plain run says "up to date" although the owner has edited or added files. Only `--verify` looks at them. | The guide says so. |
| The guide said that the password alone opens a mirror of closed records, but its command needs rclone's configuration. | The guide is mended. |
| While it waits for a section, the progress line says "584942417355y left". | It now says "unknown time left". |

## What held

- **An outage, and leaving.** Of 30 nodes in three sections, one section's 8 were killed during a first run of 600 files. It waited ten minutes, placed 413, named the other 187, and failed. The checksums passed.
  The next run finished when the section returned. Two more versions came, and the section was killed for 15 s during that run too, which succeeded. `put` of the mirror in a new network gave the newest version's link.
  So it did for a collection of odd names, and for one that S3 had written, with a multipart object and `.DS_Store`.
- **A run that begins while a section is dead** fetches nothing while it waits for the name or for a folder's page there. One that needed the name failed after ten minutes, and had written nothing.
- **The rule for citations** gave the right bytes for all of about 30,000 sampled files of earlier versions, also after a file had become a folder and a file again.
- **Names** of 255 bytes, or with a newline, a backslash, an escape or a leading hyphen, pass `sha256sum --strict`.
- **The owner's** edited and added files, a pipe, a symbolic link and a name that is not UTF-8 went to the shelf and were named. `--erase-withdrawn` kept them.
- **A purge, its undo and the withdrawal's undo** brought the folder back. After a withdrawal of every version and its undo, the mirror was the same as before.
- **Fourteen kills** at random moments of a first run of 20,000 files left a whole mirror and an empty shelf. In another series, one run that directly followed a kill exited with 1, and its message was not kept. The killed run may still have had the lock.
- **A repeated `get`** named a withdrawn folder and failed. After `rm` it named the folder as left alone.
- **`audit`** named the collections, also for a path, an earlier version and `--record`. A whole audit counts files and folders together.
- **The guide to closed records** worked word for word. A name of 143 bytes was saved, and one of 144 refused.

No test of this area was replaced or deleted in 0.6.0. Not tried: a million files, a power cut, Windows, a running systemd, and a node that tells the reader to wait. The full disk and exFAT were tried only by the project's own tests.

## Speed

| | `get` | mirror |
|---|---|---|
| 20,000 files of 2 KB, seven alternating pairs, in s | 6.9, 8.1, 10.3, 6.1, 9.7, 9.1, 6.5 | 8.1, 8.9, 9.2, 7.7, 12.4, 9.7, 8.0 |
| 4 files of 40 MiB, three pairs | 1.09, 0.75, 0.91 | 1.07, 0.96, 1.01 |
| 2,010 versions from S3: a first run, nothing new, and one more version | | 2.7, 0.06, 0.10 |

So a first run still **misses** its aim, by 18% in the median pair of small files. That is about 0.1 ms of processor time for each file.
In a profile the index took 1.3% of the samples, and all hashing 1.1%. Three quarters are in the kernel, as for `get`. So the likely cost is that each file is opened again, renamed again and handed to another thread again, though the profiles were too noisy to show it.
To spare that, `get`'s own writer would have to hash for the mirror and write into the served folder. That is neither small nor safe, and was not tried.
