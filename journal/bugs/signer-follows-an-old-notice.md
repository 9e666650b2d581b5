# The signer took an old notice for the newest

**Closed in 0.6.0 for keys and skipped files, and the rest has no fix.** No new key is taken from a gathered file, and `sign` refuses every file that skips the last. A thief can still gather a purge of other chunks, which its copy then undoes: see [the decision](../keys-stay-put.md#what-is-left). An independent test agrees with that argument. The rest is the history.

Found by a reading of the journal and the manual, at 71c9db53.

**How it showed.** A file that followed an old notice was signed, and so brought back all of that notice's settings. So did a command with the key at hand in an old folder.

**Cause.** The root key remembered nothing.

**Fix.** A note beside the key, `KEY.newest`, has the newest notice that is known to have been used: one that a folder has stored at once, or that a later file has followed. Nothing is signed that follows an older one.

**Still open.** The signer cannot tell whether its *last* file was delivered, and to gather again after a dropped one is honest work. So a file that skips only that one gets no more than a warning if it raises its rank, as a purge, a change of key or a second gathering does, and so does a command with the key at hand. A key on a locked stick, or without its note, remembers nothing.
A thief of the gathering machine can still put its own new key, or other chunks, into a file. To make the key at the signer would not help, as it is then carried to that machine. To list the chunks would not either, as only the network says whose they are. Neither was built.

**Test.** `the_signer_refuses_a_file_that_follows_an_old_notice`. `a_thief_of_the_gathering_machine_cannot_have_its_own_key_signed` is expected to fail.

**Cost.** If a notice was stored and then lost before any node had it, the note must be deleted, as the error says.

**The attack.** An independent test of this fix found three gaps with the key at hand. A change of key, a purge and a cleared alarm were never noted, and now are once they are delivered. A key that is replaced offline counts as a signed file. There was no warning about the last file. And a backup's offline notice, once noted, held up the newest folder's change of key, which now goes by the network (`the_root_key_remembers_a_change_of_key_but_no_backup_holds_one_up`).

**An attempt that was undone.** The folder that has dropped a file outranks it with the next, so we had `sign` refuse a file that skips the last one and does not outrank it. That refused the bad file, and also honest work in two tests.
In one, a copy's offline change of key, which `announce` had refused, held up the newest folder's. That is worse than the warning.

**The same rule, with a way out.** `sign` now refuses such a file, and `--overrule` signs it, for a steward who knows that the last one was never delivered. A change of key is exempt, as it was the case that had been held up. The test is `the_signer_refuses_a_file_that_skips_the_last_one_which_was_delivered`. It costs that option after another copy's notice was dropped. Gathering again in the same folder needs none.

**Why no check at the signer stops that thief.** We tried it with an honest file: the folder was copied after `replace-key steward --gather`, the file was signed unchanged, and both copies ran `--deliver`. Both then had the same new key, and the thief's copy issued a grant with it. So the thief need not change the file at all. Only a new key that never reaches that machine helps, which means gathering on a clean one.
