# A running node ended if it wrote while a backup was being copied over its journal

**Fixed.** Found by a chance failure of `a_backup_that_is_written_over_a_running_node_or_just_after_a_pause_is_a_copy`. A script that copied up to 300 ms after an entry showed it in 5 runs of 300.

**Cause.** `cp` first empties the file. A node that looked just then found it too short, took it for damaged, ended, and told its owner to give the key up.

**Fix.** A journal that was whole at its opening, and is short or damaged later, counts as overwritten. The node then waits ten seconds and opens its folder anew, which tells a copy from true damage.

**Test.** `a_journal_that_a_backup_is_still_being_written_over_is_not_called_damaged`.

**Left.** A copy of the journal that takes over ten seconds still ends the node with that message. A start after the copy finds it whole.
