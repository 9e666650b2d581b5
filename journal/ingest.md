# Writing fast

Writing was limited by the processor and then by the test machine's disk, and not by fsync, so we left the store alone. A second `put` of a
large folder asks the holders in bulk what they still have, which took 4.4 s for 100,000 files. A write still waits about 8 s if two of its
holders are dead, as going round them would break promise 1.

**The aims**, on 16 nodes and a gateway on 12 cores: 190 MB/s acknowledged for a minute; 1,000 files of 16 KiB a second; and
with a holder frozen, a p99 of at most twice the calm one. The final figures are in
[measurements.md](measurements.md#on-loopback). Those here are single runs of `lab loopback` on an otherwise idle
virtual machine, unless they say otherwise.

The TCP between near machines that is mentioned below has since been [removed](lanes.md).

## It was not fsync

We expected two syncs for each of seven copies to be the limit, and planned a group commit. Two measurements stopped that.

Ingest at 68395dc was 140 MB/s on disk and 152 in memory, at 83 and 76 CPU seconds for each GiB: all 12 cores were
busy either way. The profile was flat, and mostly QUIC, as every byte crosses it seven times.

A throwaway C program then did only what a node does with a chunk (write, sync, rename, sync the folder), in 16 folders on
ext4 without a journal. Files a second, once it was under way:

| | 16 KiB | 1 MiB |
|---|---|---|
| **as a node does it**, 256 and 64 threads | 11,300 | 1,800 |
| 16 files at a time with one sync of the folder, 16 threads | 10,900 | |
| the folder never synced, which bounds any sharing of that sync | 16,400 | 2,100 |
| `O_DIRECT` | | 1,700 |
| what the aims need | 7,000 | 1,270 |

So the store was left alone. A disk with a slow sync may well judge otherwise; we had none to try.

What cured the CPU was moving chunks between near machines to [TCP](lanes.md): 290 MB/s at 32 CPU seconds for each GiB,
with half of the cores idle.

## Then it was the disk after all

That lasted six seconds. Every run fell to 30 to 60 MB/s once about 12 GB had been written, and so did the C program, to
450 MB/s. The virtual disk takes that much quickly, presumably into its host's cache, and is slow afterwards. Seven copies
of 190 MB/s are 1,330 MB/s, and even five are 950, so no order of writing helps: putting the spares off would give 90 MB/s
at best (reasoned). The earlier figure of "139 MB/s for 6 s" had been too short to show any of this. We now report a minute
in memory, which is what the code can do, beside the figure on that disk.

That is not the whole story. Over 18 s on that disk Kubo wrote five copies of 170 MB/s, and in one run did not slow down at all,
where we had fallen to 46. Seven copies and a faster start use up the quick 12 GB sooner, but we have not shown that this
explains all of it.

## Small files are signatures

A third of all CPU time for 10,000 files of 16 KiB was Ed25519, against 22% in the kernel and 14% in QUIC. Each copy
checked two signatures, of which one, the steward's on the publisher's grant, is the same for every chunk. It is now checked
once (16b0133). By counting, that leaves 14 checks of 23 for each file.

**It made `put` no faster.** In the final runs `v0.1.0` did 1,296 files a second and the latest version 1,247, three runs each.
We had profiled all processes together, but the nodes have cores to spare; we did not measure the saving in their CPU alone.

- Building the signature library without overflow checks made a check 49 µs instead of 53. That would be 3% of the whole,
  so the checks stay on.
- Not built: receipts for many chunks at once, which would remove most of the rest. The aim was met without a new message.
- The likely limit is the client's one driver, which checks five receipts for each chunk: with nothing to send or store,
  `put` is only 1.2 to 2 times as fast.

## Towards 3,000 small files a second

10,000 files of 16 KiB, on 16 nodes in memory and eight cores, under the profiler: 653 a second, at 6.4 ms of the nodes' processor time for each, and 2.2 ms of `put`'s.
So eight cores allow 930, and 3,000 would need 26. Signatures alone, twelve checks and six signings for seven copies, are 0.75 ms (calculated), which would allow 10,000.
The nodes' profile is flat: 32% kernel, 16% signatures, 12% QUIC.

Two things changed in `put`. Receipts are checked on other threads than the driver's, through the cache of true signatures. And writes of small chunks that begin together ask each holder
in one call what it lacks, which leaves five calls of ten for a new file. To skip the offers without asking would be simpler, but a resumed `put` would then send chunks twice.

Three rounds in turn, with one release build, on the same eight cores without the profiler:

| | files a second | ms of processor for each: nodes | `put` |
|---|---|---|---|
| neither | 987, 945, 1,037 | 5.3 to 6.0 | 1.8 to 1.9 |
| receipts on other threads | 878, 941, 944 | 5.9 to 6.6 | 1.9 to 2.1 |
| **and asking in bulk** | 1,257, 1,368, 1,206 | 4.2 to 4.7 | 1.2 to 1.5 |

The first change loses 7% here, as all cores are busy anyway. It stays because five checks would take four fifths of the driver's time at 3,000 a second (calculated). Its gain with cores to spare is unmeasured.
**The aim is missed:** at this cost it takes 18 cores, and no run had so many. On fewer it needs many chunks in one call, under one receipt.

## Writes that wait for seconds

[v0.1.0.md](v0.1.0.md) found writes of 5 to 9 s when nodes failed, and no cause. It is promise 1. Those runs took *two*
nodes down, and a chunk that has both among its holders cannot get four receipts until they are removed. One frozen node,
also an elder, costs nothing: the client asks all elders itself, so there is no gatherer to wait for.

In the simulator, with 16 nodes, 50 writes a second and two elders frozen, ten seeds at each of two round trips:

| | removed after | the last stalled write ended after |
|---|---|---|
| a stalled write looks for new holders with its retries, up to 2.5 s apart | 7.2 to 7.8 s | 9.3 to 10.5 s |
| **it looks four times a second** (eeaad16) | the same | 7.5 to 8.7 s |

The seven seconds remain. Sending to a spare instead would break the promise, which names the holders. Removing nodes sooner
would evict those on a bad home link, and a slow write harms no reader. Tests: `scenarios/writes.rs`.

## A folder of 100,000 scans, again

Random files in one folder, on 16 nodes in memory, on a machine with a load average of about 50.

**Only the new files?** Pages of a folder were filled greedily, so one name more shifted every later page, of about 170. Now a page
ends at the name with the least hash in its second half (3bdb362), and five more names change at most ten pages. Pages are
three quarters full on average, and folders of several pages got other links than before. Old links still read.

**Sooner than the first time?** We had argued that [resuming needs no state](files.md#resuming-keeps-no-state). For 1,000 files
of 2 MiB that holds, as a second `put` took 1.7 s. But receipts cost the same for a chunk of any size:

| | first `put` | again, with five more files |
|---|---|---|
| every chunk is offered, and gets fresh receipts; files of 1 KiB | 64 s | 52 s |
| **the last link's chunks are asked after in bulk** (42b0321); files of 16 KiB | killed at 25 s, then 69 s | **4.4 s**, and 1.1 MiB sent |

A list of files' times and sizes, as backup programs keep, would also spare reading them. But it would give out a link
whose chunks may be lost, and saving again is what an archivist does about a loss. So `put` notes only the last link,
reads every file, and skips a chunk only if it was saved then *and* four holders still claim it. What that gives up: a holder
claims a damaged copy until it is read or scrubbed. Hence `--recheck`, and folders under 1,000 entries always get receipts.
At first holders answered from memory, and a second `put` said "Saved" for files that had been deleted under running nodes. They
now look at each file and its length. That was not enough, and [the shortcut is gone](bugs/saved-without-receipts.md).

That trial also found [a starved endpoint](bugs.md#on-real-processes), by `put` growing to 1.1 GB.
