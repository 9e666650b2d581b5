# An old copy of the steward's folder undid what the newest had signed

**S4. Partly fixed.** Commands that ran from a backup silently undid revocations, withdrawals, purges and a change of key.

Still open: if an old copy of the steward's folder has signed without `--ticket`, using its ticket or its new invites can lift later revocations, withdrawals and purges, so run `steward announce` first, which refuses that. Expected to fail: `the_ticket_of_a_backup_that_has_signed_offline_lifts_no_revocation`.

**How it showed.** In five ways: root commands that were signed offline from a backup and then announced; the same for the steward's notice; a ledger that was restored by itself;
`withdraw --overrule`; and `replace-key steward` from a backup. By reading, a power cut could also bring back a replaced file.

**Cause.** A notice replaces the one before in full, and commands compared only numbers. A backup reaches the network's number by signing a few times. Commands also announced the
folder's notices in order to see the network's.

**Fix.**
- Every command asks the network with a client that passes no notice on, and works out what its own would undo (`steward/undone.rs`). It never undoes a purge or a change of key.
- `--overrule` now keeps what the network revokes and withdraws. Only the new `--lift` ends that. `replace-key steward` shows the difference, and demands one of the two.
- `revoke` adds to the folder's own notice, and not only to the ledger.
- Root notices are ordered by the epochs that they name, and only then by number. So no number brings a replaced key back, also by a ticket. It is a total order, so nodes agree whichever they hear first.
- `secret::replace` syncs the folder.

**What is left.** A ticket carries its folder's notices, and nodes take the higher number from anyone. Leaving notices that were signed offline out of the ticket would close that, but that is how
`steward relays` reaches nodes which need a relay to be reached at all. A full fix has each notice name its parent, which changes the format and how nodes choose. It was not tried.
In the same way, the ticket of a backup that has replaced a key offline outranks a root notice with a later purge, whatever their numbers.

**Tests.** `root_notice_rolled_back`, `revocations_lost`, `replace_key_from_backup`, `no_number_of_the_roots_brings_a_replaced_key_back`, and
`the_stewards_folder_is_synced_after_each_file_that_is_replaced`, which reads the system calls. No real power cut was made.

**Cost.** Each signing command scans the network once more, and waits up to 2 s longer each time that a node which it asks is dead. After a theft, `replace-key steward` needs `--lift` if the thief has revoked or withdrawn
anything. No stored format has changed, but a root notice's version has, once a key is replaced.
