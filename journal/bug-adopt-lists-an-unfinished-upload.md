# `steward adopt` listed the parts of an open multipart upload

**Fixed for withdrawals, and for a purge by the file's own link.** Found by an independent test of the steward's commands.

**How it showed.** `steward adopt` ran while an upload had one part of 8 MiB. The finished object was withdrawn, and those 8 MiB stayed readable by links in the adopter's register. `withdraw` warned of that.

**Cause.** A part's chunks are saved at once, and only its gateway knows what they are for. In the network they look like small files of 0.3.0, which adoption is meant to list. Listed records are spared.

**Fix.** Adoption cannot tell them apart, but a takedown can. Adopted pieces spare nothing from it if one file in it has more of them than a small file has chunks, and that file's own grant has saved them first.
The first condition keeps a small file with which a longer one begins. The second keeps a publisher from having others' records hidden, by making a file of their pieces.

| other way, not built | why not |
|---|---|
| The gateway saves a note of each part. | One more chunk for good with each part, one more write that can fail, and no help with gateways of 0.4.0. |
| No adopted chunk of full length spares. | A folder would take along most of each adopted scan that it holds. |

**Test.** `parts_that_were_adopted_while_their_upload_was_open_go_with_its_file`

**Cost.** While such a withdrawal lasts, each takedown searches the network twice. If one grant has saved five small files of whole chunks, and then a file that joins them, they are withdrawn with that. So only the file's own link lets a purge delete them, as for any adopted file.

**What is left.** Up to four adopted chunks of an upload are the same as a small file with which it begins. They spare, and `withdraw` warns. So do chunks that another grant had saved first.
