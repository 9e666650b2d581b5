# A restored desk gave a key twice

Found by a reading of the journal and the manual, at 71c9db53.

**How it showed.** A desk that was restored from a backup handed out invites whose nodes were off, so two volunteers had one key, and could get each other banned.

**Cause.** All that it knows of what it has handed out is in the same folder as the stock.

**Fix.** The folder notes what tells it from its copies, as a node's does. In a copy, the stock is moved aside. To refuse to start would also have stopped those who have yet to claim their keys.

**Still open.** A restored image of the disk looks the same. A thief of the stock has the keys of those who enrol later: [the fix](../desk.md#binding-on-first-use) needs a new kind of join, and was not built. Nor can a desk tell one visitor with many addresses from many.

**Test.** `a_desk_that_is_restored_from_a_backup_gives_no_invite_twice`. `a_thief_of_the_stock_cannot_vote_as_a_volunteer_who_enrols_later` is expected to fail.

**Cost.** After a move to another disk, or a new mount of a file system that makes up its files' numbers, staff must move the stock back.

**The attack.** An independent test of this fix restored the files into the existing folder, whose id had been noted. The mark is now a file that has its own id, and is made anew for each invite. A copy from before the desk's first start still looks like a new desk. It now skips the seats whose departure a section remembers, and its first visitor waits up to 25 s for that news (`a_copy_from_before_the_desks_first_start_skips_the_seat_of_a_node_that_is_off`).
Sections remember only 32 generations, so `a_copy_from_before_the_first_start_gives_no_key_of_a_node_that_its_section_has_forgotten` is expected to fail.
