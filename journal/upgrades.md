# Upgrades

Two programs use the newest protocol that both speak, and a release speaks its own and the one before. A node's folder is converted in one
transaction when a newer release first opens it. A section starts on new rules at an entry of its own history, once all of its elders and four
fifths of its adults know them.

In 0.2.0 a new protocol number meant a new network and a new upload. Volunteers upgrade over months, or never, so two releases must share a
network for long. [docs/upgrades.md](../docs/upgrades.md) says what staff and developers do. The options below were reasoned, and only the chosen
ones were built and run.

| question | option | verdict |
|---|---|---|
| Messages | Self-describing, with optional fields. | Larger, and two encodings of one value would have different hashes and signatures. |
| | **Translate at the connection.** | Chosen. The state machines see one form, and the old one is deleted a release later. |
| Folders | Convert a copy, and keep the old one to go back to. | A node that went back would have forgotten its votes, and could vote twice. |
| | **One transaction, and no way back.** | Chosen. The price is that a bad release must be mended by a later one. |
| Rules | A date. | Validity must be pure, and clocks differ. |
| | An order of the root key alone. | It could stop each section that lacks a quorum of upgraded elders. So the root can only end the wait for adults. |
| | When a quorum of elders knows them. | One crash or one liar in that quorum would then stop the section. |
| | **When all elders and four fifths of the adults do.** | Chosen. An ordinary handover unseats the others first. With a lower share, the seats would be that much cheaper to capture. |

## The run

`testing/upgrade/run` is scenario 50, with a second build that differs in a message, a stored format and a rule. One run, on a busy machine:

| | |
|---|---|
| Converting an elder's folder | cut short at each of its 16 syncs, and its votes were kept each time |
| Nodes upgraded after each of three storms | 25 of 50, 45 of 50, 51 of 51 |
| The sections' rules then | all old, all new, all new |
| Faults | 57 kills, 6 pauses, 6 leaves, 2 rounds of joins |
| Entries meanwhile | 18 handovers, 6 splits, 6 merges |
| Writes saved; reads with the right bytes | 921; 2,729 |
| Reads answered "unavailable" | 211. The load also asks for chunks that were never saved. |
| Violations | 0 |

A second run, on later code, ended with 60 of 60 upgraded after 66 kills, 937 writes and no violation.

A third was of 0.3.0 and protocol 4, at 8f69dae with the fix of W29. The conversion was cut short at each of its 16 syncs, and the whole network was restarted. After the three storms 21, 38 and 42 of 42 nodes
were upgraded, under 48 kills, 6 splits and 6 merges. 920 writes were saved, and there was no violation.

## What is not shown

- The next release is made up, and small. Nothing has changed the encoding of an entry, which takes two releases.
- `testing/upgrade/run` needs a second build, so `.ci/run` leaves it out, and `next.patch` can go stale unnoticed until it is run. The simulator's
  scenarios in `upgrades.rs` and the conversion's own tests do run there.
- What a node runs is its own word. A liar can claim a release that it lacks, and is then a silent elder like any other liar.

## A real upgrade in place of a made-up one

Until protocol 5 there was no release to upgrade from, so a patch made one up, and CI checked only that the patch applied. Now CI builds 0.3.0 from the history, and upgrades its networks.
The patch is gone. With it went the only example of a translated message and of a step in `STEPS`; `git show bbedf5e5:testing/upgrade/next.patch` has both.

**Two builds say format 4.** Between `9196d54` and 0.3.0 a header and a state each gained fields, and nobody raised the number. A node of 0.3.0 failed to decode the older head, took that for damage,
and told its owner to delete the journal, which holds the key and the votes. A network whose owners obeyed was gone.

The cause was one line: a value that did not decode became `Corrupted`. But redb checks every page when it opens the file, so such a value is sound, and another build's. It now has an error of its own,
and no error advises deleting a journal. To touch nothing, a folder without a mark is first looked into as a copy in memory. Every folder of 0.3.0 has a mark unless it is a copy, so an ordinary start pays nothing.
Raising the format's number would not have helped, as the folders that need telling apart are already written.

The first run under faults used 0.3.0's own lab and judge. Every read and write held, but that judge knows no registers, and called their two versions forged. So the run uses this tree's lab, and
the last release's clients are its gateway there, and its `get` and `put` in the system test.
