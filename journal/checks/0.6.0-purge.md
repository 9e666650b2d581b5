# An independent test of purges

It followed [the guide](../../docs/takedowns.md) on real processes, and then tried what the author of [the copy](../purge-copies.md) had not.
No record lost a byte for good, and nothing was served before its withdrawal was undone.

## Found and mended

| what happened | mend | test |
|---|---|---|
| A backup from between a purge and its undo could not run `replace-key steward`, with `--overrule` or `--lift`. It said that this "would undo a purge". | It follows the root's later notice. The chunks that have come back count as its own withdrawal, so `--lift` keeps them down, and it asks if the network serves them. | `a_backup_replaces_the_stewards_key_although_its_purge_has_been_undone_since` |
| A path that 0.5.0 had withdrawn as `NAME@4/path` was purged from version 5 too, which nobody had named. That release has not noted how a path was given. | Its withdrawals name only their own version. | `a_withdrawal_of_an_earlier_release_names_only_its_own_version` |
| With the first copy in a safe, a second purge of the same withdrawal made another. `--undo` then said "The nodes have it again", with 5 of 21 chunks still purged, and `--forget` told of no other part. | Both say what the copy lacks. | `an_undo_and_forgetting_tell_of_the_part_that_another_folder_has` |
| `--no-copy` was silent on the copy that an undone purge had left. | It names the copies at hand. | `a_purge_without_a_copy_names_the_copy_that_an_earlier_one_has_made` |

`rescue` of a copy warns of a missing journal, and fails for any bag that shares its `bagit.txt`. The guide now says so.

## What held

- **Two sections of 24 nodes.** One section was paused before an undo, and at four moments within one. The command failed and named it, or was killed, and a repeat finished it. All 6,126 reads meanwhile got 451.
- **76 MiB in 4,905 chunks.** A full disk refused the purge, and left nothing. The undo was killed six times, with `replace-key steward` after each. `--forget` refused each time, and all 991 reads got 451. On four shared cores the purge took 11 s, the last undo 19 s, and `--forget` 4 s.
- **An offline root,** for a purge and its undo, with a `--forget` between signing and delivery.
- **A network and a steward's folder of 0.5.0,** with withdrawals, a purge and a spared link. Undos worked before and after the nodes' upgrade.
- **A moved copy,** with one chunk missing, one empty and one changed, and then with a damaged index. The undo put back the rest, and a backup finished it.
- **`--forget` after `--versions 1..`,** with later edits and a `restore`.
- **No second purge without a copy.** After an undo and `--forget`, no older folder, notice, signed file or ticket brought the purge back, also with `--lift`, after signing offline, or with the program of 0.5.0.

Sections were paused, and not cut off. Three purges were killed too, but each before it had begun to copy.

## A path without a number

`NAME/path` names each version with the very same link there, which departs from the plan. That is sound: it is the same record at the same path, and the withdrawal already hides it in all of them.
But a purge showed it as `NAME@5/path`, which the guide reads as one version. It now says that others are included.
