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
  Following the shared file on to its other rows would take the whole volume. For that reason too, naming the shared file takes it alone.
- **The volume's PDF** is in no row, unless `prepare` [can tell](prepare.md) that it holds every sheet. It was first only listed, and a trial on a Goobi layout left the withdrawn page public in it. So up to four such PDFs, beside the table or in a folder named for PDFs, go too.
  This is the one guess. A finding aid that lies there is taken with them, is shown, and has a number to undo.
- **The same bytes in several files,** such as blank thumbnails. The first guess was to leave these to the rule that other paths spare. That holds only for a withdrawal in a name's newest version:
  earlier versions spare nothing, and a denial's targets are denied wherever they lie. So such a form is left, and shown as left, unless the same command names all those sheets.
  The price is that a sheet which was scanned twice, with equal texts, keeps its text until a person names both.
- A denial can still reach a blank thumbnail in another volume. It lists those places.

## What a table cannot do

It cannot fail the command. A table that is malformed, lost or slower than 30 s gives a warning, and the old guesses by name. A form that other records spare gives a warning, where a named path gives an error.
A form that claims more bytes than the list of chunks has room for is left. A file that names suggest, and that the table gives to another sheet, is still listed as possible, as the table may be wrong.

## What is left

- One missing file makes the whole table unusable, for takedowns too. So after `rm` of a withdrawn sheet, its row must go as well.
- A PDF elsewhere in the volume, a DjVu file or a text of the whole volume is only listed, by `withdraw`, with a command.
- The sheet's label stays in the public `sheets.csv` and METS.
