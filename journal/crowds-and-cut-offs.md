# Crowds, crawlers, and readers who were cut off

A stress study found four ways in which a sound network failed its readers. Timing the other ways to read found two more.

## Figures

A gateway on two cores, `wrk` with 64 connections on two others, five nodes on loopback, and a busy machine. The runs alternated
between f194ada0 and all changes below together; none was timed by itself. `wrk` checks statuses only. Bytes were compared in the rows
of the crawler, the master and `get`, and once for each file read by path.

| cached, answers a second | before | after |
|---|---|---|
| 16 KiB by link | 50,400; 44,100 | 51,900; 56,100; 51,500 |
| the same in one earlier pair, on other cores | 73,900 | 91,100 |
| 16 KiB by path, among 1,000 files | 1,900; 1,750 | 27,000; 32,700; 28,600 |
| a text of 16 KiB | 670; 570 | 37,200; 46,000; 38,000 |
| a range of 16 KiB in a master | 35,900; 35,500 | 42,600; 38,100; 38,800 |
| a record's page, among 1,000 files | 2,160; 2,060 | 26,700; 21,800; 24,600 |
| 2 MiB, all from one address | 1,930; 2,130 | **1,660; 1,520; 1,630** |

| ms | before | after |
|---|---|---|
| a cached 2 MiB beside 1,000 connections of another address: median | 1,150; 660 | 6; 5; 5 (slowest 43) |
| a master of 64 MiB, uncached | 276; 287 | 248; 295; 215 |
| `get` of 16 KiB | 41; 29 | 32; 30; 30 |
| `get` of 1,000 such files, to memory | 304; 242 | 260; 275; 202 |
| `get` of the master | 351; 253 | 265; 290; 190 |

The aim of 80,000 small reads is **missed**: it was reached in one run of four. The kernel has 46% of the profile, and no function of ours over 1.4%.
Joining two middleware layers and boxing rare futures gave about a tenth, which is within the noise.
**One pair of `lab reads small` went the other way:** 30,100 before and 21,100 after, with 20 nodes and the readers on the same four cores, 88 and 95% busy. It needs repeating on an idle machine.

## Large folders

Each page scanned its folder, so 500 readers among 50,000 files got no whole page. Now they get 23,700 a second, and 3,000 readers 15,700 (one run).
Keeping finished pages would serve only a crowd on one record, and would go stale with each takedown. So the gateway keeps the folder, sorted, and judges its
manifests and the entries shown for each request. A folder that does not fit, from about 700,000 files by default, is still scanned each time.

## The processor

A limit on each address's connections or rate would refuse a campus behind one address while the gateway idles. Instead an address has two places for each thread in the runtime's queue.
**Cost:** one address that reads cached 2 MiB files as fast as it can gets a fifth less, 3.3 GB/s on two cores. That was not traced, and no other quantum was tried.

## Paths and texts

The profile of a read by path was led by sorting the folder to guess the next file, and then by decoding its pages. Both results are now kept.
The first is kept only for folders of up to 1,000 entries; larger ones still decode a page for each guess, and were not timed.
A text spent nearly all its time in the detection of its encoding, so each file's type is kept too.

## Stopping

The first signal frees the port and lets each connection finish its request. At first the gateway set no deadline, since any would cut off the slowest readers. The attack below changed that.

## `get`

Trying each failed read again for minutes would make every lost file cost minutes. Reading an earlier chunk again would show that the reader's link is up, but miss an outage of one section.
So `get` looks up the failed chunk's own section, and waits only while that is silent. It does not wait if the section answers while all of the chunk's keepers are away.

## A second developer's attack

Three faults were found. Each has a test that failed before its fix.

- **A reader who trickled held up a stop without end.** Leaving the deadline to systemd was no answer. A restart refuses new readers until the old process has gone, and the kill after 90 s
  skips saving the map and listing the last uploads. Transfers now get 75 s, which fits that default, and carries 64 MiB at 7.2 Mbit/s. Five minutes would save more slow readers, but let one of them shut all others out for as long.
- **A crowd queued for a folder that could not be read.** When the shared scan failed, the next in line began it again: 30 readers took 9 s to be refused where one read took 0.3 s. Now all who waited scan at once.
- **`rescue` kept withdrawn files** from an earlier run if their folder had a lost page too, as the loss hid the withdrawal. It now looks in such folders as well, which costs reading their files once more.
  As before, it does not look beyond the lost page.

What held: no kept page, folder or type served a withdrawn record or snippet, an old version, or anything with `--cache-mib 0`. A wrong guess was that a made-up link could swell the table of types; links are checked first.
By arithmetic, the decoded pages and orders, which are bounded by count, can reach 400 MiB with folders that are made for it.

Readers behind one proxy are not throttled. 500 connections read a cached 2 MiB, beside one reader, all from one address. `wrk`, five nodes and the gateway shared four cores of a busy machine.

| | answers a second | the reader's ms |
|---|---|---|
| f194ada0 | 1,790; 2,050 | 21 to 229 |
| now | 1,590; 2,080 | 39 to 284 |
| now, with `--trusted-proxy` (one run) | 1,880 | 8 to 23 |

By reading, a request on a connection that a proxy has last used for a crawler waits one turn in the crawler's queue.
