# A restored desk gave a key twice

**Closed in 0.6.0 for keys,** as [each node makes its own](../desk.md#the-node-makes-its-own-key). The rest has no fix: see the end.

Found by a reading of the journal and the manual, at 71c9db53.

**How it showed.** A desk that was restored from a backup handed out invites whose nodes were off, so two volunteers had one key, and could get each other banned.

**Cause.** All that it knows of what it has handed out is in the same folder as the stock.

**Fix.** The folder notes what tells it from its copies, as a node's does. In a copy, the stock is moved aside. To refuse to start would also have stopped those who have yet to claim their keys.

**Open until 0.6.0.** A restored image of the disk looks the same. A thief of the stock has the keys of those who enrol later: [the fix](../desk.md#binding-on-first-use) needs a new kind of join, and was not built. Nor can a desk tell one visitor with many addresses from many.

**Test.** `a_desk_that_is_restored_from_a_backup_gives_no_invite_twice`.

**Cost.** After a move to another disk, or a new mount of a file system that makes up its files' numbers, staff must move the stock back.

**The attack.** An independent test of this fix restored the files into the existing folder, whose id had been noted. The mark is now a file that has its own id, and is made anew for each invite. A copy from before the desk's first start still looks like a new desk. It now skips the seats whose departure a section remembers, and its first visitor waits up to 25 s for that news (`a_copy_from_before_the_desks_first_start_skips_the_seat_of_a_node_that_is_off`).
Sections remember only 32 generations, so such a copy could still give a key twice.

## What has no fix

`a_copy_of_the_stock_has_no_volunteers_key_and_a_displaced_volunteer_gets_a_new_invite` runs two desks on one stock.

- **A stolen stock or a restored image can still use an invite that is in use,** and so take a sleeper's address. An image is byte for byte the desk as it was, so it does whatever that desk could. Only the network could refuse the second node, by remembering each address's key for good: millions a year, in states of 376 KB. The thief gains no seat that the stock did not give it anyway, and the sleeper gets a new invite.
- **One visitor with many addresses** sends exactly the requests of many visitors. Only `--approval` adds a fact that tells them apart.
- **A stock that 0.5.0 has drawn** has its nodes' keys, as the steward has signed them in. Those nodes keep that weakness until they take a new invite.

**Checked.** [An independent test](../checks/0.6.0-desk.md) finds that all three hold: neither the desk nor the network has a fact that tells the cases apart. They are among the limits.
