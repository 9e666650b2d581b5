# An old steward's folder brought back old settings

**Narrowed in 0.6.0.** No old folder's ticket undoes zones, a home region or a gateway for `put` any more, and a root key with its note refuses to sign beside its own contacts. Relays that two folders name offline [have no fix](../signing-on-the-head.md#what-has-no-fix). A killed command or a mislaid notice in another folder undoes no command that has [sealed its notice](../signing-on-the-head.md). The rest is the history.

Found by a reading of the journal and the manual, at 71c9db53.

**How it showed.** A backup that had signed offline a few times had a higher number than the network. Its next command, or `announce`, undid the newest folder's relays, home region or release without a word.

**Cause.** A revocation that is left out shows that a folder is old. A setting that differs does not.

**Fix.** `notice.past` lists the notices that a folder has had. A command refuses to change a setting of a notice that is not among them. `--overrule` goes on, and names the settings.
The root's release, sizes and cleared alarms also take the next million as their number, and are in no ticket until they are delivered. The least protocol takes the next thousand. So no run of a backup's new contacts outnumbers them.

A steward's setting that is signed with a ticket takes the next multiple of 1,024 (`no_backups_ticket_undoes_a_setting_of_the_stewards_that_was_signed_with_a_ticket`).

**Still open.** The backup's ticket can still bring back its contacts. It can also undo relays, zones, a home region or a gateway for `put` that were signed offline. A long step for those would keep all later relays out of the ticket, which is how they reach nodes. `announce` cannot check a `notice` that was carried without that file.

**Test.** `no_command_brings_back_the_settings_of_a_backup_that_has_outnumbered_the_network`. For tickets, `an_old_stewards_folder_brings_back_no_setting_however_often_it_signs` and `an_old_folders_ticket_undoes_no_halt_of_a_release`. `an_old_folders_ticket_does_not_drop_the_home_region` is expected to fail.

**Cost.** About 100 bytes for each notice, and the root's numbers are large. If an older release has also signed in the folder, a command may ask for `--overrule`.

**The attack.** An independent test of this fix found two ways past the check: `purge`, and a command whose first look at the network fails. Both are now checked at delivery (`a_backups_purge_brings_back_no_setting`, `a_backup_whose_first_look_fails_brings_back_no_setting`).
