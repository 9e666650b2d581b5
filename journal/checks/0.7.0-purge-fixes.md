# An independent test of the fixes to takedowns, copies, `rescue` and the deny list

About 20 minutes, with the unchanged programs as separate processes, on a busy machine. Nothing was lost in any run.
The scripts need `common.py`, and skip the purge's 35 s by ageing the withdrawals. Each failed at least twice, counting its first draft, and its control passes.

## Finds

| script | kind | before the fixes | cause |
|---|---|---|---|
| two-denied-folders-serve-their-scan.py | Leak, plain use. Both folders that have a scan are denied, and it is served. | no | `spare_folders` drops a folder's present state if only an earlier one has a denied file. That state then spares from later denials. |
| undo-serves-a-withdrawn-grants-record.py `upgraded` | Leak, in a folder of 0da80a8d. Undoing one record frees it from a `--written-by` of an unrevoked grant. | no | `listed_until` is read as 0, so the whole register spares again. |
| rescue-calls-a-published-version-unpublished.py [`one`] | Wrong answer. A file of the newest version is missing, and `rescue` exits with 0 and "never published". | no | `is_settled` counts old journals, also five of one node, although a disk without a journal has brought the version. |
| dropped-second-purge-cannot-be-voided.py | Refusal. `withdraw --undo` asks for `purge --undo`, which wants a copy that never was. | no such refusal (read) | `void` is reached only if the withdrawal has no purged chunk. |
| undo-serves-a-withdrawn-grants-record.py | Leak. A `--written-by` that was made while the record was purged keeps nothing down. | yes | `is_open` needs a place. |
| undo-serves-a-large-scan-of-a-purged-box.py | Leak. The purged box keeps only the scan's manifest, and its data is served. | yes | `contains` holds only for folders. |
| running-denial-closes-the-next-box.py | Another box gets 451 while `deny add` searches, or if it gets no further. | yes | The interim denial has the folder's earlier states. |

## The earlier scripts

Of 18 scripts and 4 further modes, 21 passed at the first run. `denied-folder-closes-the-next-upload.py` failed 1 of 4 runs, by the last find above.

Three no longer get to their last step, as a command now rightly refuses:

- `dropped-purge-strikes-later.py` stops at `withdraw --undo`. The two tests in `purges::doubts` go further: they void the purge, and one merges the dropped notice to show that it loses. That is as strict for a first purge, though they write the notice by hand, and no real node returns with it. Neither has an earlier purge, and so they miss the fourth find.
- `purge-leaves-files-that-the-withdrawal-missed.py` stops at the purge. `purges::missed` is stricter: it follows the advice, and sees the scan purged.
- `purge-deletes-a-record-whose-register-is-rationed.py` stops at the withdrawal. With `--force` added, which hides the letter as documented, the purge refused and all 11 copies stayed. `adopt::tests::each_call` fails every read in turn, which is wider. But it runs in memory and joins the doubts itself, so it would not notice if `Search::cover` or `forget` ignored `refusal`. It is **less strict** in that respect: no test in `purges` uses an allowance.

## The changed tests

| test | verdict |
|---|---|
| `no_other_command_delivers_a_purge` | As strict, and checks more. |
| `Archive::steward`, which ages afterwards too | As strict. No assertion has changed. |
| `purges::histories`, `a_purge_keeps_what_another_grant_had_saved_first` | As strict. The flag restores what those steps did, and the new guard has its own test. |
| `purges::outages`, the audit's list of checksums | Stricter. |
| The lab's load of notices | As strict. Its purges skipped the wait and the guard before too. |
| `rescue.rs`, `years.rs`, `adopt::tests` (not in the list of changed tests) | They follow the new signatures, and are as strict. |

## What held

- Six random histories of 22 steps, some begun by 0da80a8d: nested folders with a shared file, withdrawals by path and link, purges into three folders, and both undos. In the end 17 copies were undone and forgotten, and both versions came back whole each time. In five, no withdrawn file was served after any undo. The sixth shows the first lead.
- One run on three copies of 0da80a8d: one in the usual folder, one moved, and one elsewhere with its withdrawal undone. A later purge left what the first relies on. Each refusal's advice worked, and all came back whole.
- One run with two new steward's keys, one by an offline root, between a purge, its undo and a second purge. `--written-by` still found the restored chunks, and `audit` passed.
- One run of `audit --sha256`: it kept a purged file's line, and with a page lost it failed, named the folder, and kept all three lines. `audit --record` passed beside the purge.
- A dropped second purge with a copy, after the first copy was forgotten, could be voided.

## Leads

- Seen: `purge --undo N` after `withdraw --undo N` revives withdrawal N, with only the chunks that other withdrawals hide. The list then shows a folder that is mostly public.
- Seen: a damaged `purges.json` in the usual folder stops `purge --undo --copy BACKUP`, and an unrelated `--no-copy` purge. The error says to put the file back.
- Seen: if the only other box has just `bagit.txt` when a box is denied, it equals an earlier state, spares nothing, and stays closed.
- Read: if the dropped purge was of a sheet's form, `withdraw --undo` names the master's number for voiding, which has no copy.
- Read: a `--written-by` that is brought back from a copy of 0da80a8d has `listed_until` 0 too, even for a revoked grant.
- Read: every withdrawal reads the index of each known copy, so a hung disk would hold it up.
- Read: copies of 0da80a8d all have the id 0, so a second copy of one withdrawal passes for the first, moved.
- Not tried: several sections, power cuts, killed `replace-key`, a resumed `audit --record`, `audit` under allowances.
