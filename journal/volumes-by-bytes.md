# A sheet is known by its bytes

Every edit compares the volumes of the version that it would publish with those that are there, and refuses what would leave a changed scan's forms.
`prepare` leads each row of an edited table to where its scan's bytes are now. Where bytes do not decide, it leaves the table and fails.

## The problem

Independent tests that worked as an archive does found over thirty faults. Most had one of two causes: only the folder on disk was checked, and a name stood for a scan.

## Edits

| question | chosen | rejected, and why |
|---|---|---|
| Refuse, or update the volume? | Refuse | To update, `rm` and `mv` would have to rewrite the staff's table, and a one-file `put` would need libvips. |
| How is a form known to be current, if it stays while its master changes? | A note vouches: one that `put` has just held against the disk, or one that comes with the edit | Hashing the new master from the network is exact, and reads gigabytes. Demanding new bytes fails for the unchanged pages of a redacted PDF. |
| How is `--keep-named` told from a copy that was prepared afresh? | The note keeps the hashes that it has seen replaced | Without them, a bag that is made again publishes the export's old JPEG. The price is that a note now depends on its history, by a line for each change. |
| How is a mirror known? | By its notes' folder above the path | A flag would be passed for other folders too. |
| S3 | Not mended | A sync sends files in any order, so no single write can be refused. A page would need each form's history, and a volume is read, and cached, by its folder's link alone. The master's size in the note would miss a blackened, uncompressed TIFF. |

An edit that only adds files reads nothing more. Any other repeats the comparison of the two versions, looks for a table in each folder above a changed path, and reads the tables and notes that it finds.

## Rows

| question | chosen | rejected, and why |
|---|---|---|
| What marks a page? | The hash of its JPEG, which the note has already | A column of hashes would survive every kill and hand edit. But existing tables lack it, and spreadsheets mangle hexadecimal. A page whose row was deleted has no mark, so it can force a question. |
| What if a run is killed after it has written the table? | One line in the note, before the table, has the table's hash and all files' hashes | With a line for each file, half a renumbering was followed twice. The one line also replaced three special states of the note. |
| What if staff have renumbered the table too? | It counts as it stands if it names a new name, or lacks one that has gone | Always following would shift it twice. After two scans have swapped names nothing shows it, so the rows follow, with a note. |
| Renumbered and corrected at once | Ask | The order of the names suggests an answer, and a wrong one is silent. |

## Wrong guesses

- Only a renumbering among the scans was first taken for one. The seeded test removed the last sheet but one and corrected the last: only the text had moved.
- Equal bytes under another number first counted as a move. A test of the fix filled in an empty text and added another, and kept an original as `2.tiff`. Now a text follows its bytes only when scans do, and a scan that makes room must stay in its series and pass none that stays.
- `pdftotext -cropbox` with the box's size passed the test of a left page. For a right page it gave *only* the facing page, as its area counts from the media box. The table of kinds found that.
- A list of libvips's harmless warnings would refuse every scanner's private tags. So there is a list of those about pixels. poppler's errors fail a page unless they are known to be about something else.

A new sheet in the place of one that is removed in the same run counts as its correction. Nothing can tell the two apart.
