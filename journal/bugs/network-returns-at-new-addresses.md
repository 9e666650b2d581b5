# Sections stayed apart when all their nodes returned at new addresses

**Who found it.** An independent test of agreement.

**How it showed.** Without relays, all nodes but the founder came back from a power cut at other sockets. Sections stayed out for over three minutes, where two are promised (D149).

**Cause.** No member could dial another. An outsider passed a newer contact on only if it happened to look the section up at two different members.

**Fix.** A member that has moved and is cut off leaves its contact with each outsider that answers its lookups, and is told the last one left for its section (`node/introductions.rs`). It then swaps all contacts with that member.
No message has changed. An older outsider ignores the note.

**Tests.** `small_sections_whose_members_all_return_at_new_addresses_resume`: without the fix, 52 of 60 nodes are cut off after 90 s. At first it passed either way, as each node came back before the next had moved.
Its twin with two large sections passes without the introductions too. The script had failed four times of four, and passed its one run with the fix, after 95 s.

**Cost.** One short note for each outsider's answer while such a node is cut off, and up to 200 KB of memory. Whoever names a section falsely can spoil its introductions.

## The routing tables

Members then found each other, but sections took minutes to find other sections.

**Cause.** Stored routes were trusted until their turn came, which is minutes. And a node asked the way only of a caller, though nobody could call it.

**Fix.** Without relays, a node that has other sockets trusts none of its routes. It looks lost buckets up by itself, and leaves its contact with those who answer. They test their routes to its part,
and if one is silent, have it prove its section. As before, only proved members and their answers get into a table, so a liar cannot put itself on every path.

**Test.** `sections_that_return_at_new_addresses_soon_find_each_other`, which was an expected failure. In these runs, three new clients that each knew one node read 20 chunks each, from 90 s after the return:

| nodes, sections | runs | runs with a failed read: before | now |
|---|---|---|---|
| 60, about 6 | 20 | 6 | 0 |
| 200, about 20 | 6 | 6 | 0 |

This part was run only in the simulator.

**Cost.** A node that moves alone makes about two calls for each route at once. A stranger's note can have a live route refreshed every 15 s, within the table's pace of one in 5 s, and cause one lookup in 5 s for a silent route.
