# An independent test of the fixes to volumes, the mirror and `get`

Tested on aa76dff0, with the unchanged programs. The fixes to pictures and texts were not tested. Every mode of every script failed at least twice, never passed, and passes with `CONTROL=1`. None takes a fault. Causes are in `crates/prepare/src` unless they say otherwise.

## Finds

| script (.py) | kind | takes | before the fixes | cause |
|---|---|---|---|---|
| kept-original-passes-for-a-renamed-scan | leak | an original kept as `2.tiff` or `02.tif` | **new** for `2.tiff` | moves.rs, `series` |
| put-add-keeps-a-redacted-sheets-text | leak | deleting a named text or PDF, then `put --add` | the same | published.rs, `is_vouched` and `unlisted` |
| get-undoes-a-redaction-by-placeholder | loss, then leak | a placeholder sheet, an emptied text or swapped scans, then `get` | the same | client, get/mod.rs, `ensure_stored` |
| upgraded-volume-keeps-its-leak | leak | `Volltext/` or `originals/` in a volume of 0da80a8d | the same | update/doubts.rs, moves.rs |
| deleted-row-frees-a-scan-from-the-check | leak | a deleted row, then `rm` | the same | published.rs, `outdated` |
| doubted-master-is-redacted-and-its-jpeg-stays | leak, narrow | redacting a master that has been named | the same | update/doubts.rs |
| advice-empties-a-volume-with-private-masters | loss from the newest version | excluded masters, and the refusal's advice | **new** advice | cli, collection/volumes.rs; the sweep |
| stub-text-moves-a-transcript-to-another-sheet | wrong answer, or a false refusal | empty texts, or placeholder scans | **new** | moves.rs |

Three have one root: equal bytes are taken for the same file, although archives have many equal files, such as empty texts and placeholders, and keep copies.

## What held

- **Mirrors:** no find. 168 judged runs over 103 versions, with 78 kills, deleted indexes, `--verify`, withdrawals of files, folders and versions, and undos. Every few rounds a mirror was made by 0da80a8d, sometimes killed, and then taken over. Every citation, the checksums, and that nothing was lost or stayed withdrawn, were checked after each run. An earlier pass raised two alarms because the checker had the old rule for `absent`. With the guide's rule, that seed passed.
- `--erase-withdrawn` kept a file that was withdrawn, brought back and withdrawn again, and all files after the index was deleted. An edited hard link was mended at both paths. Read-only files moved. A withdrawal during a run moved a file that shares its chunk, in that same run.
- **Volumes:** 75 random insertions, removals, corrections and swaps with renumbering, of single and many-paged masters, with and without JPEGs and texts, some begun by 0da80a8d. No label or text moved, and none of 43 `put`s was refused.
- Nine edits of a published volume were rightly refused: by `put`, `--add`, `cp`, `mv` and `rm`, with either spelling of an accent, with a faulty table and with no note. Moving and copying a whole volume worked, and so did withdrawing a sheet, `rm`, `get`, `prepare` and `put`.
- Originals were named under five other names. Volumes of 0da80a8d with two series, with no note, or with a corrected transcript, had a way on.

## The changed tests

These verdicts are from reading.

| test | verdict |
|---|---|
| `prepare::tests::model` | Its assertions are as strict, and its consent lasts one run. It no longer draws a master whose pages all change while their count does, where it demanded the bug. `marks` changes at most two pages between runs, so add that case, with a refusal and no old picture left. |
| `no_edits_withdrawals_outages_and_kills…` | As strict or stricter in what it asserts: its new exemptions cover only new faults and new assertions, apart from the intended rule for erasing. But with the same 24 seeds, edits fall from 4 in 8 draws to 4 in 11, and lost chunks, late withdrawals and re-foundings skip the full judgement. Give it more seeds. |
| `a_file_has_one_link_whether…`, `an_interrupted_get_resumes…`, `what_get_and_the_map_call_done_is_synced` | As strict. Each only stops relying on the overwriting. |
| `a_file_that_is_withdrawn_during_a_run_leaves_every_path` | It demands what the old script did, at 32 moments. It lacks that script's check that the race was met: assert that in one of them a file was placed and another refused. |
| `marks` (new) | All its files differ, and it never deletes a named text. It does not demand that a kept original is named. So it cannot meet the finds above. |

## Leads

Seen once:

- `get` into an older copy keeps a scan that a colleague has removed, with a warning. `prepare` then gives it a row, though it fails over its old pictures, and `put` publishes it again.
- With an edited table, a master that moves to `originals/` counts as renamed, and gets a new JPEG. `--exclude originals` happens to leave that out too.
- An original kept as `2.tif.bak` is not named.
- `get` now keeps a withdrawn file where it used to write the redacted one. It fails, but does not say that the kept file is withdrawn.
- A mirror of 0da80a8d takes a file that was edited before the upgrade, at the same size, for sound. Advise one `--verify`.
- In this build root is not yet refused in another user's mirror. After such a run, the owner's failed at `LEFT-OUT.txt`.

From the code: pages are known by their JPEGs' hashes. With another libvips or poppler none may match, so a master whose pages are reordered would keep its labels by number.

Not tried: lost chunks, full disks, exFAT, re-foundings, METS, bags, S3, Windows.
