# A mirror in plain files

A mirror works out what each of its folders should hold from the versions alone, and keeps that in an index with a set of *pending* paths.
It believes nothing of a pending path, hashes what lies there, and moves what is wrong to a shelf where a file's name says what its bytes are.
So there is no log of moves to replay, and a kill at any step is safe for one reason.

[A later change](mirror-keeps.md) has made it independent of the network for what it has.

## The problem

The README says not to keep the only copy in the network, and nothing kept a second one current. An independent test renamed a folder, withdrew two files and repeated `get`: it kept all of them.
`get` also takes only one version, so an archive that left would break its citations. `rescue` keeps history, but needs the volunteers' disks.

## Options

These were reasoned, and only the last was built.

| | why not |
|---|---|
| Run `rescue` on the live network each night. | It hashes all that it finds: 3.5 days for 60 TB at 200 MB/s. It also deletes what is withdrawn, so a stolen key could empty the copy. |
| Replay each version's differences as moves, with a log. | A version whose folder is withdrawn cannot be compared, and must be filled in when the withdrawal is undone, perhaps many versions later. Each such case needs its own steps, and each step its own recovery. |
| Keep files by their hashes, and make the folders of links. | exFAT has no links, and a withdrawn file would still lie in the folder that is served. |
| **Plan each folder from the versions, and settle the pending paths.** | Chosen. It hashes a moved file twice, and a changed file is absent for a moment. |

An undo, an outage that ends, a deleted index and `--verify` then all do the same thing: they make paths pending, or have a folder planned again.

## Smaller decisions

- **Files are written by `get`'s own code,** into the private notes, and renamed from there. So no half file is served, and none has to be sought among a million.
- **An index from chunks to paths** finds what a new withdrawal touches without a read. A withdrawn *page* has the whole of `NAME/` planned again, which reads all its pages and no file. That is rare, and spares a second kind of plan.
- **Withdrawals do not fail a run,** as they fail `get`. A timer would fail every night for ever, and hide real failures.
- **`LEFT-OUT.txt` is part of the rule for finding a file.** Without it, the citation of a withdrawn file would lead to its later correction, as if that were what was cited.
- **`--erase-withdrawn` goes by each file's own chunks,** and by no note. So it never deletes a user's stray file, or a rotten one.
- **No file is deleted from the shelf unasked.** At first one was if the mirror had its bytes at another path, as outages leave such twins. [An independent test](checks/0.6.0-mirror.md) showed that this also took a withdrawn folder's shared files, and the owner's own copies, without a word.
- **A mirror does not follow a re-founding that undoes its versions.** That is when it may have the only copy.
- **Equal files are hard links** if one is there already. So a renamed folder costs no traffic and no room.
- **A file keeps its whole path on the shelf.** At first it kept only its name. After a thief's purge, which no undo may end, the mirror would have had all the bytes and no folders.
- **The shelf must be on the same disk.** A move across disks is a copy and a deletion, with states in between. So the top of a disk is refused, and that of a second mount of the same disk.
- **Names are looked up in their folder's listing,** and never by asking for the path. That one rule covers disks that ignore case or accents, and symbolic links.

## What is not in proportion to the change

A run that changes anything writes all of `SHA256SUMS` again, and lists each folder that it touches. Every run reads the lists of takedowns, and its own list of versions.

## Figures

[docs/performance.md](../docs/performance.md#mirrors) has them. In the `edit` profile a first run of 30,000 small files took 11.2 to 12.8 s against `get`'s 7.8 to 9.4, and of 8 large ones 0.70 to 0.92 s against 0.49 to 0.76, on three cores that it fills. It reads each file back for its SHA-256, renames it once more, and writes its rows.
A profile showed no one hot spot, and much switching between threads. Dropping one of the two extra hand-offs for each file gained nothing that the noise let us see. Not tried: hashing while the chunks arrive, and spreading the incoming files over several folders.

## Tests

`no_edits_withdrawals_outages_and_kills_lose_a_file_or_leave_a_wrong_one` stops runs dead at a random change to the disk, and judges by what a reader of the network gets for every path of every version. `MIRROR_SEEDS` sets how many seeds it tries.
It found two faults of the first draft. A pending file whose folder had been settled was not looked at again. And a run that failed early rewrote `SHA256SUMS` without the files that it had not yet judged, which after `--verify` are all.
250 seeds passed on ext4, and 24 on exFAT. Power cuts and Windows were not tried.

## A rotted index

redb checks its checksums only after a crash, and panicked on a page that had rotted. Catching the panic would miss rot that still parses, and checking the whole index at each start would make a run with nothing new as slow as the mirror is large.
So the index's file gives each block a checksum, which is checked as redb reads it (`mirror/checked.rs`). A commit then needs two phases, and so one more sync: with one, redb would read blocks that a crash has left unwritten.
A run that meets damage fails, and names the file to delete. It does not delete it by itself, as rot there is a reason to look at the disk. A test with 40 seeds flips, zeroes, overwrites, misplaces and cuts the index.
