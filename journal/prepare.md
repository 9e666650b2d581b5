# Preparing volumes

`prepare` calls the programs of libvips and poppler, and keeps what it makes in one folder of each volume, with a note of each output's source and of both hashes.
It removes outdated outputs before it does anything else, and `put` refuses a volume that has any. A table that staff have edited has the last word, and is merged with what has come and gone.

## The problem

Readers could not see a TIFF, and pages guessed which text belonged to which scan ([forms.md](forms.md)). Making JPEGs is easy. The danger is the copy that nobody thinks of: a master is redacted, and its old JPEG is published again.

## The options

| question | chosen | rejected, and why |
|---|---|---|
| Where do outputs go? | `sheets.files/`, under their sources' whole names | Beside the masters they would break a bag, and a lost note would turn them into scans. In their own folder, a file that the note lacks is a failure. |
| Is the note saved? | Yes, and it has no times, so the same files and changes give the same link | Kept only on the staff's machine, it would not reach whoever fetches the volume to redact it. |
| How is a change seen? | By hash. The time of change and the inode spare the reading, where the disk has them | Size and time of modification: `cp -p` keeps both. |
| What if it is killed? | An entry is synced before its file gets its name. Drafts lie in a folder that `put` refuses | Nameless drafts exist only on Linux, and would not stop `put` from saving outdated files. |
| What if staff forget to run it? | `put` compares the sources' hashes | A line in the guide. |
| An export's own JPEG, after its master has changed? | It is noted, and `prepare` and `put` fail until it changes or goes, or `--keep-named` | It first failed only once, so a second run, or a nightly job, published it. The flag covers only what an earlier run has named. |
| The whole volume's PDF? | In every row, if METS names it or it has a page for each sheet | In no row, only a guess by its folder took it down, and no redaction named it. |
| Which page is a row? | A column of our own, which readers ignore | The output's name: it is gone while a master cannot be read, and labels would then move to other pages. |
| Does a TIFF have pages, previews or a profile? | 40 lines read its directories | `vipsheader` costs another start, and counts a pyramid's levels as pages. |

## What libvips 8.14 did

- `thumbnail` made 94 by 125 pixels of a JPEG 2000 of 3,000 by 4,000, and succeeded. So those are unpacked first. So are TIFFs with several pictures, in which it may choose a smaller one that predates a redaction.
- `thumbnail --fail-on error` passed half a JPEG. The loader's own option does not.
- `--export-profile srgb` took 0.51 s against 0.11 s for one scan, so only files with a profile get it.
- Its plug-ins took 23 ms of a start's 70 ms of processor. Without them, 400 small scans fell from 56 to 61 s of processor to 44 to 50 s.

## What tests found

The seeded model found that rows which staff had deleted came back, if a scan was renamed and the next run was killed: once before the table was written, and once after. The note now keeps a file that has gone until the run ends. Seeds 800 to 2,999 then passed, once.

The first rule for folders took `Bishop's transcripts` for the texts of the folder above, and `Memphis TN` for thumbnails. The sample's new volume did not fit on the disks of 200 kB that two tests use, so `dev` leaves it out there. It does so with chunks of under 16 KiB too: a test limits a purge to files of 4 KiB, and the temporary list of all chunks outgrew that.

## Speed

The figures are in [performance.md](../docs/performance.md#preparing-volumes). `prepare` beats two `vips thumbnail` commands for each scan, as it starts libvips without plug-ins.
It **misses** `vipsthumbnail` with a quarter of the files for each core, which starts eight programs in all: that took 1.6 to 1.8 s of processor for the 12 large scans, against 2.0 to 2.3 s, and 10.5 to 11.4 s for the 400 small ones, against 44 to 50 s.
Batches would need links with safe names, as `vipsthumbnail` takes only names, and a second pass to learn which file has failed. They were not built.
