# `--overrule` lifted withdrawals

**Found** by an independent test of the steward's commands. After a killed `withdraw`, a backup or a rebuilt folder lifted all that it had no record of. A backup's `--undo` also lifted a later withdrawal inside its box.

**Cause.** A list that had not come read as empty. And a backup cannot tell which of its own chunks a later copy has withdrawn again.

**Fix.** If the newest list is missing, `withdraw` takes it from its own folder, or goes by the adopted one, or refuses. A folder that overrules puts all of the network's list under one number.

**Test.** `undoing_a_box_ends_no_withdrawal_of_a_letter_in_it`, and `a_list_that_has_not_come_is_not_taken_for_an_empty_one`

**Cost.** After `withdraw --overrule`, that number must be undone before older withdrawals can be given back or purged.
