# An old copy of the steward's folder undid what the newest had signed

**S4. Fixed.** Commands that ran from a backup silently undid revocations, withdrawals, purges and a change of key.

**How it showed.** In five ways: root commands that were signed offline from a backup and then announced; the same for the steward's notice; a ledger that was restored by itself;
`withdraw --overrule`; and `replace-key steward` from a backup. By reading, a power cut could also bring back a replaced file.

**Cause.** A notice replaces the one before in full, and commands compared only numbers. A backup reaches the network's number by signing a few times. Commands also announced the
folder's notices in order to see the network's.

**Fix.**
- Every command asks the network with a client that passes no notice on, and works out what its own would undo (`steward/undone.rs`). It never undoes a purge or a change of key.
- `--overrule` now keeps what the network revokes and withdraws. Only the new `--lift` ends that. `replace-key steward` shows the difference, and demands one of the two.
- `revoke` adds to the folder's own notice, and not only to the ledger.
- Root notices are ordered by their count of purges, then by the epochs that they name, and only then by number. So no number undoes a purge or brings a replaced key back, also by a ticket. It is a total order, so nodes agree whichever they hear first.
- `secret::replace` syncs the folder.

**Tickets and invites** carry notices, and nodes take the later one from anyone. So a backup that had signed offline still lifted things by those. Leaving all that was signed offline out of them would not do, as that is how
`steward relays` reaches nodes which need a relay to be reached at all. The fix has two parts.

- A steward's notice that changes only the relays or the zones takes a *minor* step in its number, and any other a *major* one, beyond any run of minor ones. So a backup's new relays outrank no later revocation or withdrawal.
  The root's rank does the same for its keys and purges.
- The folder's ticket gets its notices only if they differ by minor steps from some that the network has had: those that a command has compared and delivered, or those in the ticket that `steward invite --ticket` is given.
  All else reaches the network only by a command that compares.

A backup's ticket can still bring back [some settings](old-folder-brings-back-settings.md), if nothing else has been signed since.

**Tests.** `root_notice_rolled_back`, `revocations_lost`, `replace_key_from_backup`, `no_number_of_the_roots_brings_a_replaced_key_back`, `the_ticket_of_a_backup_that_has_signed_offline_lifts_no_revocation`,
`what_a_backup_revokes_or_replaces_offline_is_in_no_ticket…`, `no_run_of_slight_amendments…`, and
`the_stewards_folder_is_synced_after_each_file_that_is_replaced`, which reads the system calls. No real power cut was made.

**Cost.** Each signing command scans the network once more, and waits up to 2 s longer each time that a node which it asks is dead. After a theft, `replace-key steward` needs `--lift` if the thief has revoked or withdrawn
anything. A root notice has one more field, and its version has changed. The steward's numbers are large. After an offline revocation or change of key, the folder's ticket and invites keep their older notices, and so get
no new relays or contacts either, until `steward invite` is given a fresh ticket.

## The attack

The first order went by epochs alone, and that was a new bug: a backup that had replaced a key offline outranked every later purge. A root notice now counts its purges, and those come first. That is sound because
`purge` cannot run offline, and builds on the network's notice. So nothing that a backup signs offline undoes a purge any more (`nothing_that_a_backup_signs_offline_undoes_a_purge`, and `root_notice_rolled_back` on real nodes).

Two more were found. When two copies had each named a key for one epoch, a party kept the losing key's notice if it had heard that first (`a_notice_goes_with_its_key_although_the_epoch_stays`).
And one quick liar cut the wait for the other nodes' notices to 2 s. That now takes more than a third of those asked (`quick_liars_do_not_hide_what_slow_nodes_have…`), so a command waits up to 10 s where two thirds are dead.

A second attack found that the new order had a cost. A copy that had replaced the key offline, and was outranked by a purge, could not replace it again: the next key got the same epoch as the copy's
own, and the command refused that as undoing a change of key. The stolen key stayed good meanwhile. The next epoch is now above the folder's too, which also voids the key that never took effect
(`a_backup_whose_change_of_key_a_purge_has_outranked_can_replace_the_key_again`, on real nodes, which was seen to fail first).

A third attack, by reading, found no way for a backup's ticket or invite to lift anything. But `steward relays` and `require-protocol` still said that their ticket would spread the news when it lacked it, as after
an offline revocation. They now say so only if it has it (`a_ticket_that_lacks_the_new_notice_is_not_said_to_spread_it`, which was seen to fail first).
