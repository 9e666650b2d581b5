# Getting an archive back from nodes' folders

A network that had lost its quorum for good, or whose folders were of a build before 0.3.0, still had every chunk on its disks, and no program that could put them together.
`rescue` reads the folders as one heap of chunks, and writes records with the code of `get`. It is as fast as `cp` on large files, ten times slower on small ones, and takes about 130 MB for 200 MB as for 2 GB.

## Three choices

**It reuses adoption's search.** Finding the records that nothing lists is the problem that a purge already had: mark all that names and registers reach, read each small chunk that is left, and keep the manifests that no other names.
That search takes 8 bytes for each chunk, bears with made-up manifests, and tells a record from the half-built folders that an edit leaves. A second one would have to learn all of that, and would be run only after a disaster.

**Of an earlier version it writes only what the next has removed or replaced.** Whole versions would take the archive's size times the number of corrections: 60 TB again for one mended scan. Hard links do not exist on exFAT,
and would still cost an entry for each file of each version. With the differences each file's every state is written, and comparing two versions reads only the pages that differ. The price is that `NAME@N` is not version N as it stood.

**A file of two to four chunks needs its link.** A link holds up to four addresses itself, which saves a reader a round trip. So no chunk says that those belong together, or in which order, and nothing could verify a guess.
Folders and registers hold such links, so this costs only nameless files that were never listed. A manifest for each would change their links, and would not help what is already saved.

## Figures

Five nodes' folders with 1 MiB chunks, in memory (tmpfs), on ten cores shared with other tests, in a build at `opt-level = 1`. Three runs each, alternating with `cp -r` of the same files.

| records | `rescue` | `cp -r` | peak memory | peak with the first window, of 64 MiB |
|---|---|---|---|---|
| 10 files, 200 MB | 0.25 to 0.45 s | 0.21 to 0.22 s | 88 to 134 MB | 164 to 181 MB |
| 100 files, 2 GB | 1.92 to 1.95 s | 2.02 to 2.66 s | 108 to 132 MB | 345 to 610 MB |
| 20,000 files of 4 kB | 3.9 to 4.9 s | 0.38 to 0.48 s | 45 to 52 MB | 43 to 49 MB |

The first build's memory grew with the bytes, though only 64 MiB were on their way. Each chunk has a thread, and glibc keeps what each thread's arena has freed: with `MALLOC_ARENA_MAX=1` the peak was 93 MB.
The first guess was mimalloc, whose settings changed nothing. The window is now 16 MiB. With the wider one 2 GB took 0.84 to 3.0 s, so the best case has become slower.

A second run over the small files, which writes nothing, takes 1.9 s. By reading, that goes on listing 100,000 copies several times and on hashing what is there. It was not profiled, and no real disk was timed.

## The attack

By someone who did not write it.

| tried | result |
|---|---|
| Folders of running nodes, of killed ones, and on a read-only mount | Every file was right. |
| Two sections of 24 nodes, with 1, 5, 10, 20 and all folders | No wrong file. With too few it named what was missing, and exited with 1. |
| A withdrawal, a purge, and an undone withdrawal beside a backup from before the undoing | The first two were left out, and the third was written. |
| Versions 1 to 3, a re-founding, and 1073741825 and 1073741826, with and without journals | The newest and each difference were right. |
| 0.2.0 with 1 MiB chunks, and lengths on both sides of 16 KiB and 1 MiB | Every file was right. |
| An old backup beside a newer folder without its journal | **Version 2 was written as the newest, with no word of version 3.** |
| A second run with newer folders | **A removed file stayed in the newest version.** It is now moved to the version that last had it. |
| A second run with folders that know of a withdrawal | **The file stayed, and was not named.** It is now deleted and named. The search goes by the names on disk, as a listing ends at its first lost page, which at first hid the files after it. |
| A journal that cannot be read | **The note advised moving it away,** though a running node's may only have been read in mid-write. |
| A reader of 48 lines in Python, from the page's formats alone | It read names, indexed folders, a file with manifests, and 0.2.0. The page lacked registers, and the jump in numbers. |

For a signed version beyond a journal's word, the options were:

| option | verdict |
|---|---|
| Take the highest signed version | No. With sound journals, a draft that was never announced, perhaps a thief's, would replace the real one. |
| Take it if it is two or more ahead | No. A draft may have any number. |
| Compare its time with the journal's | No. Copies lose their times, and the version's is the publisher's word. |
| Keep the journal's word, and name and write the other too | Chosen. The folders cannot tell which is right, and the staff can. |

`get` passed over a file that is whole, so it never learned that the file is withdrawn. It now shows the source each chunk that it has hashed, which costs no further read. `rescue` then deletes the file.
It deletes only files whose bytes are exactly the withdrawn record's, and only if the folders have a sound copy of each chunk, so that `--include-withdrawn` writes them again.
The first version lacked the second condition. A reviewer had it delete a record's last copy, which might as well have been the archive's original. Only naming the file would have left a leak under the defaults.

## Why no fix can join an unlisted file's pieces

A chunk's stamp covers its address alone. So the files `A B c` and `B A c`, and the three files `A`, `B` and `c`, can leave the very same chunks' files. No reader of those can write the right one each time.
Files' times would be a guess, as chunks are sent side by side, and repair copies them in any order. To write every order is no way out: 1,000 loose chunks of 1 MiB have 10^12 rows of four.

What is saved now has a register's page or a bookmark. So this costs only records of 0.3.0, of the library before 0.6.0, and those that 0.4.0 never listed.
