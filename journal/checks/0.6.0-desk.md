# An independent test of the desk, `rescue` and nodes that move

Release builds on real processes, beside 0.5.0, on three cores of a busy machine.

## Found

| what | end |
|---|---|
| One changed bit in the first third of `chunks/notices` made `rescue` refuse every folder: "n and n are of different networks". 24 of 75 tried bits did that, and 0.5.0 rescued such a folder. No node wrote a rotten file again. | [Mended](../bugs/rescue-believes-any-journal.md#what-has-no-fix). |
| A program that saves files with the library's `put` and then publishes them, as it could with 0.5.0, now makes each a record. A withdrawal of their folder covers only its page, and a purge leaves the files. | Left. `withdraw` names each such link, and the changelog has the step, `draft()`. A bookmark cannot be taken back, and one that a version cancels would give up a link that somebody may hold. |
| A desk of 0.5.0 hands out a new stock without complaint, and those invites never work, even once it is upgraded. | The changelog's step now says so. |
| A node that has lost its journal joins again with a new key, which its desk takes for another node's. So the desk replaces its invite while it runs. | Left. It is the one replacement that the volunteer, or a thief of the word, could have whenever the node is off. |
| If `chunks/notices` is cut or missing, a rescue without any journal writes withdrawn files. | As documented. It says that takedowns may be unknown. |

## What held

- **The desk.** Used and unused words and a stock of 0.5.0 work, with old and new nodes, across the desk's upgrade. An old node with a new word is told to upgrade, and the word then works.
  A node that was killed at any of 15 system calls of its claim joined at its next start. So did one on exFAT, and one that had lost its journal, with the desk off. A lost folder's word was refused, and then replaced.
- **Earlier formats.** Both releases rescue the same files from the samples of 0.2.0, 9196d54, 0.3.0 and 0.5.0, and from fresh networks of 0.3.0, 0.4.0 and 0.5.0. Those networks also start in place, and their nodes write `chunks/notices`.
  The names of 9196d54 are called unproved, and the command succeeds. By reading, one whose last version had a race now fails for good, with both versions written whole.
- **Honest journals are proved.** In two sections of 14 to 16 nodes, each journal decided the same names as under 0.5.0: with late joiners, two checkpoints, a new steward's key, voided checkpoints, and two re-foundings and a merge.
- **A busy bucket without journals.** All 101 objects of six writers at two gateways came back under the name. Eight plain races left no rivals, as the loser goes on to the next number.
  Eight races with `If-None-Match` each did: `rescue` wrote both and failed, and one journal then decided. 0.5.0 wrote the refused object there, and succeeded.
- **`chunks/notices`.** 0.5.0's `rescue` and node pass over it. Counting copies by their names of 64 digits is unchanged.
- **Moves.** 20 nodes in two sections all came back at new sockets, and at each other's. The gateway read and wrote again after 9 s and 8 s.
- **The scripts** for bridges, a cut journal and a network share pass, as do the earlier ones for the desk and `rescue`, but for four. Two for NTFS and one for a large collection were not run, and the one for a read error twice got no further than its set-up with 0.3.0.

## Times

Milliseconds, the range of three alternating runs. The machine's load was about 100, so the releases cannot be told apart.

| | 0.5.0 | 0.6.0 |
|---|---|---|
| `/upload` of 4 KB | 38 to 62 | 32 to 47 |
| `/upload` of 20 MiB | 714 to 744 | 660 to 1,034 |
| `put` of 4 KB | 213 to 228 | 215 to 342 |
| `put` of 20 MiB | 683 to 806 | 764 to 864 |
| `rescue` of 1,000 small files and 80 MiB, 12 runs | 647 to 1,389 | 457 to 1,529 |

The library's save of three bytes takes 12 to 19 ms as a draft, and 30 to 34 ms with its bookmark, in a build that is not the release's.
