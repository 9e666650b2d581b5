# Another user's `status` erased a fork alarm

**Fixed.** Found by an independent test of agreement. The two shared a `--map-dir`.

**Cause.** The map was private, and one that could not be read was taken for none.

**Fix.** All may read a map, as it holds no secret. One that cannot be read stops the command, and is never replaced. Commands now show the warnings of a damaged map, and of one that cannot be saved.

**Test.** `other_users_can_read_a_map_and_one_that_cannot_be_read_is_not_taken_for_none`.

**Cost.** Other users are refused until the owner of an older map has run any command.
