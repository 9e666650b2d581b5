# A purge is a copy first, and takes only what is named

A purge now saves all that it deletes, and can be undone until the staff delete that copy. It takes only the versions and links that a person names, and no date decides anything.
A link that is spared becomes a bookmark in the network, so no steward's folder has to be doubted.

## The problem

0.5.0 had four open bugs in which a purge lost data, after two rounds of guards. Each guard guessed: which folder is old, what a date means, whether nodes that are away had a record.
No search can prove that nobody holds a link. So the mistake stays possible, and what can change is its cost.

## The copy

| option | verdict |
|---|---|
| A plan for a person to read | Nobody reads 100,000 lines. |
| The whole record, shared chunks too | A stranger's folder that lists the collection would need terabytes to delete one page. |
| Only what is deleted, as a node's `chunks` folder | Chosen. `rescue` opens it unchanged. |

The copy has its own index, with each withdrawal and what was named. `withdraw --undo` takes a withdrawal off the folder's record, and a backup may never have had it, so the folder could not hold that.

**A hole in the plan,** found while writing the model for the random histories. Two boxes share `bagit.txt`. The first is purged, and the file is spared. Its pages are then gone, so nothing shows that it has the file, and the second box's purge takes that.
The first box could never come back whole. Reading purged pages from the copy fails when that lies in a safe. So a purge notes the addresses that it has left, in the folder and in the index, and later purges leave them while the copy exists.

## The undo

Nodes and gateways of 0.5.0 take a chunk again once the root's list lacks it, so no node had to change. But the withdrawn and the purged list are in two notices, and a node that has slept through the purge still has the bytes.
So every section first adopts a list that withdraws the chunks, and only then does the root sign. Until the undo has ended, other commands keep those chunks on the steward's list, and drop a root's notice that was stored and never sent.

The chunks come back under the steward's own grant, as the first may be revoked. That hid a fault, which the first test found: a second purge took those chunks for another grant's, and left them. The steward's own grants now count as every record's.

An undo that is repeated leaves alone whatever readers have been given since.

We first meant to delete the copy after an undo. A command that is killed at that point cannot be repeated, so only `--forget` deletes.
The second seed of the random histories then found a record with two copies, from before and after an undo, of which the model had forgotten one. Staff would too, so `--forget` now names the other.

## What it costs

One run each, with a folder of 103 MiB in 1,606 chunks, on five nodes. The build was unoptimised in part, and its four cores were busy with other tests, so these show only the proportions.

| command | seconds |
|---|---|
| `put` | 11.3 |
| `purge`, without its wait of 35 s | 5.0 |
| the same with `--no-copy` | 5.1 |
| `purge --undo` | 11.5 |
| `purge --forget`, after the undo | 1.6 |

We had hoped that the steward's code would shrink. It has not: about 970 lines went, and 2,250 came, with the tests in memory. The copy, its undo and the list of candidates are new work, and most guards have stayed.

## What is named

A strict reading would have `withdraw letters/box` name only the newest version. After any later edit elsewhere in the collection, an ordinary purge would then delete nothing.
So a path without a number names each version that has the very same link there, which is the same record. A path with a number, or with `--versions`, names no others.

A link used to be purged wherever it lay. But a thief can list an honest folder's link as his own. Versions and other records now spare against a link too, and the purge says which flag would name them.

A range covers its path whatever that leads to, as only withdrawn chunks can go. That replaced the lists of a folder's parts, which each purge had to note for the next.

The guards against an outage and for other grants' chunks stay. They also protect `--no-copy` and `--forget`, and moving them there would have saved no code.

## Old folders

0.5.0 kept spared links only in the folder, and had three kinds of doubt about whether a folder might lack one. With the copy alone, a backup would purge such a record, and its `--forget` would miss it too.
A bookmark is found by every search, from any folder. It needs a write, which a withdrawal must not wait for. So it comes last, and the next takedown repeats one that has failed.

## Adopted pieces

An adopted chunk that is a piece of a larger file may also be a small file by itself. [An earlier attempt](bugs/adopt-lists-an-unfinished-upload.md) guessed, and destroyed such files.
The guess now only hides, which can be undone, and the withdrawal names what it hides. A purge takes a piece only if `--links` names it.
