# A rebuild called grants void that it kept

**Fixed.** Found by an independent test of the steward's commands. 0.4.0 has it too.

**How it showed.** The key had been replaced once before. A rebuild said that unused invites and grants become void, but they still joined and wrote.

**Cause.** A rebuild keeps all that is on the root's last list, so that no sleeper loses its place. Its note left that out.

**Fix.** It says so before it asks for `--yes`. To void them would expel volunteers who have only been away for long.

**Test.** `a_rebuild_says_that_what_an_earlier_replacement_has_kept_stays_good`

**Cost.** None. The list has only hashes, so the command cannot name them.
