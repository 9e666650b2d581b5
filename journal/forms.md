# Which files are one record in several forms

One module, `client::forms`, finds the files that may be the same record, and says how sure it is of each. A search hit opens a scan only if no other is possible.
A citation and `steward withdraw` name them all, with words that say which are only possible.

## The problem

0.5.0 had three rules, and an independent test in a browser broke each. `ocr/0001.txt` opened `thumbs/0001.jpg` and not `access/0001_access.jpg`. `text/2.txt` opened an unrelated `photos/2.jpg`.
`ocr/1.txt` opened the cover `1.jpg`. A citation of `jpg/0003.jpg` said "the same" after `tif/0003.tif` was replaced. And `withdraw` had no rule, so a withdrawn page stayed public as its master and its text.

## The options

| option | why not, or why |
|---|---|
| Pair only within one folder | It is never wrong, but `ocr/` beside `jpg/` is the commonest layout, and each of its hits would open raw text. |
| Pair if there is exactly one image with the stem nearby | The first guess. `photos/2.jpg` is the only one, and is wrong. So is the thumbnail, as the true scan has a suffix and was no candidate. |
| Count every folder nearby as forms | `1891/7.jpg` is then a form of `1881/7.jpg`, and the printed command would take down another volume's page. |
| **Find candidates widely, and grade them** | Chosen. A wide net can only make a page open the text, or make a list longer. |

Words for forms (`ocr`, `tif`, `master`, `thumb`) are dropped from names and paths. What is then equal is *likely*. What only has the same number, or lies in another folder nearby, is *possible*.
A text in a folder of texts gets a scan if every image among its candidates is likely, their folders have equally many, and none has fewer than there are texts. That last count is what tells a cover or a few plates from the pages.

## What it costs, and what is left

- `ocr/1.txt` no longer opens `Bilder/1.jpg`, as nothing tells that folder from `photos`. The words are English.
- Folders are listed, where a stem was looked up before. A page lists 40,000 entries around a folder at most. Beyond that it pairs only within the folder, and a citation says that it has not compared all.
- We thought that no rule on names could see scans that are numbered from 0 beside texts from 1. [An independent test](checks/0.6.0-pages.md) found that the first and last numbers of the two series show it.
  What no name shows is a shift within one range, as after a sheet that was scanned twice.
- More than 16 folders side by side are taken for volumes, and only those that are named for a form are looked into.

Times of a warm gateway on a very busy machine, from four or five requests each, so only their size counts:

| | 0.5.0 | every name taken apart | only names with a hit's number |
|---|---|---|---|
| 50 hits in a volume of 2,000 sheets in three folders | 27 to 64 ms | 37 to 46 ms | 36 to 52 ms |
| 50 hits in one folder of 30,000 texts | 9 to 17 ms | 166 to 216 ms | 79 to 114 ms |
| an earlier version's page of a sheet in that volume | 4 to 11 ms | 52 to 64 ms | 33 to 37 ms |

So the last two are slower than before. Keeping a folder's parsed names, as its sorted entries are kept, should win most of that back, and was not tried.
On a quieter machine, an independent test found the second row equal to 0.5.0, and the third at 7 ms against 3 ms.
