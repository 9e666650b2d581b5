# `rescue` believed any journal

**Closed in 0.6.0,** but for [what has no fix](#what-has-no-fix). Found by a review of the manual. By reading, one volunteer's journal could name any chunk as the newest version, or lift all withdrawals.

**Cause.** Nothing in a journal was verified.

**First fix.** A journal's version must be signed under a grant for its name, and only authentic notices replace earlier lists
(`a_journal_lifts_no_withdrawal_and_names_no_version_that_the_network_has_not_signed`). Folders with forged journals then showed three gaps, each beside honest journals:

| the forged journal | what happened | now | test |
|---|---|---|---|
| names the loser of a race | The last folder given decided, without a word. | Most journals decide. The other version is named and written, and an even split fails. | `one_journal_does_not_outvote_two_on_which_version_has_won`, `journals_that_are_evenly_split_fail_the_rescue_until_another_is_given` |
| has the true notices, and an empty memory of its last whole lists | Given first, it lifted every withdrawal. | The lists are worked out anew from what is signed. | `a_journal_with_true_notices_and_a_false_memory_lifts_no_withdrawal` |
| has notices that nobody has signed | Their withdrawals counted. | They are dropped. | `a_journal_withdraws_nothing_that_the_steward_has_not` |

An independent test of that fix lifted withdrawals with a first journal that names no valid network. Its notices are now checked once a network is known, which the first test covers: with that check taken out, it fails.

A node that waits for the newest list has only its unsigned memory of the last. That still counts, unless another folder has a whole list that is as new.

**Cost.** A version counts as missing if its stamp is rotten in every copy. Its folder still comes out under its link.
Honest journals from both sides of a re-founding by 0.3.0 can be evenly split. The command then writes both versions, and fails until it is given one more folder.

## What was left in 0.5.0

**A forged journal can choose a signed version that no honest one has reached,** as when it is its section's only one (`a_forged_journal_chooses_no_version_although_it_is_its_sections_only_one`).
To check its state against the proof that it keeps would help only where that proof starts from the genesis or a true checkpoint. It would never stop the choice of an earlier version, as an old backup is a true journal that says the same.
A later version is named and written in both cases.

**Without a journal no withdrawal is known** (`a_folder_without_its_journal_gives_no_withdrawn_file`). A withdrawal changes no chunk's file, so the folder is the same whether or not there was one.
Whatever writes the file in one case writes it in the other.

## Two attempts

Both were built and run for 0.5.0, and are in [a patch](../patches/rescue-proves-or-refuses.patch).

| attempt | result | why it is not kept |
|---|---|---|
| A journal names no version unless its steps prove its state, from the genesis or from a signed checkpoint. | The forged journal's loser was no longer written. All 20 journals of a young network were proved, before and after a new service's key, and so was 0.3.0's sample. The sample of 9196d54 was not, and lost its word on both names. | What takes the journal's place is the guess of the highest signed version, which can be the loser too. A forger gets that guess by leaving his journal out, and an honest journal that fails the proof gets it unasked. Trimmed proofs were not tried, and two tests of rival journals would need certified states. |
| If no folder has a readable journal, it writes nothing without `--include-withdrawn`. | The withdrawn file was not written, nor any other. Two tests of the rescue of bare chunks failed. | It breaks the promise that every whole file is written, and a single old or forged journal ends the refusal. |

## The fix

The first attempt failed only because a guess took the unproved journal's place. So the guess has gone too: between rivals that no proved journal decides, `rescue` writes both under their links, and fails.
The name gets the version that both follow. With no version at all, each earlier one would come out whole under its link, which for a busy bucket is thousands of copies.
An unproved journal can still show that a version is missing, as that only makes the command fail. The journals of 9196d54 are unproved, so their names are now reported as such.

Nodes keep the signed notices in `chunks/notices`. It is inside `chunks/`, as that is the folder that people copy. The file only moves forwards, so a node that is set up anew among its chunks does not lift them.

Tests: `a_forged_journal_chooses_no_version_although_it_is_its_sections_only_one`, `one_proved_journal_outweighs_any_number_of_forged_ones`, `a_folder_without_its_journal_gives_no_withdrawn_file_until_the_withdrawal_is_undone`.

## What has no fix

Each case has two histories that leave the same bytes in the folders, and need different outputs.

| the folders | one history | the other |
|---|---|---|
| only journals that end before a version or a withdrawal | the archive ended there | it went on, and these disks are old, or a volunteer has put an old journal back |
| chunks without a journal, last used by 0.5.0 or earlier | nothing was withdrawn | something was, which changed no chunk's file |
| one signed version of the highest number, and no proved journal | it won | it lost to one that is on other disks, or was never announced |
| three chunks that no register or bookmark names | [one file, another, or three](../rescue.md#why-no-fix-can-join-an-unlisted-files-pieces) | |

`rescue` names a later signed version in the first case, and says what it cannot know in the second and third. To write nothing there would lose the archive in the very disaster that the command is for.

**Checked.** [An independent test](../checks/0.6.0-desk.md) finds that all four hold, and they are among the limits. It also found that one rotten bit in the genesis of `chunks/notices` made `rescue` refuse all folders, as of two networks, and that no node mended the file.
The file now counts only as far as its own network has signed it (`a_rotten_file_of_notices_stops_no_rescue_and_its_node_writes_it_again`).
