# The steward's folder has both keys for checkpoints

**Closed in 0.6.0.** Each key is made on its own server, and the steward's machine has neither: see [the decision](../keys-stay-put.md). An earlier release's keys are replaced in an upgrade step. The rest is the history.

Found by a reading of the journal and the manual, at 71c9db53.

**How it showed.** One stolen backup has both keys, which are meant to need two thefts.

**Cause.** The root vouches for both at once, and they are written where the command runs.

**Fix.** `steward init` and `replace-key service` write the second key beside the folder, as the root key is. The folder has a symbolic link to it, so scripts that read `steward/second-key` go on working, and `tar`, `cp -a` and `rsync -a` copy only the link. Replacing the keys also takes an earlier release's second key out of the folder. A folder that has the root key, as that of `dev`, keeps both.

**Test.** `a_backup_of_the_stewards_folder_has_at_most_one_of_the_keys_for_checkpoints`

**Cost.** A restored backup lacks the second key, so `replace-key service` must follow if its server is lost too. The link dangles once the key is moved. Windows gets no link.

**What is left.** The steward's machine has both keys until staff move one. So has a backup that follows links, or that is made between `--gather` and `--deliver` of new keys. Keys that are made on their servers need a new step with the root key, which was not built. `so_has_a_backup_that_follows_symbolic_links` is expected to fail.
