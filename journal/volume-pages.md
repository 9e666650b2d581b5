# The pages of a volume

A folder with a `sheets.csv` shows thumbnails, and each of its files that the table names opens its sheet. One function, `Reader::belonging`, finds the table.
[forms.md](forms.md) has the guesses that still apply without one.

## The problem

In an independent test, a reader saw no picture in a volume of TIFFs, needed 216 key presses to find a map among 300 sheets, and met a volume called "PR-001".
The aim for listings was 200 uncached titles within 1 s from homes.

## Decisions

Only the chosen option of each row was built, unless it says otherwise.

| question | chosen | not chosen, and why |
|---|---|---|
| When are a table's files looked for? | All of them, when the table is first read. The result is kept by the folder's link. | Only those of the sheets shown: a search, a takedown and a page could then disagree on whether the table counts. |
| A column is misspelt | The table is unusable. | Ignoring it like an unknown one: a takedown would miss every master, in silence. |
| A label such as `=1+1` or `1-2` | An apostrophe before it, which reading drops only where writing would have put one. So `'Tis` stays. | Quotes: spreadsheets evaluate what is in them. |
| Thousands of sheets | Pages of 200. | One page with lazy images: without scripts, browsers fetch them all at once, and 2,000 small reads make an address bulk. |
| The way to another 200 | A list to choose from. | A strip of links was built first. At 5,000 sheets it hid the current part, on a desktop too. |
| Reading ahead after a thumbnail | None, by `?thumbnail` in its URL. | A rule by size would also stop it for small transcripts. With no rule, a page's parallel requests each look like a first page, and use up the reader's 16 guesses. |
| Which takedown hides a sheet? | That of its image, or of a master that is only its own. | Any form's: a withdrawal of one sheet takes the volume's PDF too, which would hide them all. Only the image's: a thumbnail would go on showing a withdrawn master. |
| Titles in a listing | All at once, kept by the folder's link, for 1.5 s at most. Each request judges the file that a title came from. | A file of titles in the folder above: it would be one more thing to keep in step, and to withdraw. |

The reads of titles count as what follows an answer's headers. Otherwise a listing that the cache has could be refused for their sake.

A wrong guess: that looking for a table would cost a plain folder nothing. A test that counts the cache's hits found one more on each page. The sorted folder now notes whether it has a table.

## Times

16 nodes behind emulated home links (20 Mbit/s up, 60 ms, 0.5% loss), on four cores of a very busy machine, in a build without full optimisation. Each figure is the range of five new gateways.
A volume has four forms for each sheet, in four folders.

| page | uncached | the gateway's processor time for that | again |
|---|---|---|---|
| a listing with 200 titles | 272 to 369 ms | 103 to 147 ms | 4 to 12 ms |
| a volume of 30 sheets | 195 to 205 ms | 12 to 18 ms | 2 to 8 ms |
| a volume of 2,000 | 280 to 318 ms | 67 to 100 ms | 4 to 14 ms |
| one of its sheets, with nothing of the volume cached | 336 to 419 ms | 66 to 93 ms | 3 to 7 ms |
| a volume of 20,000 | 1.0 to 1.4 s | 552 to 809 ms | 4 to 12 ms |

The listing needs three round trips: its own page, each volume's, and each `About.txt`. That is 180 ms here. The largest volume is bound by looking up 80,000 names, one by one.

`lab reads titles --nodes 12` was slower on the same machine. It runs the nodes and the gateway at a low priority, and the load was about 130 on 32 cores.
Of five listings the median took 671 ms, and the slowest **missed** the aim with 1,068 ms. The volume of 2,000 took 918 and 1,184 ms, and its first sheet 1,111 and 1,782 ms. It has not run with 600 nodes, or on a quiet machine.

Of 200 thumbnails, Chromium fetched 36 at once on a phone and 60 on a desktop, when told that it has a fast connection. Where it takes itself to be offline, as in a test's namespace, it fetched 165 and 200.
A first browser test took that for a fault.

## What is left

- An export with a folder for each sheet costs a read for each when it is first opened, 64 at a time.
- A manifest reads the start of every image for its size. For over 2,000 uncached sheets, that can make its reader bulk for a while.
- A table that names a file which was removed after a takedown is unusable until it is corrected.
