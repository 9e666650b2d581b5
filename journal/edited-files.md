# Files that people edit

Every file that people edit or pass on is decoded by one function, `client::text::read`: UTF-8, or UTF-16 with a byte order mark, and any line end.
Each parser then accounts for every line: it is used, it is blank or a comment, or a message names the file, the line and the fix.
A gateway whose deny list has a line that it cannot understand serves no record until that is mended.

## The problem

Ordinary staff work on bbedf5e5 found four faults with one cause, a reader for each file that took whatever it could parse.

| file | what an editor did | what happened |
|---|---|---|
| the ledger | took the last line end away | The entry counted as torn, was cut off, and `replace-key` revoked that honest grant. |
| the deny list | added a byte order mark, or a comment in Windows-1252 | The running gateway logged a mistake, and served the record. |
| the deny list | `echo >>` onto an unended comment | The record became part of the comment. Nothing was logged. |
| the zones table | a byte order mark, or old Mac line ends | The first row passed for a heading, or all rows for one row. |
| tickets, invites, grants | UTF-16, or lines of 76 characters | Refused, though the setup dialogue had its own reader that took them. |

## Decisions

**No encoding is guessed.** Windows-1252 would be right in western Europe and would deny the wrong path in Warsaw. Bytes that cannot be decoded are harmless in a comment
or a provider's name. In a path, a setting or a ledger's entry they are refused.

**The ledger is replaced whole.** Appending UTF-8 to a file that Notepad had made UTF-16 would garble both. A ledger of 25,000 invites is 5 MB, so rewriting is cheap, and
no new line can be torn. The lock moved to `ledger.lock`, as the ledger itself is renamed over. The text is read as a run of JSON values, which takes blank lines, joined lines and
the output of `jq` with no code. My first plan was to refuse a torn last line. But bbedf5e5 can have left one, and a crash must not lock the steward out. So the warning prints it whole.

**A deny list that is unclear.**

| option | for | against |
|---|---|---|
| Log it and go on, as before | The site stays up. | The record that the line meant is served. |
| Serve only the collection | It is the rule for lines that have not been followed. | Most complaints are about the collection. |
| **Serve nothing (503)** | It is what a restart did already, and what a gateway without notices does. | A typing mistake closes the site until it is mended. |

A well-formed path that leads nowhere does not close the site, as it may be meant for a later version. It is counted and logged. But nearly anything is a well-formed path,
so a tab, ` # `, a last comma or semicolon, or a second link or URL makes a line unclear. ` #` alone does not: archives have folders such as `Box #3`.

**A comment that runs into a record's name** denies that record and counts as a mistake. Closing the site for it was too harsh, as `# resample/x` looks the same for a collection
called `sample`. Remembering that the last read ended in an unended comment would be exact, but a restart forgets it. A comment with a space before the name stays a comment, with a warning:
`# the corrected one is https://...` must not deny anything. A bare `NAME/path` in a comment is recognised only for the gateway's collection and for names that other lines have.

**Zones.** The `csv` crate reads the rows. It would have brought a new silent loss: a provider's name that begins with a stray quote swallows the rows after it. So tables with tabs
are read without quoting, and in the others a field with a line break is refused. A heading is a line above the first row with no address in it, and each is reported.

**Words.** The setup dialogue's search by checksum now serves every kind of word.

## What was tried on it

265 variants of nine samples (the ledger, two zones tables, a grant, an invite, a ticket, `dev.json`, a deny list and settings), as editors and spreadsheets save them.
None was misread in silence, but for two empty files: an empty ledger now gets a warning, and an empty deny list denies nothing, by design. A zones table with its columns in another order or
with numbers such as `1.3E+04` is refused. That message named only the line, and now shows its fields.
