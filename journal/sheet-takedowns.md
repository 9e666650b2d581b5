# A takedown of a sheet takes all its forms

**The problem.** An independent test withdrew the reported URL of a page. Its JPEG gave 451, and its TIFF, its ALTO and its snippet stayed public. [Names](forms.md) can only suggest those, so `withdraw` listed them and took none.
A volume's `sheets.csv` states them. But any publisher writes that, so it may only add files from its own folder, and each is shown before the question.

## How the forms are recorded

| option | why, or why not |
|---|---|
| One withdrawal with several paths | `purge 1` would then delete files that a table has chosen and no person has named. The record, the copy and the search for what spares all know one path. |
| A withdrawal for each form, unrelated | An undo would need up to 16 numbers. Undoing one sheet would give back the many-paged master while another of its sheets is still down. |
| **A withdrawal for each form, which notes those that brought it** | Built. It ends with the last of those, or by its own number. Naming it makes it an ordinary withdrawal. An undo leaves one that is purged, as its record is what the copy goes by. |

A denial deletes nothing and already has several targets, so there the forms share its number.

## Files that sheets share

- **One file in several rows,** such as a many-paged TIFF, holds the withdrawn sheet, so it goes. The other sheets lose their master, and keep their images and texts.
  Following the shared file on to its other rows would take the whole volume.
  Naming the shared file at first took it alone. An independent test withdrew a many-paged master, and every JPEG, thumbnail and snippet made from it stayed. So a named master or image takes all its sheets. A shared text or PDF still goes alone.
  A folder within a volume stands for its files. Some exports have one for each sheet, and its thumbnail lies elsewhere.
- **The volume's PDF** goes only if a row names it, which `prepare` sees to if it [can tell](prepare.md) that the PDF holds every sheet. One design also took up to four PDFs beside the table, by their place. That took a finding aid along, so it is gone, and both commands list such files instead.
- **The same bytes in several files,** such as blank thumbnails. The first guess was to leave these to the rule that other paths spare. That holds only for a withdrawal in a name's newest version:
  earlier versions spare nothing, and a denial's targets are denied wherever they lie. So such a form is left, and shown as left, unless the same command names all those sheets.
  The price is that a sheet which was scanned twice, with equal texts, keeps its text until a person names both.
- A denial can still reach a blank thumbnail in another volume. It lists those places.

## What a table cannot do

It cannot fail the command. A table that is lost, too large or slower than 30 s gives a warning, and the old guesses by name. A form that other records spare gives a warning, where a named path gives an error.
A form that claims more bytes than the list of chunks has room for is left. A file that names suggest, and that the table gives to another sheet, is still listed as possible, as the table may be wrong.

## Tables with faults, and missing files

At first any fault made the table unusable for all. So the `rm` that follows a takedown cost the volume its page, and the next takedown there took one file. So did one umlaut in a table that Excel had saved in its own encoding.
Now a takedown follows every sound cell, and warns. Pages still fall back on a malformed table.

| rule for a missing file | why, or why not |
|---|---|
| A row whose files are all gone is no sheet, and any other missing file is a fault | The ordinary steps break it. A blank thumbnail is left, and `rm` of a withdrawn many-paged master leaves a missing file in every row. Later sheets would also change their numbers. |
| It counts as taken down | An archive that keeps its masters elsewhere would show no sheet. |
| It counts as an empty cell | After `rm` of a withdrawn image, the sheet's label and any form that was left would come back. |
| **It is left out, and so is a sheet without its scan** | Built. `?files` names the first. Only if no scan is there do the pages fall back. |

## What is left

- A PDF that no row names, a DjVu file or a text of the whole volume is only listed, with a command. So are the forms of earlier versions that differ, by `withdraw`.
- The sheet's label stays in the public `sheets.csv` and METS.
