# A test of the late fixes

The real program ran on local networks of five or six nodes. Each script below failed at least twice with the program that has all the fixes, and passed with `CONTROL=1`. "Before" is the program before this round's fixes. Each docstring has the promise and the cause.

## Finds

| script | what happens | before |
|---|---|---|
| `old-master-leaves-the-redacted-pages-jpeg.py` | **A leak.** A many-paged master is redacted or deleted through S3, and the old one is withdrawn. The page's unredacted JPEG stays public, and its sheet is called unchanged. | right |
| `moved-transcript-hides-a-sheets-earlier-scan.py` | **A leak, and wrong advice.** After a rescan and a mended mix-up of transcripts, a sheet's old scan is given as another sheet's, and is not listed with its own. | right |
| `stray-operator-costs-a-sound-pdf-its-pictures.py` | A PDF's page with one `Q` too many is called damaged. It gets no picture or text, and an upgraded volume loses the transcript that it had. An unknown ExtGState is refused too. | right |
| `old-master-takes-the-newest-transcripts-unsaid.py` | If a redacted master was saved with loss, withdrawing the old one takes the newest version's unchanged transcripts. No sheet is named as lost. | fails too |
| `old-master-of-a-moved-volume-closes-its-sheets.py` | After a volume has moved, denying its old master closes the unchanged sheets. | fails too |
| `emptied-box-closes-the-next-box.py` | A box that was deleted file by file, and then denied, closes the next box that begins with the same file. A build from before db8450e0 was right. | fails too |
| `upgrade-keeps-the-false-pictures.py` | The false JPEGs that 0.6.0 has made stay, and nothing names them. | fails too |

**The desk's fix, 0eee234e, has no effect.** `desk-says-that-a-revoked-invite-works.py` still fails, 2 of 2. `desk/web.rs` asks the network only after the refusal `Unchecked`, and `reissue` gives `Unused` first. The fix's test sets the standing by hand.

## Earlier scripts

Of the 30 on purges, volumes, the gateway, tools and promises, 24 pass. Each ran once, in its default mode. One of them took 114 s, and had first been cut off at 75 s. `put-add-keeps-a-redacted-sheets-text.py exclude` passes too.

- Five fail: the desk's, `lift-lifts-nothing-after-a-dropped-rebuild.py`, `spare-is-not-told-after-an-outage.py`, `wrong-clock-still-joins-two-versions.py`, and the known `guides-withdrawal-makes-a-key-undeletable.py`.
- `report-passes-a-version-that-it-has-not-checked.py` cannot set itself up, as a publisher whose clock is an hour slow is now refused. So it shows nothing of its fix.

## What held

- **Pictures, on the build before the last:** 27 of 34 odd files got a true picture and text, with 16 bits, further channels, CMYK, Lab, profiles, and crop boxes that are turned, reversed or negative. Two PNGs are their own images, so they showed nothing, and a third PNG, of 16 bits with transparency, got a true thumbnail. Two PDFs were refused, as above, and three TIFFs are leads.
- **An upgrade** makes a cropped PDF's text again, without the words beside the box: 2 of 2.
- **An old master's withdrawal, on the build before the last,** took just the redacted pages after the master was renamed, split or redacted twice, and after the volume had moved: 4 of 4. `rm` and `put --exclude` refused to remove the master alone.
- **`get`** went forwards and back over versions, by name and by URL, and kept two swapped files. With three of five nodes killed, it fetched a numbered version into a new, an empty and an older folder: 3 of 3.

## Leads

- `get` refills a transcript that staff have emptied, if any earlier version had it empty. That follows the new rule.
- `get` cannot update a copy of a folder that has since moved. It keeps the files, and fails.
- `get NAME@N` into an existing folder took 8 to 10 s without a quorum, against 2 s into a new one.
- Three TIFFs get a doubtful picture with no word, as before. RGB with a fourth channel of zeros and no ExtraSamples is white. 16 bits with a MaxSampleValue of 255 are black. RGB in floating point is taken as linear.
- Not tried beyond the earlier scripts: the mends of purges, of volumes and of the gateway's saved versions. No faults were made under load.

## What became of the finds

The two leaks, the stray `Q` and the desk are mended, each with a test. The others are in [the known issues](../../docs/known-issues.md#open-bugs-that-have-no-test-yet).
