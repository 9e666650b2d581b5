# Reports confirm the map

`status`, `audit` and `checkpoint` have each section's generation confirmed by a quorum of its elders, with the round that writes use.
Where no quorum answers, `status` and `audit` still report and mark the section as unconfirmed, and `checkpoint` refuses.
A node that has just started goes on giving out the map that it has.

## The problem

An independent check rolled an elder back from generation 5 to 3 and paused all other nodes. The elder never confirmed, so no write was
acknowledged. But it answered lookups, and a fresh `status` printed generation 3 with no warning. A proof shows that a generation
existed, not that it is the latest. `a_map_from_an_old_disk_is_never_shown_as_current` repeats this.

## Options

- **A starting node withholds its map.** Not built. It cannot wait for ever, as a section without a quorum must stay readable, and a
  reader needs the map to find the bytes. So the stale answer would come 3 s later, and a network that restarts as a whole would be
  unreadable for up to 3 s more. Nor would it help against a node that is cut off without a restart, or that lies.
- **`status` and `audit` fail without a quorum.** A lost quorum breaks no promise, and it is when an operator needs the map and the count
  of copies most. Scripts that watch such a section would stop working. So the exit codes stay, and the JSON has `unconfirmed`.
- **Confirm, and say so if that fails.** Chosen. The round also follows the elders to a later generation, so a stale answer from one
  node is corrected whenever a quorum is there.

## Cost

`status --json` with an empty map folder, on `dev --nodes 300 --elders 7 --split-at 8 --merge-at 7` and `dev add 500`, which gave 64
sections. Development build, five runs each, on a shared and overloaded machine of 32 cores.

| | seconds | processor seconds |
|---|---|---|
| before | 0.26 to 0.49 | 0.4 |
| confirming, on one thread | 1.05 to 1.49 | 1.1 to 1.4 |
| confirming, on all threads (kept) | 0.33 to 0.50 | 1.2 |
| three elders of seven dead in every section, before (one run) | 6.4 | 0.6 |
| the same, confirming (one run) | 13.5 | 2.1 |

The cost is a handshake with each elder. 400 sections of 13 elders were not measured: in proportion they need about 10 more processor
seconds. Rounds run 32 at a time, and one that has waited 2 s lets the next begin. So a few sections without a quorum add 5 s, and all
400 would add about 30 s.
