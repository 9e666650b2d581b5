# `audit` passed records that had no sound copy

**W5. Fixed.** `audit` and the fixity report called files sound of which every copy was damaged.

It also passed when a record without a name was gone from every node. [Registers](../registers.md) have closed that for every listed record: see [the end](#the-fix-registers).

**How it showed.** One byte was flipped in all copies of three files of 1 MiB. `get` failed for each, and the report said `sound` or `short`. It also passed a withdrawn record whose copies were all rotten.

**Cause.** A holder proved one leaf of 64, and read no other. For a withdrawn chunk, its list alone counted.

**Fix.** Before the proof, the audit asks for the copy's stamp, which a node gives only once it has hashed the whole copy. Nodes now give a stranger the stamp of a withdrawn chunk too, as it has none of its bytes.
`--quick` says in its text and its JSON that it has checked nothing.

**Test.** `fixity_passes_unreadable_files`.

**Cost.** An audit has every copy read from its disk, and makes two or three calls for it where it made one. Anyone can learn which grant a withdrawn chunk was stored under. No format has changed.

## The attack

The reviewer's script passes. An audit without a link still passed when a collection's record was on no node. It now walks each name's newest version, within the bounds of a takedown's walk (four million chunks for
a name), and counts those chunks too. Test: `an_audit_without_a_link_notices_a_lost_record`. That costs a read of their manifests. A publisher who names a chunk that does not exist now fails this audit, which is a true report.

## Records that are in no newest version

The outside check's `audit` still failed, as its lost records have no name. It passes now.

- Members list the chunks that they have had and lost (`Request::Lost`). One that two members have or have lost must be there, so one liar fails no audit. A node does not list what it has only heard of.
  Tests: `an_audit_without_a_link_notices_a_lost_record_that_is_under_no_name` and `nor_is_one_that_it_says_it_has_lost_even_if_it_lists_it_too`.
- The audit walks all versions of each name, and opens a manifest that they share once. If a name is beyond the bounds of a walk, the audit fails and says so, where it passed in silence.
  Test: `an_audit_without_a_link_notices_a_lost_record_of_an_earlier_version`.

That costs a new request, one more call to each member, and a read of every version's record and of the pages that it has changed. An audit now goes on failing for a lost chunk of an earlier version until it is put again,
or withdrawn: a thief's version cannot be mended, so that must be a way out. It fails for a lost chunk under no name until that is put again, or withdrawn (`a_lost_record_fails_no_more_audits_once_it_is_withdrawn`).

## The second attack

The walk went on in silence past a manifest or a version's record that no node gave. That is right if the chunk is lost, as the count then fails. But nodes can refuse a reader, as busy ones do, and still show the audit
their copies, and a loss further down was then missed. Such a name is now `unwalked`, and the audit fails. Test: `a_manifest_or_a_record_that_no_node_gives_leaves_the_walk_unfinished`, which was seen to fail first.
So an audit of busy nodes may have to be run again.

Versions' records are read past the takedowns, and only manifests through them. By reading that is right: a withdrawn record is followed and counted. The argument below was checked, and holds.

## Why no fix is possible

This is for a record under no name, all of whose keepers have lost their disks or left. Take one run in which it was saved, and one in which it never was. A write tells nobody but the chunk's keepers: the elders confirm
only a generation, and no entry names a chunk. So once the keepers are gone, every remaining node is in the same state in both runs, and the audit must pass in the second. Only the publisher knows, and can audit the link.
A register of all saved chunks outside their keepers would be another design, and would have the same limit for its own loss.

That argument does not cover keepers whose files are deleted while the rest of their disks stay, and which then all restart. Those now remember the chunk by [their index](far-copies.md#after-a-restart)
(`an_audit_without_a_link_notices_a_nameless_record_that_was_lost_before_a_restart`). The expected failure deletes that too.

## The attack on the index

- **An audit passed although the keepers had neither lost their disks nor left.** A node forgot a missing chunk when that left its share, and the next keepers never hear of one that nobody has. So once newcomers
  had displaced the keepers, none of seven listed it, whether its file had vanished or was set aside. A node now lists each copy that it has lost until that is replaced
  (`a_lost_chunk_is_still_reported_after_newcomers_have_displaced_its_keepers`). That takes about 60 bytes of memory for each.
- **An audit could never pass again.** A file lost its manifests too. Withdrawing its link covered 2 of its 42 chunks, and the others could not be named, as a link has a checksum. The chunks of a failed `put` have no link at all.
  Before the index, restarts ended that. `steward withdraw --chunks` now takes the addresses that the audit shows, and spares what collections reach
  (`a_lost_file_whose_manifests_are_lost_too_can_be_withdrawn_by_what_the_audit_shows`; without the flag, its steps were run by hand).

By reading: one liar can only repeat a loss that is real. Two can fail every audit with addresses that they make up, as they could before.

## The attack on `withdraw --chunks`

A second developer broke the flag twice on real processes. Both tests were seen to fail.

- **It hid sound records.** It took any address that no newest version reaches, and showed only a count. But `short` also lists chunks that lack one copy, and two liars can add one that is saved only after the audit.
  It now leaves out what a node still gives, and says how many (`a_sound_chunk_is_not_withdrawn_as_a_lost_one`). That costs a read of each address.
- **A purge then deleted just those that were not lost,** as it takes only what it can read: a record that had come back from a backup went for good. `purge` now refuses such a withdrawal
  (`a_chunk_that_was_withdrawn_as_lost_and_has_come_back_is_not_purged`).

By reading: liars cannot make a chunk that honest holders show count as having no copies. They can get an address withdrawn that is not saved yet, whose `put` is then refused until `--undo`.
A version's record is never withdrawn, so one that is lost for good fails every audit. A liar with the only copy can keep it from being withdrawn by address, by serving it to the steward.

`Catalog::lost` held. In the simulator, a former keeper takes a stranger's copy only if it has room, and the holders get it in time
(`a_lost_chunk_that_a_stranger_gives_a_former_keeper_reaches_its_holders`). By reading, that works once for each lost copy, as storing or deleting it ends the entry.

## A third reader's attack on both

By reading only, and neither was broken.

- **`withdraw --chunks`.** No purge reaches its chunks by another way: one that a second withdrawal has too stays while this one stands, and another copy of the folder takes them over as unrecorded, which is not purged either.
  A lost manifest that is withdrawn so still counts as unread in a purge. It does take a chunk whose keepers are all off or busy, as the guide warns, and `--undo` gives that back.
- **`Catalog::lost`.** Only a failed read of a held copy adds an entry, or the index at a start, so no peer can. An entry for a chunk that is sound elsewhere fails no audit, and one for a purged chunk is not listed.
  A thief can put a revoked stamp on a former keeper's new copy although the holders have the chunk. They keep theirs, and `--written-by` asks only today's keepers.

## The last node that remembers

The argument for what is open had a gap. It holds if no keeper is left. But the audit believed only two, so it also passed if exactly one remembered the loss, and then the runs differ.

**Fix.** The index keeps each chunk's stamp. For a chunk that one member alone has lost, or has listed and then found rotten, the audit asks for that (`Request::LostStamp`), and counts the chunk if a publisher has signed it.
A member that does not say what it has lost now counts as silent, where it was passed over.

**Tests.** `an_audit_without_a_link_notices_a_nameless_record_that_only_one_node_remembers`, `one_member_that_has_lost_a_chunk_is_believed_only_with_that_chunks_stamp`,
`a_member_that_does_not_say_what_it_has_lost_is_silent` and `a_stamp_outlasts_its_file_and_a_restart_and_is_listed_again_by_a_read`.

**Cost.** A new request. The index takes 300 bytes of disk for each chunk where it took 40, and up to twice that before it is rewritten. No capacity counts those. It also takes about 80 bytes of memory for each, by estimate.
A chunk of a failed `put` whose only copy is lost now fails audits until it is withdrawn. So can one liar, with the stamp of a chunk that no other node got, as it could with that chunk's bytes.

A file that a start finds unlisted, as after a loss of the index, gets its stamp there only when it is next read whole. If it is gone before that, its node's word still needs a second.

**What is open has no fix left to try.** With no keeper left, the [argument above](#why-no-fix-is-possible) holds. To fail every audit of a network that has ever lost or replaced that many nodes would be true to what it knows,
and would fail nearly all networks for good. A node could notice that its index is gone, which would turn the expected failure green, but a lost disk takes that knowledge with it.

### The attack on that fix

**One break, mended.** A read that gave a listed file its stamp appended a second record. So after the loss of an index the scrub doubled the new one, and nothing holds that back on a full disk.
From about 220,000 chunks on, it would have taken all 64 MiB that are kept for the journal. The stamp is now written in place. If a crash tears that record, the next start lists the file anew.
Tests: `a_read_that_lists_a_stamp_again_takes_no_room`, which failed before, and `a_read_writes_over_no_other_record_although_the_index_was_deleted_meanwhile`.

**What held.** 6,000 random puts, deletions, vanished files, torn tails and starts, with eight rewrites and a full disk for some others, agreed with a model on every loss and stamp.
By reading, a liar gains no way to fail an audit but the one under "Cost", and cannot hide a loss that another remembers.

**More cost.** With 500,000 chunks, on a badly overloaded machine, a start spent 4 to 5 s on the index. A rewrite took 17 s, for which the node's writes wait. It needs room for a second index, so on a full disk it takes the last bytes for a moment, and fails.

**The writing in place was attacked by another developer, by reading only.** Nothing broke. It holds the index's lock, and writes only over a sound record with the same address and length, so it cannot bring back a deleted chunk or hit another's record.
If the index is deleted while the node runs, reads of chunks that are listed without a stamp can each log a warning until the next start.

## The fix: registers

The wrong guess above was that a register "would have the same limit for its own loss". Its head is in a section's certified state, which every member has, and leads by hashes to every page. So a lost page
is noticed, and fails the audit. The argument assumed that a write tells only its keepers, and that was ours to change.

`put` and gateways now [list](../registers.md) each link, and an audit without a link expects all that is listed. Test: `an_audit_without_a_link_notices_a_nameless_record_that_every_node_has_forgotten`.
The argument still holds for a record that is not listed: one that 0.3.0 or the library has saved and nobody has adopted, or one whose note has not been sent.

Saved records are now listed in registers, and [the rebuilt audit](../audit-rebuilt.md) misses any listed record that is gone.
