# An independent test of sheets' takedowns, their search, and odd tables

It used five nodes and a gateway on loopback, with tables written by hand, on a machine with a load of about 100.

## Found and mended

| fault | mend |
|---|---|
| A withdrawn many-paged master left every image, thumbnail and snippet that was made from it. | A named master or image takes all its sheets. |
| A folder within a volume took no forms, so a sheet's own folder left its thumbnail public. This was found by reading. | It stands for its files. |
| After `rm` of a withdrawn sheet, the volume lost its page, and the next takedown took one file. So did a volume without its masters. | [A missing file is left out](../sheet-takedowns.md#tables-with-faults-and-missing-files). |
| One umlaut in Windows-1252, or one bad row, made every takedown take one file. | A takedown follows the sound cells, and warns. |
| A transcript that only an earlier version's table states stayed public, unlisted. | `withdraw` lists it. `deny add` already took it. |
| A finding aid went with each sheet. | PDFs that no row names are listed, also by `deny add`. |
| The printed command named other sheets' texts, and for a `sheets.csv` the tables of other volumes. | It names neither. |
| A malformed table's labels were searched, and so those of withdrawn sheets. | No table is. |
| An archive's own `sheets.csv` put an error on its folder's pages and into takedowns. | It is an ordinary file. |
| A citation did not isolate a title that runs from right to left. | It does. This was not seen in a browser. |

## Tried, and sound

- Takedowns by path, by `?view&q=` and by `?thumbnail`. With warm caches, the forms gave 451 by HTTP and S3, and left the pages and hits. They were in no ZIP, manifest or earlier version's hits.
- Two sheets of one TIFF, undone in either order. Blank sheets with equal bytes. `NAME@OLD/path` after a redaction. Purging a form, undoing its sheet, and then the purge. Four kills at 0.1 to 0.6 s, and a rerun.
- Tables that LibreOffice saved with commas, semicolons, quotes and UTF-16. Tables with 9 MB, `..`, `sep=`, or a folder or themselves in a cell.
- Markup, formulas and control characters in labels, titles and names, in pages, JSON and printed commands. Sixteen shapes of `word*`.
- A collection that 0.5.0 had saved, opened in place.
- Withdrawing 1,000 sheets, as 3,001 numbers, took 2.5 processor seconds.

## Left as it is

- `withdraw` only lists the forms of earlier versions that have other bytes, such as a transcript before its correction.
- A line break in any cell, even of a column for notes, makes the table malformed. A takedown then skips that row, warns, and lists its forms by their names.
- A table that is withdrawn is followed by `deny add` only with `--steward`. The command warns.

Two tests changed with the rules, and neither is a fault test. The model of sheets' withdrawals now has missing files and malformed rows, and no guessed PDFs. The oversized table in the gateway's test now has a header.

Not tried: Excel itself, a browser, outages of nodes, a network that mixes releases, and `word*` at scale.
