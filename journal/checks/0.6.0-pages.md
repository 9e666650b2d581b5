# An independent test of 0.6.0's forms, searches and record pages

It ran on five nodes and a gateway, beside a gateway of 0.5.0. The data were 22 layouts of twelve sheets, made after the exports of
Goobi, Kitodo, the DFG viewer, OCR-D, Transkribus, Chronicling America, the Internet Archive and Tesseract.

## Found and mended

| what happened | cause | mend |
|---|---|---|
| `withdraw` did not name a page's OCR text, or the volume's METS, in the layouts of Goobi, Kitodo and the DFG viewer. For `Bilder/3.jpg` it would not name `ocr/3.txt`. | If the own folder's name was no known word, the folders with known names were taken to be on the way to the volume, and their files were passed over. | Their files are possible forms. `default`, `download`, `max`, `media`, `min` and `orig` are words for forms, so hits in these layouts now open their scans too. |
| It did not name `seq-3/ocr.txt` for `seq-3.jp2`, `0003/ocr.txt` for `0003/image.jpg`, or a volume's DOCX, HTML and TAR. | Folders, and names with only words for forms, were no candidates. | They are. A folder is only possible, lest `Photos.txt` put all of `Photos` into the first command. |
| For a cited `NAME@5/1.jpg` it did not name the master that version 6 had replaced. | It looked only back. | Later contents are in the second list, as one may be the redacted copy. |
| With scans from 0 and texts from 1, each hit opened the next sheet, where 0.5.0 opened the text if the folders differed. `withdraw` named the wrong text as "another form". | Only the series' lengths were compared. | Their first and last numbers are too. A hit opens the text, and `withdraw` warns. |
| `ocr/ada-1.txt` no longer opened `ada-1.jpg` if there was a `bob-1.jpg`. | Any image with the number was a rival. | One with other words is not. |

## Found and left

- `withdraw` does not name a TIFF of many pages, unless it lies beside the volume's folder under its name. Its line "Withdrawal 1 (...)" printed a name's control characters raw, as in 0.5.0, which is mended since.
- Hits open the text, and no wrong sheet, for Transkribus's `page/`, for a folder for each sheet, and for `access/` beside `objects/`. 0.5.0 opened the scan in the last.
- A search misses an escaped word in JSON that is itself a string within JSON. It does not read an HTML page's scripts. A hit by an escaped word outside a `.json` has its path as its snippet.
- While anything is taken down, a gateway that starts writes anew each segment with deleted items. With 30,000 texts and an index of 139 MB that took 8 s of one core. Searches were answered meanwhile, but a new version's were complete only after 9 s.
  That is about a minute for each GB, which the guide now says.

## What held

- The printed command, run by bash for 23 odd names (quotes, `$(...)`, `%41`, `?`, `#`, a newline, an escape, decomposed accents), withdrew all 46 files.
- A redacted copy gets the true error from `put`, `/upload`, and S3's PutObject and UploadPart. Publishing it first, as the guide says, works.
- Escaped words are found under nine names, and a word that ALTO breaks is found on both pages. `left_out` counted rightly.
- In Chromium, FFV1 and AIFF play the MP4 and MP3 beside them. MPEG-4 part 2, ALAC and ADPCM show the note, and FLAC and Opus do not. Each of 23 recordings had a fitting type.
- The guide's nginx with HTTP/2 gave 600 of 600 images at 128 at once. At 300 at once from one address, 13 got 429.

## Times

Release builds from before these mends, warm, alternately, with the least and the most of seven requests:

| | 0.5.0 | 0.6.0 |
|---|---|---|
| 50 hits in one folder of 30,000 texts | 18 to 29 ms | 16 to 28 ms |
| 50 hits in a volume of 2,000 sheets in three folders | 25 to 83 ms | 9 to 57 ms |
| an earlier version's page of a sheet in that volume | 3 to 7 ms | 6 to 10 ms |

So no cache of parsed names was built. `withdraw` of one sheet took 4.4 s in a name with 1,279 versions, of which 320 had changed its volume of 6,000 files, and looked at all.
At that rate it would say at about 3,000 versions that it has not. No larger name was tried.
