# An audit goes round in resumable rounds

`audit --record` notes each slice of addresses that it has found sound, with the date, and resumes from those lines. It counts every other slice again at the end, until repair stands still.
Audits and withdrawals keep the manifests that they have read in a file, and fetch only new ones.

## The problem

250 million chunks in eleven copies are 1,060 proved copies a second for a month. By reading, four things stood in the way. An interrupted count lost everything. Some slice is always waiting for repair,
so a count of weeks would always fail. A walk gave up at 14.6 million manifests, where 250 TB can have 50 million. And the report had no date. A withdrawal fetched every manifest twice.

| question | option | verdict |
|---|---|---|
| What to note | Every slice's result | In an outage the lists of short chunks would be tens of GB, and stale by the next run. |
| | **Only sound slices** | About 170 bytes each, and 11 MB for the target. Resuming and counting again are then the same code. |
| When to resume | In every `audit` | A script that audits after a fault would be told of last week. |
| | **With `--record`** | |
| The walk | Store its frontier, and what it has seen | Two more stored formats, of no use to a withdrawal. |
| | An index from each chunk to its parents | A withdrawal would open only the ancestors of what it covers. But its search for unlisted records marks all that is reached, and fetches every member's list first. Not built. |
| | **Keep the manifests** | No rule changes, as each is checked against its hash. A resumed run walks again, from its own disk. |
| Its memory | A table of all manifests on disk | 50 million random writes for each run. |
| | **Forget files' lowest manifests, 3.6 million at a time** | Only pages can multiply a walk, and those are still all remembered. |

The attack, by reasoning:

- *The auditor's link fails on day 20.* Every remaining slice is unheard at once, and the round would end with them. So such a round stays open.
- *One run cannot walk a name, and the next can.* The first run's slices were judged without that name's chunks. So each line has what was unwalked, and the round fails.
- *A kept manifest is lost from the network.* It is still due, and so counted as short.
- *The file keeps the names in a withdrawn folder.* What is taken down is removed from it, but freed pages are not overwritten.

A second attack, on the built code, let a short chunk's last copy vanish while the round waited for repair. If no name or register led to the chunk, it was then on no list, and **the round said sound** of 299 chunks
where it had seen 300. What a run has found short now stays due.

That first mend kept the report's list in memory, so a resumed run forgot it, and so did one run beyond the report's 65,536 chunks. Each slice's short chunks now go to the file `once-short`, which is synced.
Chunks that a name or register leads to are due anyway and are left out, and none is noted twice. So an outage costs at most 65 bytes for each unlisted chunk, and not the tens of GB feared above.

## Measured

Eight nodes and the audit shared four cores, on loopback, in the default build. Chunks had 1 KiB and six copies. One node was killed and started again about every ten seconds. One run each.

| chunks | time | copies a second | processor time for a copy | peak memory | verdict |
|---|---|---|---|---|---|
| 20,113 | 61 s | 1,980 | 0.33 ms | 51 MiB | sound |
| 80,222 | 60 s until it was killed, and 109 s from chunk 30,169 on | 2,850 | 0.32 ms | 58 MiB in the second run | sound |

**The target is 3,000 times larger, and the rest is calculated.** Its 2,750 million copies take 10 days of one core, and 11 to 16 days at the rates above. On home links the round trips decide: eight sections at once,
some eleven members in a slice, and four copies at each in 150 ms, make 2,300 a second, or 14 days. Members that are twice as slow use the whole month up, as a slice waits for its slowest.
Memory is bounded by eight slices (400 MB at worst), or before them by the walks (68 MiB for each of four names, and 20 bytes for each page), and 130 MB beside that. So 1 GB holds up to about 20 million folders.

A first withdrawal from the two archives took 1.3 and 1.8 s, and a second 0.8 and 1.8 s. So on loopback, with one manifest to 25 chunks, the kept file gains nothing that one run can show. Its gain is in round trips and traffic.
The files took 1.1 and 4.5 MB.

## What is left

- **A withdrawal still goes through every manifest,** from its own disk, and **still fetches every member's list:** 24 GB at 60 TB ([calculated](adoption.md#cost)), which is more than the manifests were. `--force` cuts the lists short.
- The members of other sections that have strays are found once in each run, so a long run misses later ones.

## The exact rules and bounds

These hold in 0.4.0. [docs/commands.md](../docs/commands.md) has what users need of them.

- At the end of a round, the audit counts again what was short, until repair has stood still for three minutes (`--patience`). So ordinary churn does not fail it. A slice that was found sound is not looked at again, however long ago the round began.
- If sections were out of reach, it fails but stays open, for 30 days at most, and the next run counts only what is left.
- `DIR/manifests` spares later runs from fetching the manifests again. It has the names of all files, and may be deleted between runs.
- A new round does not know what the last one found short, or two liars' invented chunk would fail every round. Like any new audit, it misses a chunk that no name or register leads to and no member remembers.
