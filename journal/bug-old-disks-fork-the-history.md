# Elders with old disks forked the history

**L10. Partly fixed.** Elders that were restored from backups voted before they had caught up, so two publishers were each acknowledged for one version.

Still open: a node cannot notice that its whole disk has gone back, as with a snapshot of a machine, so more than a third of a section's elders restored in that way can still fork it; so can most of a section that is restored at once; and a restored elder can contradict a vote that only liars hold. And if restored and dead elders together are over a third, the section now waits for the dead, or for a re-founding. Expected to fail: `a_section_goes_on_after_one_elder_has_died_and_f_have_come_back_from_backups`, `more_than_f_elders_that_come_back_from_snapshots_fork_nothing`, `most_of_a_section_that_is_restored_together_forks_nothing`, `a_copy_contradicts_no_vote_that_only_a_liar_holds`.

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
- All elders may be copies, and answer each other. So if no quorum confirms, most of the other members must be at the same entry too, and a section's only elder waits for its owner.

A node without a seat is cleared by the confirmation alone. Otherwise false alarms would gather among the adults, and be seated together. Every new elder now asks for its votes.

A new key for each copy was rejected: a false alarm would then cost a seat, and a power cut among USB disks the quorum.

## The tests

`scenarios/old_disks.rs` has the fork, the founder, all elders at once, the false alarms and the three ways out. `a_journal_that_is_put_back_in_any_way…` restores real files in seven ways, and
`a_copy_of_the_founder_admits_nobody…` runs real processes.

## What it cost

- The founder's folder needs `node vouch` once, after its move. So does its folder after any move or false alarm while it is the only elder.
- A false alarm, as on a disk whose inodes change with each mount, costs a round trip if all elders are up, and otherwise one entry. If that leaves no quorum and an elder is gone too, the section takes no writes until that elder is back or an owner vouches.
  The same holds if false alarms leave no quorum and half of the members without a seat are gone.
- Real backups cost the same, and their owners must not vouch. If they and the dead elders are more than f, the section decides nothing until the dead are back or it is re-founded. Before the fix it went on, at the risk of a fork.
  The outside check's `movers` met that with one wiped elder and two restored ones of seven, and so missed promise 5. Nothing was lost. We keep the fix, as a fork is worse.
- A new elder votes a round trip later, or up to 3 s if another is silent and not yet suspected.
- Each synced vote or head also renames a file, without a sync. The folder has one more file and the journal one more value. No message has changed.

## What is left

**A file system that has itself gone back:** a snapshot of a machine, an image of a disk, or the original disk after its copy has run. Take two runs. In one, seven elders were switched off at the time of the snapshot, and six others have died.
The promises make the seven vote. In the other, they went on, voted with those six, and were rolled back. Their disks are the same in both, bit for bit, and so is every message that they get. No rule can tell the two apart.
Such an elder still asks a quorum for its votes, and counts among the f. On Windows, where only times tell files apart, a tool that puts a whole folder back with its times of creation is the same case.

**A forgotten vote that only liars hold.** An elder that is cleared as every elder has answered does not learn of it, and may contradict it. To abstain until the next entry in every case would close that, but then seven false alarms would cost the quorum for good.
So in that one slot it counts among the f. The same goes for a node whose owner vouches for a backup.

**Most of a section at once.** If a quorum of the elders and most other members are restored together, and no elder is further on, they bear each other out. They do not wait for the remaining members,
as a power cut with false alarms looks the same, and those may be dead.

## The attack

A second developer found three more ways for an old disk to vote. Each test was seen to fail first.

- **The founder forked the history again.** It is the only elder until the first handover, and so needs nobody to go on. One member that had been switched off since the backup was "most of the members", and cleared it.
  Now only its owner can (`a_member_that_was_switched_off_does_not_clear_a_copy_of_the_founder`).
- **A backup from between `node key` and the first start** gave the node its key again, with a new journal that counted as an original. Such a journal now begins as a copy, and a node that really is new is cleared as it joins
  (`a_folder_that_is_put_back_from_before_its_first_start_is_a_copy`).
- **A backup that was written over a paused node** was not noticed: see [L15](bug-paused-node-keeps-a-deleted-journal.md#the-attack).

The vote that only liars hold, and the restore of most of a section, now have expected failures. Merges, seals, re-foundings and crashes around `node vouch` were only read, and nothing was found. A false alarm makes no elder abstain, as its log has all its votes.
But more than f real backups that have each forgotten a vote of the open slot do all abstain, and then need a re-founding. On a file system without times of birth, a restore that keeps the times and gets the same inode again is not noticed.
