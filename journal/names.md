# Names and versions

A name lives in the state of the section that owns its address, and points to the newest of a chain of signed versions. An edit rewrites only the manifests
on the way to what changes, so it needs nothing else on the disk. A gateway has its names confirmed in the background, so no reader waits for a quorum.

## The problem

A link means the same bytes for ever. So adding one batch read the whole archive again and changed every URL, a citation never led to a corrected scan,
and a lost link was a lost collection. An unmounted subfolder silently dropped 20,000 files from the new link.

## Decisions

Only the chosen option of each was built, so the others have reasons and no numbers.

**The section's history decides a race.** A signed pointer with the highest number, as in IPNS, needs no quorum. But two publishers can then both sign number 8, and one's
work is gone without a word. The price is that a section without a quorum takes no versions, as it takes no writes.

**The state keeps only the head,** and 1,000 heads take 110 KB. The versions are chunks, linked as a skip list, so a cited one is found in log n reads.

**The elders store the record too.** A publisher that announces a record and never saves it would cut the name off from all its earlier versions.

**An edit gives the link that `put` would.** Pages are packed again from before the change until one ends where an old one did. So a rescan of the whole archive can be
compared with a version by its link, and `diff` passes over whatever two folders share.

**The loser of a race goes on by itself,** from the winner's version, unless that has changed the same path. Asking each time would stop scripts that fill different boxes.

**A folder takes the place of what is at its path, and is never merged into it.** With merging, a corrected bag would keep files that its manifest lacks. So each
change prints what it removes, and a large removal must be confirmed. An archivist who put two new pages into a book's folder still lost its six others from that version,
so `--add` now merges, and a folder that removes anything points to that flag. The default stays, as scripts rely on it.

**A gateway confirms every 2 s, and calls a version the newest for 5 s.** After that it redirects to the last version that it saw. With two of four elders frozen, reads by
name took 1 to 15 ms throughout, and were redirected from the fifth second on. A gateway that started meanwhile redirected too.

## Adding 1,000 files to 10 million

The aim was at most 5 s more than saving them alone, in under 200 MiB. `lab large`, and with `--per-folder 10000000`: files of 4 KiB, five nodes on loopback with their
folders in memory, a debug build, and the machine overloaded about four times over. Each `put` starts with only the ticket. The collection is manifests alone.

| the collection | alone, s | `--into`, s | alone, MiB | `--into`, MiB |
|---|---|---|---|---|
| 10,000 folders of 1,000 | 1.64, 1.40, 1.66 | 1.57, 1.80, 1.65 | 60 to 71 | 61 to 67 |
| one folder of 10 million | 0.90, 1.15, 1.04 | 1.31, 1.26, 0.94 | 57 to 63 | 57 to 69 |

So it takes at most 0.41 s more. It was not measured on home links, where its dozen or so round trips would cost more.

## Under faults

    lab run --parameters "--elders 7 --split-at 10 --merge-at 8" --nodes 24 --rounds 2 --storm 45 --rate 10 --name-rate 3

At 43b0475 that had 39 faults, 7 splits and 5 merges. 77 versions were decided, 50 races lost, 34 publishers killed, and names moved to another section 15 times. The checker found no violation.
Nor did `sim names` in 210 seeds, from 500 and from 1000.

## What failed

**A decided version's record could not be read** (`SIM_SEED=102` and 107, in `s49` at f74e87c). That scenario's publishers do not save their records, which the commands always do. The elders
had the record, but waited 4 s before they handed it to its holders in the other half of the split. They now do so at once. Test: `a_record_that_its_publisher_has_not_saved_is_handed_over_at_once`.
Of seeds 100 to 130, five still fail that scenario's last line, which only demands that each side wins often: `SIM_SEED` makes its eight runs the same.

**Two publishers both won.** The checker found two `restore`s, with one grant and in the same second, that both printed "Published maps@10". They had signed the very same record, so nothing was lost.
The time in a record is now in nanoseconds. Test: `of_two_who_make_the_same_change`.

**A version was refused, and then decided** (`sim names --seed 549`). It was sent 67 ms after the one before it was decided. The elders that refused it were one entry behind, and so was the client's map.
A refusal now counts only once a quorum has confirmed its generation. Test: `a_refusal_by_elders_that_are_behind`.

**A gateway ordered what it had seen by generation alone** (by reading). After a false map it would have served the false version for good. Test: `a_version_from_a_false_map_goes`.

## Limits

- Nodes never look into a version's link. That all of it is saved first is the publisher's doing, and `cp` of a link reads only 16 of its chunks.
- `ls` gives a folder in the order of its names' bytes, as it streams. Only the readers' pages are in natural order.

## The exact rules and bounds

These hold in 0.4.0. [docs/commands.md](../docs/commands.md) has what users need of them.

- **`--add`** puts a folder's files beside those that are there, at every depth. It replaces a file of the same name, and removes nothing: it fails if a file and a folder would share a path, or if it would add a second spelling of a name.

- **A version is announced only once all of its chunks are saved.** So `cp` reads every chunk of what it copies and gets fresh receipts, which takes about as long as a `get`. It refuses what has been taken down.
  `restore` does the same for whatever the newest version lacks, but passes over what has been taken down. What the newest version has already is not read again.
  With a path, it refuses a part that has something withdrawn in it until that is purged, as `mv` does.

- **After 500 versions in a row,** a name takes one a second, or one in 30 s while its section runs protocol 4. Every member of that section downloads each version's entry, so
  batch changes where you can. A name ends at 16 million versions, and audits and purges read them all.
- **The newest version is confirmed by a quorum.** Without one, `get`, `audit`, `diff` and `ls` of a bare name fail, and say which version was last seen. `NAME@VERSION` needs no
  quorum. `log`, and `ls` of all names, only warn.

- **rclone** compares only lengths and dates, so it gets a `Last-Modified` between 1980 and 1997 that stands for the content. No other program gets that header,
  so a caching proxy must pass rclone's requests on.

The gateway has a quorum confirm its names every two seconds, in the background. **No request for what exists waits for that,** and the newest version lags by five seconds at most.
The commands that publish wait so long before they announce a version, so whoever has been told of one finds it at every gateway.

| the name's section | newest version | a version that has been seen | a later one, or an unknown name |
|---|---|---|---|
| confirmed within five seconds | served | served | 404 once the next round has confirmed that, which takes up to two seconds |
| not confirmed | 307 to the last version seen, `no-store` | served | 503 |

A name never goes back to an earlier version, unless a re-founding has undone versions. The log then says how to bring them back. The number of an undone version gives 404, and is never given to another. A gateway follows 64 sections at most: its
collection's, then those with names, the latest asked for first. So with names in more sections than that, a reader of a quiet one is redirected at first.
