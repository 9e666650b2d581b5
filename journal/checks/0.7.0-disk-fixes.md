# An independent test of the fixes for disks, reach, the reserve and notes

The real program, as separate processes. "Before" is the program without these fixes. No wrong byte and no lost record was seen.

## Finds

| script | what happens | runs | before | cause |
|---|---|---|---|---|
| `audit-strands-a-read-only-disks-copies.py` (B7, E1) | An ext4 goes read-only, and still reads well. One audit makes its node set every copy aside. If these become last copies, nobody repairs from them: 30 of 30 after 190 s. `get` works, but `audit` says "cannot be read". | 4 of 4; the control passes | All copied in seconds, 2 of 2 | A failed sync in `get_durable` counts as a failed read. A sound copy that is aside is claimed again only after a store. |
| `failing-disk-passes-for-blocked-files.py` (B7) | A holder's files rot, and its disk refuses all stores for 225 s. 190 s after it works again, `audit` still fails. | 3 of 3; the control passes | Passes after 20 s, 2 of 2 | Each failed store of a chunk that is aside counts as a blocked file. Its rest doubles to six hours, and nothing ends it early. |
| The same, with `lasting` | The holder does not step down, and `audit` still fails after 190 s. Without spares, the fifth copies take 105 to 125 s. | 1 of 1; the delay 3 of 3 | It does not step down either, but the copies take 2 s | `is_failing` stays false, so the node neither complains nor says that it is full. |
| The known `record-cannot-be-withdrawn-while-people-read-it.py` | **It still fails,** although the journal calls it fixed. | 1 of 1 | Known | The steward's commands show no grant: only the gateway calls `show_grant`. |

## What held

- **All 12 controls** of the earlier scripts for nodes, CI and allowances pass.
- **With their triggers,** 8 pass: files put back, newcomers beside leavers, the former node, the holder that cannot store, often absent nodes, the paused contact, the correction, and `get`'s wait. The script for reach was stopped after ten minutes, with no failure. Those for damaged inodes and a small capacity ran only as controls.
- **Disks that refuse new files:** one of 5 nodes, and four of 6. No section fell below five adults, and 22 of 22 reads passed. All was whole 11 s and 40 s after the disks worked again.
- **Failing syncs on all 6 nodes** (about 1,000 errors): reads failed meanwhile, and all 30 files came back exactly.
- **A revoked grant's 4 unlisted uploads,** of 100 B to 6 MB: the next grant lists none. `--written-by` takes all 4, also after `adopt`. A purge of a folder with the same files spares all 4.
- **A stable contact** closed and opened its port in 5 of 5 pauses. 118,000 visits did not make it step aside.
- **A closed port** was called reachable in 0 of 16 looks.

## Verdicts on tests, by reading

- `the_files_of_a_folder_that_has_just_been_moved_survive_once_they_are_answered_for`: **as strict** for receipts and proofs, which is the promise (D20). The old test also showed that a listed file is durable. Neighbours now count the claim of an unsynced copy.
- `a_grant_lists_anothers_notes_only_if_that_has_no_register_and_is_not_revoked`: **as strict.** It has both old cases, one of them rightly reversed, and adds the mark. It tests only the choice of folders, and the test of a broken register covers the listing.
- `readers_get_every_other_record_while_one_is_purged_and_brought_back_under_churn`: **laxer.** A command that is stuck for 60 s now gets a gentler workload, where it had 360 s under the full one. To restore it, keep the old workload. Or, if that is beyond the promises, let each restarted elder vote before the next kill, from the start, and give commands the same limit.

| row | test | verdict | what would restore it |
|---|---|---|---|
| B8 | `past_its_capacity_…`, `reads_that_queue_…`, `a_gateway_whose_nodes_are_slow_…`, `five_thousand_slow_readers_…` | Laxer | Also run each from one address, with the old bounds, and let 429 count as 503. |
| B9 | `a_request_that_is_let_in_during_an_overload_costs_no_more_reads_than_usual` | Laxer: a queue is no overload | Assert that another read is refused at that moment. |
| B10 | `refusals` | Laxer: it follows a weakened promise (D97) | Deny once, and read each new version without a wait, as an expected failure. |
| B11 | `denied` | Laxer: the path without the key is no longer judged | Run the phase both with and without `--steward`. |
| B12 | `denying_a_withdrawn_folder_holds_after_the_undo_and_can_then_be_finished` | Stricter than its direct predecessor, which awaited a 200. It does not watch the undo itself. | Poll the letter's link and path throughout both undos, and allow no 200. |
| B13 | `a_download_outlasts_a_slow_network_or_reader_but_no_stall_of_20_s_at_its_start` | Laxer: it demands success after over 20 s | Keep the limit of 20 s in all as an expected failure of D40. |
| B14 | `purges/old_copies.rs` | As strict for this release's folders, and laxer for old ones | Test a folder whose 0.4.0 purge noted no spared link, and a backup that purges before the next takedown. |
| B15 | `a_folder_without_its_journal_gives_no_withdrawn_file_until_…`, `a_file_of_three_chunks_that_the_library_has_saved_…` | Laxer | Bring both expected failures on the old folder back, beside the new tests. |
| B16 | `without_a_quorum_one_of_two_copies_…_a_setting_is_lost`, `a_copy_that_is_killed_after_its_delivery_…_a_setting_is_lost` | Laxer | In both faults also race a finished withdrawal, and assert that it stays in force. |
| B17 | `new_readers_start_from_a_checkpoint_again_once_both_new_keys_have_signed` | Laxer | Demand that a new reader gets in between the change of key and the first new checkpoint, with the first proofs dropped. Else mark that as an expected failure. |

## Leads

- **A known limit is wider.** Behind a filter that admits only the members' address, a node says "Reachable: yes" in 16 of 16 and 9 of 9 looks. Before, it did in 0 of 16 and 4 of 9.
- After a founder's restart, "Reachable: yes" took 65 s in 6 of 9 tries, and 3 to 4 s in the rest. Probably the hurried first knock gets no reply, and the next waits 60 s. The script allows 100 s.
- With an allowance of 2 GB, a flood of visits from 100 addresses made a stable contact answer a fresh address with 503. By reading, that lasts for the hour, and shuts out its other strangers too.
- If the other copies go first and the audit comes second, a read-only disk still stranded 1 of 30 (once).
- By reading: a proof now waits for the writers' turns and a flush, so a slow disk under writes may fail audits.
- By reading: on Windows the sync opens the file for writing, so a proof would set a read-only file aside.
- By reading: an earlier release that shares the folder still moves notes up, and `has` no longer looks there. A `put` beside it could again say "listed".
- By reading: a grant that `replace-key` has voided is not on the revoked list. If its folder is marked, the next grant lists its notes.
