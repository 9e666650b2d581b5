# The deny list, deadlines and open files: an independent test

It ran real processes on three shared cores, with unoptimised builds. Each figure is from one run, unless it says otherwise.

## Found and mended

| found | mend |
|---|---|
| A folder that was denied while withdrawn had its files served by their links after the undo, and by `/a/SUBFOLDER/file`. 0.5.0 refused them. | `--steward` reads the folder. Without it, [the denial takes all withdrawn chunks](../deny-list.md#what-it-costs) until it is repeated. |
| After `deny import --anyway`, the files of a changed folder that a link had denied went from 451 to 200, with a warning. So did `/a/SUBFOLDER/file` of a withdrawn one, after its undo. | What the old gateway denied for a link is not spared. `a_converted_deny_list_refuses_all…` converts a real 0.5.0 gateway's state. |
| On a busy link, the 20 s for a read cut downloads that 0.5.0 finished. | [Only a stall cuts them.](../bugs/judge-excused-late-answers.md) |
| The staff's guide said that withdrawn records are readable during `replace-key`, and to deny them first. They are not: 1,270 requests meanwhile all got 451. | The advice is gone. |
| Three lines of this release's changelog stood under two older releases too. | Removed. |

## What held

- Denied files and folders were refused or left out by path, link, page, listing, search, ZIP, IIIF and S3, also for a copy and a new upload.
- A redacted TIFF was served on all of those routes. Its bare link was refused until the guide's two commands had run.
- A changed folder's old link failed with advice, and `--everywhere` then denied its old files and not its new one.
- A list of 0.5.0 with a byte order mark, CRLF, URLs, accents, a remark, a removed line and a path that leads nowhere stopped the gateway. The printed command named each doubt.
- Fifteen commands that were sent a kill at various times, and one on a full disk, left a sound list.
- Among 20,000 files, denying one took 0.15 s, and all 0.27 s.
- With 4,096 open files, a reader was served beside 4,300 idle connections.
- [All of an edit's pages went abroad.](../bugs/blackout-after-a-version-hides-the-whole-name.md)

## Left

- Without `--steward`, a file that the withdrawal has spared stays served until the command is repeated, and the command fails. 0.5.0 refused that file after the undo.
- Of a purged folder only its own link is denied, and the denial counts as complete, although a purge can now be undone. [Mended since.](../deny-list.md#purged-folders)
- Each denial of a withdrawn folder stores all withdrawn chunks, at 71 bytes each. With the most that can be withdrawn, the seventh would not fit the file, and the command would say so.
- Not tried: an upload's minute on real processes, and a deny list on Windows.
