# A full disk hid the node

**H7. Fixed.** On a disk that another program had filled, `node leave` found no node, a start could fail, and the month's traffic was forgotten.

**How it showed.** After a restart on a full disk, `node leave` said that no node runs. Now and then a start with `--ticket` ended with "the disk is full". The traffic was found by reading.

**The cause.** `status.json` and `traffic.json` were replaced by way of a new file, which needs room. So the first kept the last process's id, and the ledger gave credit that it had not written down.
A start wrote the ticket each time, and gave up at the first error, where a running node waits.

**The fix.** If there is no room for a new file, both are written over the old one, without indentation. Under a limit, the ledger gives no credit that is not on disk. An unchanged ticket is not written, a ticket or port that
finds no room is used without being remembered, and a start that finds the disk full waits and says so.

**The tests.** `full_disk_hides_the_node` and `on_a_full_disk_the_file_stays_ahead_of_the_credit`. No test makes the journal's own opening fail for lack of room.

**What it cost.** On a full disk, a command may read half of a status. A full file system that copies on write takes not even that: commands do not find the node there, and one with a monthly limit stalls until there is room.

## The attack

By reading, and by running the outside review's script again. Nothing broke the fix. `node vouch` needs one free block, and fails with an error on a disk that has none.

## The reserve went all at once

`full_disk_hides_the_node` then failed 2 times in 24: a start waited for its disk for good. The journal's unused pages are holes in its file, so even opening it can need a block. The journal had freed its whole reserve of 1 MiB
for the first such block, and the program that keeps the disk full had taken the rest. Now the reserve is given up 32 KiB at a time. With that the unchanged test passed 150 times of 150.
`the_reserve_pays_for_many_writes_on_a_disk_that_is_kept_full` fails without it. The cost is that a full disk has the database opened again for each slice. Once the reserve is spent, a node still waits for room, and says so.

**Under a quota the reserve still went all at once,** as a second developer found by reading. The disk then shows room, so the first append after a slice set the reserve aside anew, and began that by emptying it.
It now only grows (`a_file_that_cannot_grow_keeps_its_room`, which fails without that). No real quota was tried.
