# The steward's folder has both keys for checkpoints

Found by a reading of the journal and the manual, at 71c9db53.

**How it showed.** One stolen backup has both keys, which are meant to need two thefts.

**Cause.** The root vouches for both at once, and they are written where the command runs.

**Fix.** None, so it is **open**. Keys that are made on their servers need a new step with the root key. To write one beside the folder would break every script that reads `steward/second-key`, and gain little, as the folder's thief can lose writes with the steward's key too. Neither was built. No command reads them there, so the guide now says to move them out.

**Test.** `a_backup_of_the_stewards_folder_has_at_most_one_of_the_keys_for_checkpoints` is expected to fail.

**Cost.** None.
