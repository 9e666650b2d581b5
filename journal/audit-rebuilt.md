# The audit keeps what it has verified, and looks again

The audit counts one slice of addresses at a time, and calls nothing short before a second look with a fresh map and fresh takedowns.
History that it could not replay stays in a backlog until it is replayed, or until every member says that an entry is gone.
It fails when no quorum confirms a section, and when any member shows a fork.

## The problem

Release 0.3.0's audit was wrong both ways.

| it passed | it failed |
|---|---|
| a section whose own nodes knew of a fork | 3,820 of 5,039 chunks, after one orderly leave |
| a section with no quorum | records that were withdrawn while it ran, as "missing" |
| an invalid entry behind a gap that a later walk had passed and forgotten | |
| a nameless record that every node had forgotten | |

One liar could also hold it up for hours, and it held every node's list: 60 million chunks would have taken 42 to 76 GB.
The failures on the right have one cause: the map and the takedowns were fetched once, and the count ran for minutes or days.

## Copies

| option | why not, or why |
|---|---|
| One whole section at a time | A section of 250 TB has a million chunks in 13 copies, which is over 400 MB, and a second look would come days late. |
| A window that ends where the first member's page ends | One liar with a dense list sets the size of every window. Members whose chunks lie far ahead send the same page again and again: about seven times the lists' bytes. |
| **Prefixes, divided into four while a member has over 8,192 chunks in one** | Chosen. Nodes already list by prefix. A split during the count is one more reason to divide. The prefixes that are left are all that a resumable audit would have to store. |

The attack on the chosen design, before it was built:

- *A liar always overflows, so the division never ends.* Asking for two members to agree would not stop two liars. So a list that overflows
  counts only if one of four random chunks in it has a publisher's stamp.
- *A dead member costs a timeout in every slice.* After two failures it is left alone for ten minutes.
- *A chunk that a split has left only in another section is in no list of its own section.* So each member is first asked what it has
  outside its section, and is then a guest in that section's count. A liar can be a guest everywhere, and cost each section what one slow member does.
  That remains.
- *In an outage nearly every chunk is short, and that list is the memory.* It keeps the 65,536 with the fewest copies, and counts the rest.
- *The chunks that names reach arrive in no order.* They wait in a temporary file, by their first twelve bits.
- *A second look that only asks the holders again would leave a withdrawn chunk's other copies uncounted.* So a changed takedown begins the slice again.

Peak memory of `audit --quick` on five nodes that 0.3.0 had filled with one collection in chunks of 1 KiB. One run each, on a busy machine.

| chunks | 0.3.0 | rebuilt |
|---|---|---|
| 31,069 | 58 MiB, 1.3 s | 53 MiB, 0.8 s |
| 93,073 | 96 MiB, 2.2 s | 56 MiB, 1.7 s |
| 186,077 | 149 MiB, 3.8 s | 60 MiB, 2.9 s |

The old audit grew by 615 bytes a chunk. The new one's 47 are mostly the temporary file's buffers, which are full at 17 MB. That is by reading: nothing larger was run.

## Histories

An entry can only be judged with its parent's state, so a verified range always begins at a bookmark. What has to be stored is the rest.

| option | why not, or why |
|---|---|
| Do not move the bookmark past a gap | Behind a gap that is never filled, no entry is replayed again. |
| Keep the entries behind each gap | Nothing could be forgotten. But some member is always silent, so a first audit of an old network would leave 16 GB in a cache folder. |
| Keep every hash behind a gap, and replay from all of them together | A stretch that one head's walk has ended at a merge looks like a fork when another head's walk finds it. |
| A stack of gaps for each head | A silent gap on one side of a merge blocks the other side. |
| Fail until the staff accept each gap | Every first audit of a network that is over a month old would fail, and the staff would learn to accept unread. |
| **Stretches that wait for their gaps** | Chosen. Each is replayed alone from its bookmark. Another walk passing by removes nothing, which was the old fault. It is in the bookmark's own file, so the two cannot disagree. |

At first a failed audit moved no section's bookmark, as an entry stops failing audits when it is half as old as nodes keep entries. That was
[wrong](#one-fault-left-all-other-sections-unread).

The deadline could not simply end a walk: on a slow link an old invalid entry would then pass. So after five minutes a walk gives up only on an entry that
two thirds of the members lack, and asks those who have given nothing first. After two hours it fails.

## A wrong guess

The rebuild was expected to be smaller. It grew from 2,435 lines to about 3,100: the slices, the second look, the guests, the registers and the deadlines are all new rules, and the tests of
slow links and silent members left nothing of the old ones to delete.

## The attack

### Forks that nodes did not notice

Two branches of 4 elders and 5 adults were made to meet, and the elders of the second were watched for an alarm.

| program | runs with an alarm there |
|---|---|
| 0.3.0 | 3 of 4 |
| with the roll call and `Response::Forked` | 1 of 4 |
| with the two rules below | 6 of 6, each on all 8 nodes |

The first guess was that the roll call had broken something. But the fault is older: a node looks up only a peer that claims a later generation. So the branch
that is behind raises the alarm, the one that is ahead never does, and at equal generations neither does. Which case a run meets depends on the handovers that each branch happens to need.

| option | why not, or why |
|---|---|
| A hash in the tip, or in each answer to a probe | It would also find branches with the same members. But it changes the commonest messages, and tells the branch that is ahead nothing. |
| Push the conflicting entry | The other branch has that entry already. The one that it lacks is a step somewhere in the sender's proof, which a lookup finds. |
| **A node with an alarm adds an empty note to each probe and answer, and the receiver looks it up** | Chosen. It needs no state, reaches nodes that come back later, and gives a liar no more than a false tip does. |
| **A member that calls the node a stranger, at the node's own tip, is looked up** | Chosen. Branches with other members have other digests of contacts, so they ask each other for contacts anyway. |

A sound network sends no message for either rule. Branches with the same members at the same generation remain unnoticed by nodes until one moves. An audit asks every member, and so sees both.
The cost: a fork that one node is shown, by a retired key too, now stops all of its section's writers and not only those who ask that node.

### One fault left all other sections unread

An invalid entry, or one that every member has lost, fails each audit until its own section has made 1,536 more. In a quiet section that takes months, while a
busy register fills another section's 3,072 entries in a day. The replay also ends at the first fault. So the others' entries were dropped unread, and `--keep` kept none.

After a fault that is no fork, the audit now replays each of the bookmark's sections alone, and moves those on that are sound. That fetches their entries twice, but only on a failure.
A section that has merged, or has a gap that may hide a merge, stays: if one side of a merge moved on alone, the other side's walk would later look like a fork.
A first audit has only the genesis to begin from, so it still keeps nothing if it fails.

### What held

- 24 random histories with splits, merges and an invalid entry in some, each audited six times while other entries were withheld (`tests/random.rs`).
- Bookmarks and `.gaps` files that 0.3.0 had written beside a paused node, with `--keep` and without. 0.3.0 also reads the new bookmark.
- A whole audit of nodes that run 0.3.0.

Little could be deleted. The count and the search for unlisted records now share the reading of a member's list. They do not share its pace: the search
gives the last three members seconds, which would make an audit call their copies missing.

## Left as it was

`status` still exits with 0 for an unconfirmed section, and marks it. It is a view and no verdict, and the staff need it most when a quorum is lost.
Release 0.3.0 documents that exit code, and scripts that watch the map through an outage, as the lab and the check of the promises do, drop the map on any other.

## Seen up to 0.4.0, and not mended

- **A first `audit` that fails keeps nothing,** and no failed audit keeps a section that has merged, has a gap or was re-founded.

## The exact rules and bounds

These hold in 0.4.0. [docs/commands.md](../docs/commands.md) has what users need of them.

One node can prove a section's history, but not that nothing has followed. So `status`, `audit` and `checkpoint` have a quorum
of each section's elders confirm its generation, as a write does. If none does within five seconds, the section may be out of date.
`status` and `audit` then mark it `UNCONFIRMED`, list its prefix under `"unconfirmed"` in their JSON, and warn on standard error.
`audit` also fails. `status` does not, so a script that needs a current answer must check that the list is empty.
A sealed section has no elders, so it is unconfirmed until its merge is done.

- A *gap* is an entry that no member gives. It is no failure if two thirds of the members say that they lack it, and it is old or was an absorbed side's:
  nodes drop entries after about a month, or after a day where a name or a register is busy, so audit daily. The histories are then `INCOMPLETE` (`gaps` in the JSON), and the entries behind the gap are checked
  only for certificates, links and conflicts.
- Later audits ask for the entry again (`open_gaps`), until they have replayed what lay behind it, or every member lacks it.
- Any other gap fails the audit, and the next one reads the same entries again. So does a section whose entries take over two hours.
  After five minutes, the audit no longer waits for an old entry that two thirds lack.
- What a failed audit has verified of other sections is not read again, unless it has found a fork, or those sections have a gap, a merge with another or a re-founding.

- Without a link, the chunks are those that any version of a name or any listed record leads to, and those that members have or remember
  having lost. One member alone must show the chunk's stamp. What no newest version has is not missed once it is withdrawn.
- Before it calls a chunk short, the audit looks again, with the section and the takedowns as they are then. It does not wait for repair, so a shortfall
  breaks a promise only if it is still there after three calm minutes.
- Without a link, it also fails if five adults of a section are silent, or all of a smaller one (`unheard`), or if it cannot read a name's manifests (`unwalked`).

Without a link, the audit counts a few thousand chunks at a time. It needs 33 bytes of the temporary folder for each chunk that a name or a register leads to: 8 GB for 250 million, so point `TMPDIR` at a disk.
For each of four names at once, it takes about 20 bytes of memory for each folder, and up to 70 MB for files' manifests. With a link it holds all of its chunks' addresses, and refuses over 16 million: audit the parts.
