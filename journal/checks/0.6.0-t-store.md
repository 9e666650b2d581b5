# An independent test of bundles, shared syncs and the rules for very many chunks

It covers [small-files.md](../small-files.md) and [full-nodes.md](../full-nodes.md). No chunk was lost or wrong, and no receipt was found to come early.
The machine's load average was 200 to 330 on 32 cores, so only the simulator's times mean much.

## Found and mended

**Bundles made spares late on slow links.** A bundle of 256 KiB got as little as 8 s, was given up half sent, and its source then rested. No scenario
saw that, as those on slow links have weighted chunks, or chunks that fill a message. A bundle is now no longer than what its source has just sent in a second, or than 20 KB.
So scenarios with chunks of up to 1 KiB run as before.

| simulated s until all 11 copies are back: 3 of 20 nodes die, with 1,500 chunks of 16 KiB | no bundles | full bundles | now |
|---|---|---|---|
| uplinks of 50 KB/s | 80 | 152 | 80 |
| uplinks of 15 KB/s | 218 | 536 | 218 |
| downlinks of 100 KB/s | 70 | 140 | 70 |
| downlinks of 30 KB/s | 174 | 474 | 174 |
| an owner's limit of 10 KB/s up | 296 | 310 | 296 |
| home links | 28 | not run | 28 |

The price: a node that is short of processor time gets smaller bundles too. For 3,000 files on loopback the nodes made 1.5 to 1.9 calls a file, and 1.1 to 2.6 before.
The last spare came 3 to 15 s after `put`, and 1 to 5 s before. But the mended build was not optimised, so that needs a quiet machine.

**The running totals were never checked against a walk.** The check was a debug assertion, and every profile turns those off. It now runs whenever a simulation
lowers the threshold for large nodes, and has found nothing.

**With over 33 million chunks no comparison would have ended,** as its 1,024 stages would have used up its steps. There are now at most 256. This was found by reading.

## The rules for large nodes, in the simulator

`sim large` is `sim cramped` with a threshold of 24 chunks, and `SIM_SHORT_WALK=24` lowers it for any scenario. Without these, no seed moves. Six seeds of `sim large` pass. So do
133 scenarios of `deleting`, `displaced`, `full`, `leaving` and `strays` at 24, and 38, mostly of `abroad` and `capacity`, at 8. Two fail with a lower threshold:

- `only_the_farthest_copies_are_deleted…`, at 8 and 64. The nodes get other addresses, and its node then trims, which changes the ranks that it compares. Seed 2 fails so at the real threshold too.
- `two_full_holders_are_not_flooded…`, at 24, on all five seeds tried. It sees 107 to 117 chunks sent in three hours, and allows 100. Probably that is because its one batch becomes five. We did not trace it.

## On real processes

These ran the build before the mends.

| trial | result |
|---|---|
| 14 nodes, half of 0.5.0; 4,000 small files and 60 large, by both releases' `put`; two nodes killed | Every chunk got back to 11 copies, and the audit was sound. The logs said eight times that a node was cut off, and then that it was not; we did not find out why. |
| 14 nodes of 26 MB with `--upload-limit 300kB`, filled with files of 16 KiB | A clear refusal at the end. No chunk had under five copies, and the first folder read back. |
| 8 nodes with 55,000 to 122,000 chunks; capacities at 88%, extra copies, a restart, a join and a leave | Nodes trimmed to 78 or 79% once others covered the rest, deleted down to 92%, and grew again. No count showed a chunk under five copies, and all files read back. The join and the leave took 80 s each. A full `audit` had not ended after 400 s. |
| Repair of 40 MiB over 2 Mbit/s, with 200 ms and 1% loss | 67 s, as with 0.5.0. Then `put` saved 600 small files in 15 s, as 0.5.0 did. One run each. |
| Files of 3 MiB after 1,000 small ones | Saved and read back. That the window opens again is only by reading: a large chunk never counts as queued. |

## By reading only

A group's receipts wait for the folder's sync, and a failure of any sync since before its first rename fails them all. Companions go only to members, are never withdrawn ones,
and count against the owner's limit and the month's traffic. A standing trim deletes nothing, as each copy still needs its proofs.

`put` compares small writes with the fastest that it has ever seen. If its link later becomes much slower than 0.5 s, the window stays at 64 chunks for the rest of that run.

## Not tried

Power cuts, spinning disks, Windows, mixed homes, and reads beside the pauses for packets. No plant shows that the new scenarios for large nodes would catch a fault.
