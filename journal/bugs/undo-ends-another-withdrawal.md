# `--undo` ended another withdrawal

**Found** by an independent test of the steward's commands. Undoing a box served a letter in it that had been withdrawn by itself.

**Cause.** An undo took all chunks under its path from every withdrawal that no longer covered them. That was meant for a file which two bags share. And a new withdrawal absorbed chunks of which the folder had no record.

**Fix.** An undo takes chunks only from withdrawals that were asked for while it held, and none from one whose own top it would free. It names each that it touches. Unrecorded chunks always get their own number.

**Test.** `undoing_a_box_ends_no_withdrawal_of_a_letter_in_it`

**Cost.** A letter that is withdrawn at a second path stays down in the box too, until that withdrawal is undone.
