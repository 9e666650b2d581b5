# An independent test of volumes, from `prepare` to a hit

## Tried

- Exports of new data in the shapes of Goobi, the DFG Viewer (Kitodo's names), Transkribus, Chronicling America (as a bag) and Tesseract, and a PDF alone. In Chromium, each of their 19 sheets' words gave one hit, which led to the right scan with the word marked. That is now `system/shelf.rs`.
  They have 16-bit, CMYK, pyramid and many-paged TIFFs, JPEG 2000, PNG and JPEG, and German, Polish, Russian and Japanese names.
- By hand: the real Tesseract 5.3 on PNGs and a fax of three pages, a film, recordings, Goobi's working folder, a reel's targets, and 12 pages at widths of 1,200 and 390.
- Adding, renaming, removing and redacting a master, with `put` before and after `prepare`. A table saved by LibreOffice. Kills, a full disk, a read-only disk, an unreadable folder and no libvips.
- `get` with an empty cache and `put` again, and a copy with other times: both gave the same link. An unprepared folder was saved by this program and by 0.5.0's. A sheet's withdrawal took the volume's PDF, and left the next sheet.

## Found and mended

| fault | now |
|---|---|
| **Leak.** An export's own JPEG of a redacted master failed only one run. Deleting the table or the row spared even that. | It is noted, and fails `prepare` and `put` until it changes or goes, or `--keep-named`. |
| **Leak.** `put` did not look at a master of which nothing was made, as in a whole DFG export. | It compares every scan. |
| **Leak.** A master that was removed, or redacted under a new name, gave only a warning, and its old JPEG was published. | `put` refuses. |
| **Leak.** No redaction named the volume's PDF, and a takedown missed one in `download/`. | It is in every row, if METS names it or it has a page for each sheet. |
| **Leak.** A PDF beside a Transkribus folder became a second volume, with its own pictures of every sheet. | `prepare` fails, and says to move it in. |
| A newspaper's page that was never filmed failed every run, with advice to edit a file inside the bag. | It is a note. |
| Two Goobi volumes in one folder gave 36 problems, and the first one's title. | Each METS gets one line that says to part them. |
| `put` saved a table in a spreadsheet's own encoding, or one whose masters were excluded, without a word. | It warns. |
| A word in a many-paged TIFF's OCR gave three hits, two of which led to the TIFF. | It gives the sheet. |
| That sheet's transcript came from the PDF, with broken lines, and a JPEG's download was called `TIF.JPG`. | It comes from the plain text, and is called `JPG`. |

Two of the builder's assertions stated the old behaviour, and were made stricter: that a second run passes, and that `put` only warns of a master that has gone.

## Left

- Small TIFFs still take four times as long as with batches of `vipsthumbnail`. Batches need links with safe names, which exFAT lacks, and a second pass to find the file that has failed.
- A text of the whole volume is in no row. A change to the volume's PDF alone puts no sheet in doubt. A film's poster is not its thumbnail.
- A text of several sheets that ranks above their own texts is still a hit of its own.

## Not tried

Windows, macOS, Excel, exports from the real Goobi, Kitodo or Transkribus, Mirador, and the times of listings and of `word*`.
