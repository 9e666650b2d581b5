# An independent test of the last mends before 0.6.0

It covers what the testers of [volumes](0.6.0-t-prepare.md), [sheets](0.6.0-t-sheets.md), [S3](0.6.0-t-s3.md) and [the store](0.6.0-t-store.md) mended themselves, and the mends after the run among 5,000 homes.
No acknowledged write lacked its four copies, and no read was wrong. All runs were single, on loopback, on a machine with a load of 100 to 260.

## Found and mended

| fault | now |
|---|---|
| **Leak.** `put --exclude '.*'` left out `prepare`'s hidden note, and with it every check. It saved the old JPEGs of a redacted master. | `put` looks for the note on disk, beside each table and each `sheets.files` that it saves. |
| **Leak.** A scan that joined a table which staff had edited got a row without the volume's PDF. So its redaction did not name the PDF, and its takedown would not take it. | A new row gets the PDF. A row from which staff have taken it stays so. |
| **Leak.** With a title above a table's header, a takedown said that it followed the table as far as it could, and followed no row. All 19 takedowns left forms public, and 18 left some unlisted. | It follows the rows below the header, and all 19 then left nothing. Readers still get plain files. |
| `steward refound --all`, at an address that the ticket's node had shut out, took the live network for a dead root section, and advised fresh nodes for it. The new error had got past the guard for a network that does not answer. | It stops, and names the cause. |
| `put` warned that one missing file costs a volume its page and its takedowns. Another mend had ended that. | The warnings say what happens. |

The first four have tests. Those of the second and the fourth failed before their mends. For the other two, the same steps failed on real processes.
A flooded node also [failed one new reader in 5,000](../chance-failures.md#one-read-in-a-flood).

## Tried, and sound

- Each of the 19 sheets of `shelf.py`, taken down by a random one of its forms, in turn by `withdraw` with its undo and by `deny add`. Files were matched to sheets by their words and greys, and not by the table.
  Every form gave 451, and left the thumbnails, the ZIP and the hits, and every other sheet's own files stayed. That held for plain tables, for UTF-16 with semicolons, and with a bad row and an open quote.
  Windows-1252 had lost a letter of one PDF's name. That PDF stayed, and was listed.
- A many-paged master and a folder of thumbnails, withdrawn in an earlier version. Redacting a master, removing a sheet and replacing a PDF, with `put` before and after `prepare` and `--keep-named`.
- An edit that is interrupted after its result. Three nodes killed and restarted in turn under a gateway without a cache: each next read was right.
- Uploads of one chunk to eight nodes without spares, after reads from the same address had drawn on the shares. They went through a gateway and by `put`, and the disks were counted at each acknowledgment.

| nodes with 6 GB a month | acknowledged, of 18 | fewest copies | slowest |
|---|---|---|---|
| three | 18 | 4 | 0.6 s |
| six | 18 | 4 | 0.7 s |
| all eight | the first 6 | 4 | 43 s |
| three, one of them of 0.5.0 | 18 | 4 | 54 s |
| six, one of them of 0.5.0 | 16 | 4 | 54 s |

The last three lines ran at twice the load. The mixed networks had two nodes of 0.5.0, and every third upload was by its `put`, which we stopped twice after 70 s.
With all eight limited, the gateway then gave 503 after 60 s, and `put` went on waiting. That is [the known limit](../bugs/uploads-wait-for-busy-holders.md#what-is-left), but the 503 does not name the allowance.
The waits beside 0.5.0 were not traced. Its nodes and its `put` do not know the new answer.

## Only read

The size of bundles, S3's longer patience, the check of idle homes' round trips, and the gateway's standing queue. We found no fault there, and ran none of them.

Not tried: a browser, purges of sheets, takedowns beside nodes of 0.5.0, and links with delay.

## A second independent test, of the mends above

It ran the same steps on real processes with a build from before these mends, with them, and with its own. The machine's load was 100 to 600.

| fault | now |
|---|---|
| **A takedown took other sheets' PDFs.** The mend for added scans took every row for new at a first run beside the staff's own table, and after scans were renamed. A deed on sheets 1 and 2 and a will on 3 and 4 were both written into all four rows, and a takedown of sheet 1 took the will. The build from before did not. | Neither kind of row counts as new. |
| **Leak.** Below three titles or empty rows, which a spreadsheet saves as `,,,,`, a table passed for an ordinary file. A takedown took no other form. With three empty rows, `put` and `prepare` said nothing. | A line with five of the columns' names is the header anywhere in the first 4 KiB. |
| **Leak.** `put --exclude 'sheets.*'`, or `'.*'` with `sheets.csv`, saved an export's own JPEGs of a redacted master. | `put` looks for the note in each folder that has a saved file below it. So it also refuses a volume's masters alone, if one has changed since `prepare`. |

Each has a test. Those of the first two failed before their mends, and for the third the same command did. The test of `put`'s warnings now covers their new words.

**Still open:**

- `put` checks nothing without the note, or above the folder that it is given. So it saved a redacted master's old JPEGs from a fetched copy of a volume that was put with `--exclude '.*'`, and with `put VOLUME/jpgs`. In a copy without the note, `prepare` fails and names those JPEGs.
  `put` has since learnt to check the volume around what it is given. A copy without the note has nothing that says what its master was, so that stays a limit.
- A title with a line break in its cell stops a takedown from following the table. The takedown says so, and `put` warns.
- By reading, a new scan gets each PDF that several rows share, even one that holds only a part of the volume.

**Sound:**

- 24 `put`s of plain folders, unprepared exports, a bag, prepared volumes and single files, with and without `--exclude`, succeeded with all three builds.
- Takedowns took the named sheet's forms and no others with a byte order mark, CRLF, semicolons, UTF-16 with tabs, quoted cells, `sep=;`, titles and empty rows.
- The warnings are true. A gateway left out only the sheet whose image was not saved, and showed plain files for a table with a title.
- `refound --all` stops at a network that shuts it out, at a healthy one and at one that is down, each with its own cause.
- In three runs of `lab flood` of 60 s on this build, all 231 reads by new clients of 0.5.0 were right. In one on nodes of 0.5.0, 74 reads by this build were right, and one more found its ticket's file gone, probably as the run had ended.
  `lab`'s own reads at the flooded node first seemed slower with the new Retry, at a median of 2.5 s against 1.5 s. That compared two profiles. With the same profile, side by side, it was 2.9 s against 2.8 s, in one run.

Not tried: `withdraw` (these takedowns were by `deny add`), `put --into`, a browser, and enough readers to meet a Retry's id that is in use.

## A third independent test, of the mends around volumes

It ran about 60 `put`s on five real nodes, with a build from before these four mends and with one that has them.

**One regression, now mended.** The look for the volume around a path failed if that path could not be resolved, even with no volume near. That stopped a relative path below a folder that the user may not enter, and `/dev/stdin` on a deleted file, such as a large here-document.
Such a path is now checked as it was given. It has a test, and commands of both kinds failed before. No second test has checked this mend.

**Sound:**

- Files, folders, `.`, `..`, links, `-`, `--into`, `--add`, a plain folder in a volume or on a shelf, and a user without a cache. Pipes by name and missing paths are refused as before.
- After a redaction, a part of the volume was refused, also through a link, from within and as `/dev/stdin`. The printed command ran as it stood, and the part was saved once the forms that it named had gone. `--exclude 'sheets.*'` was refused too.
- `prepare`, `put --into`, the volume's page, a search, `steward withdraw` and a redaction. The sheet's four files gave 451 and left the hits, and all others kept their bytes. Below four titles and empty rows, the same four went.
- A deed and a will stayed on their own two rows each, at a first run and after renaming, and withdrawing sheet 1 left the will. An added scan got the volume's PDF.

| `put` of one small file in 2,000 sheets, with 1.9 GB in memory, at a load of 70 | five runs |
|---|---|
| before | 163 to 231 ms |
| now | 234 to 401 ms |
| now, without `prepare`'s cache | 290 to 555 ms |

**Left as it is:**

- Without that cache, as for another user or on Windows, each `put` of a part reads all of the volume's scans. On a real disk that will take far longer, which we did not measure.
- A part is refused if the user may not read the volume's note, its folder or a folder of its scans. In the last case `put` says that a scan "has changed or gone". An unrelated folder inside a volume with a changed scan is refused too, until `prepare` has run.
- `put - < FILE` checks nothing.
- After a refused `put VOLUME --into` and a `put --into` of one of its files, the next `put VOLUME --into` blames "another publisher". Run again as it says, it publishes. The build from before does the same.

Not tried: Windows, a browser, and a volume on a slow disk.
