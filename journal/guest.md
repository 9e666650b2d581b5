# A good guest

A node waits for a disk that is unplugged, remakes a deleted `chunks/`, runs on a disk without permissions, and rests between slow reads of its scrub. It mends the first two by
starting afresh from its folder, as after a pause, so the protocol has no rule for them. Idle at full size it **misses** its aims of 0.2% of a core, 30 MiB and 2 KB/s.

What repair does to a slow uplink is in [uplinks.md](uplinks.md#uplinks-under-4-mbits).

## Disks

- **Starting afresh, and not mending in place.** With `chunks/` gone the catalog is wrong about every chunk, and a start reads it from the disk anyway. The node looks at its folder every two seconds.
- **Never with the invite.** An empty mount point and an invite make a new node at the same address. A process that is *started* so still does that, as it cannot tell it from a first start.
- **Missing files lift no limit.** Limits are files in the folder, and no file means no limit. So they are not read while the journal cannot be seen.
- **No permissions is a warning.** Most USB disks have none, and the key is that of one node, which the promises allow to lie. A probe file tells such a disk from a key that someone has exposed, which is still refused.
- **The scrub times its reads.** After one of over 4 ms it rests four times as long. Asking the system whether a disk spins differs on each, and says nothing of its owner's work on it.

The test unplugs a FUSE mount by killing its server. We ran a node on exFAT once, by hand. No real disk was pulled and none spun: the scrub's rest is tested on a paused clock only.

## Idle

    lab idle --dev '--nodes 49 --cache-mib 0' --chunks 117000

That is one section with 21,500 chunks on each node, but of 1 KiB, on loopback, and with no other sections to keep routes to. Traffic is UDP payloads, both ways together.
Each line is one run of two minutes, as medians of adults and of elders, on 32 cores that were far too busy.

| | load average | % of a core | MiB | KB/s |
|---|---|---|---|---|
| before the local page and the notice's lists, 13 elders | about 70 | 0.28; 0.39 | 28.9; 29.1 | 1.5; 1.8 |
| dc136b7, 19 elders | over 200 | 0.22; 0.33 | 31.4; 32.2 | 1.9; 2.4 |
| the aim | | 0.2 | 30 | 2 |

A profile gave 28% to the kernel, a fifth to walks over the catalog, and most of the rest to QUIC, handshakes and signatures, thinly spread. We dropped the largest walk (7%) and a thread that was started every two seconds.
**We could not show that this helped:** a network of the older build, with 19 elders, took 0.23% and 0.32% in the same two minutes as the second line. Why memory and traffic rose was not traced.

An elder costs more because it probes, and is probed, three times as often. Fewer probes would meet the aim, but a dead elder would [sit longer](elders.md#deaths-that-add-up), so we left that.

## The exact rules and bounds

These hold in 0.4.0. [docs/volunteers.md](../docs/volunteers.md) has what users need of them.

| | |
|---|---|
| The disk is unplugged, or fails a write. | The node says so in its log, keeps off the network, and carries on by itself once the folder is back at the same path. One that is *started* without its disk stops with an error, also with `--invite`. It knows by a note in your home, so where it has none, as in a container, leave out `--invite` after the first start. |
| `chunks/` has been deleted. | The node makes it anew, and fetches its share again. To take disk back, lower its capacity. |
| The disk keeps no permissions, as with FAT, exFAT and often NTFS. | The node runs, and warns that other users of the machine may read its key and open its page. On Linux, mounting with `umask=077` cures that. Avoid FAT32, whose folders hold only some 10,000 chunks. |
| It is a spinning disk. | The node checks 4 MiB of its chunks every 20 seconds. After finding damage it reads on, but keeps the disk busy for a fifth of the time at most. The disk never gets to sleep. |
