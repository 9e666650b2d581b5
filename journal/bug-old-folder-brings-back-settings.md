# An old steward's folder brought back old settings

Found by a reading of the journal and the manual, at 71c9db53.

**How it showed.** A backup that had signed offline a few times had a higher number than the network. Its next command, or `announce`, undid the newest folder's relays, home region or release without a word.

**Cause.** A revocation that is left out shows that a folder is old. A setting that differs does not.

**Fix.** `notice.past` lists the notices that a folder has had. A command refuses to change a setting of a notice that is not among them. `--overrule` goes on, and names the settings.

**Still open.** Nodes take such a notice from the backup's ticket, as that is how new relays reach them, and `announce` cannot check a `notice` that was carried without that file.

**Test.** `no_command_brings_back_the_settings_of_a_backup_that_has_outnumbered_the_network`. `an_old_stewards_folder_brings_back_no_setting_however_often_it_signs` is expected to fail.

**Cost.** About 100 bytes for each notice. If an older release has also signed in the folder, a command may ask for `--overrule`.
