# A halted release was still taken

**Found by** an independent test of updates and the node's folder. Six of six nodes that had been off during the halt started the release.

**Cause.** The updater's copy of the notice was up to two seconds old, and nothing made sure that the node had the newest.

**Fix.** Last of all, the node asks the adults for their notices' versions, and most of the first three must know of no later ones. Each look at the node refreshes the updater's copy, and a change drops the attempt. A start also takes back the choice of a program that has never been at work.

**Test.** `a_start_takes_back_the_choice_only_of_a_program_that_has_never_worked`, `a_node_goes_ahead_only_if_most_who_answer_know_of_no_later_notice`.

**Cost and limits.** One more small call to each adult for each update. A node that reaches nobody does not update.
