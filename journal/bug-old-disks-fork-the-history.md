# Elders with old disks forked the history

**L10. Partly fixed.** Elders that were restored from backups voted before they had caught up, so two publishers were each acknowledged for one version.

Still open: a node cannot notice that its whole disk has gone back, as with a snapshot of a machine, so more than a third of a section's elders restored in that way can still fork it. Expected to fail: `more_than_f_elders_that_come_back_from_snapshots_fork_nothing`.

## How it showed

An outside check cut six elders of 19 off, decided an entry without them, and then started seven others beside them, from backups. Those 13 decided another entry in the same slot.
The founder alone did the same, from its folder as `steward init` had made it.

## The cause

A restarted elder asked for its own votes, and was content with any quorum's answers. That quorum could consist of elders that had forgotten with it, or of the founder alone.
An elder whose backup was from just before its handover did not even ask, as it took its "ready" to mean that it had seen its term begin.

## The fix

**Noticing** (`store/mark.rs`). The journal records the inode and the times of an empty file beside it, and that file's name counts the journal's votes and heads.
The journal's own inode would have missed the commonest restore, `cp -R backup/. node`, which writes over the files in place. A time of change would have raised an alarm at each `chown`.
The finding lasts through restarts.

**Waiting** (`node/copy_check.rs`). A node with a copy signs no vote and no confirmation until an entry is decided without it, every elder has answered, or its owner has run `node vouch`. Two readings of that would have been unsound:

- An entry whose certificate lacks its signature may be an old one. So a quorum of the others must first confirm a generation in this run, and the entry must come after that.
- All elders may be copies, and answer each other. So if no quorum confirms, most of the other members must be at the same entry too, and a node with no other party waits for its owner.

A node without a seat is cleared by the confirmation alone. Otherwise false alarms would gather among the adults, and be seated together. Every new elder now asks for its votes.

A new key for each copy was rejected: a false alarm would then cost a seat, and a power cut among USB disks the quorum.

## The tests

`scenarios/old_disks.rs` has the fork, the founder, all elders at once, the false alarms and the three ways out. `a_journal_that_is_put_back_in_any_way…` restores real files in seven ways, and
`a_copy_of_the_founder_admits_nobody…` runs real processes.

## What it cost

- The founder's folder needs `node vouch` once, after its move. So does the moved folder of any network's only node.
- A false alarm, as on a disk whose inodes change with each mount, costs a round trip if all elders are up, and otherwise one entry. If that leaves no quorum and an elder is gone too, the section takes no writes until that elder is back or an owner vouches.
- A new elder votes a round trip later, or up to 3 s if another is silent and not yet suspected.
- Each synced vote or head also renames a file, without a sync. The folder has one more file and the journal one more value. No message has changed.

## What is left

**A file system that has itself gone back:** a snapshot of a machine, an image of a disk, or the original disk after its copy has run. Take two runs. In one, seven elders were switched off at the time of the snapshot, and six others have died.
The promises make the seven vote. In the other, they went on, voted with those six, and were rolled back. Their disks are the same in both, bit for bit, and so is every message that they get. No rule can tell the two apart.
Such an elder still asks a quorum for its votes, and counts among the f. On Windows, where only times tell files apart, a tool that puts a whole folder back with its times of creation is the same case.

**A forgotten vote that only liars hold.** An elder that is cleared as every elder has answered does not learn of it, and may contradict it. To abstain until the next entry in every case would close that, but then seven false alarms would cost the quorum for good.
So in that one slot it counts among the f. The same goes for a node whose owner vouches for a backup.
