# Sections stay apart when all their nodes return at new addresses

**Partly fixed.** Members now find each other. Sections may still take minutes to find other sections.

**Who found it.** An independent test of agreement.

**How it showed.** Without relays, all nodes but the founder came back from a power cut at other sockets. Sections stayed out for over three minutes, where two are promised (D149).

**Cause.** No member could dial another. An outsider passed a newer contact on only if it happened to look the section up at two different members.

**Fix.** A member that has moved and is cut off leaves its contact with each outsider that answers its lookups, and is told the last one left for its section (`node/introductions.rs`). It then swaps all contacts with that member.
No message has changed. An older outsider ignores the note.

**Tests.** `small_sections_whose_members_all_return_at_new_addresses_resume`: without the fix, 52 of 60 nodes are cut off after 90 s. At first it passed either way, as each node came back before the next had moved.
Its twin with two large sections passes without the introductions too. The script had failed four times of four, and passed its one run with the fix, after 95 s.

**Cost.** One short note for each outsider's answer while such a node is cut off, and up to 200 KB of memory. Whoever names a section falsely can spoil its introductions.

**What is left.** The routing tables have only dead addresses too, and a node asks a caller the way only once in 15 s. With 60 simulated nodes, a client that knew only the founder could not read every chunk after 90 s.
Expected to fail: `sections_that_return_at_new_addresses_soon_find_each_other`. It takes the script's place, as that no longer fails reliably.

Two ways were rejected unbuilt. If outsiders named those callers to lookups, or took them into their tables, one liar could put itself on every path to a section.
Untried: such a note makes the outsider refresh that bucket at once, and have the caller prove its section if the bucket is dead.
