# Files that people edit

Every file that people edit or pass on is decoded by one function, `os::text::read`: UTF-8, or UTF-16 with a byte order mark, and any line end.
Each parser then accounts for every line: it is used, it is blank or a comment, or a message names the file, the line and the fix.
A faulty line of a deny list denies the records that can be found in it. Only if any record may be meant does the gateway serve none.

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

**A faulty line in the deny list.**

| option | for | against |
|---|---|---|
| Log it and go on, as before | The site stays up. | The record that the line meant is served. |
| Serve only the collection | It is the rule for lines that have not been followed. | Most complaints are about the collection. |
| Serve nothing, and call a line with a tab, ` # `, a last comma or a second link malformed | Built first. Nothing is served by mistake. | A remark closes the site. A sound list of bbedf5e5 with `Box # 3` stops the gateway from starting. |
| Hold back the last folder that a wrong path reaches | It needs no rule of syntax, and covers a mistyped file name. | A line for a later version would close that folder, or the collection. |
| **Take the line as it stands, and if it names nothing, deny each record that is a part of it** | Chosen. Sound lines mean what they meant. | A part may be a record that was not meant, until the line is mended. |

The parts are in force like lines that have been taken out, so they go with the last mistake and need no rule of their own. The site closes only if any record may be meant:
for a mistyped link, an unknown encoding or a file that may not be read. A comment that lacks its `#` and a deleted file do not close it. A mistyped path still denies nothing, and is counted and logged.

**A line that is appended to an unended comment.** `# Complaint 17 URL` may be that or a plain comment, and the text cannot tell. So the gateway remembers each comment that it has seen unended at the file's end,
in a file beside its saved lines. If it has not seen that state, a record counts only where a letter, a digit or a full stop runs into it. The first rule was anything but a space, by which `# Fine:URL` denied the URL.

**Zones.** The `csv` crate reads the rows. It would have brought a new silent loss: a provider's name that begins with a stray quote swallows the rows after it. So tables with tabs
are read without quoting, and in the others a field with a line break is refused. A heading is a line above the first row with no address in it, and each is reported.

**Words.** The setup dialogue's search by checksum now serves every kind of word.

## What was tried on it

265 variants of nine samples (the ledger, two zones tables, a grant, an invite, a ticket, `dev.json`, a deny list and settings), as editors and spreadsheets save them.
None was misread in silence, but for two empty files: an empty ledger now gets a warning, and an empty deny list denies nothing, by design. A zones table with its columns in another order or
with numbers such as `1.3E+04` is refused. That message named only the line, and now shows its fields.

A second engineer's attack changed the deny list's rules to those above. It also found that a name with U+FFFD in it could not be denied at all, that `/readyz` passed while nothing was served, and that a node's
limit files had a reader of their own. The first search for parts took `/a/` in `LINK/a/scan` for the start of a URL, and so denied the whole collection: a test caught that.

## Seen up to 0.4.0, and not mended

- **A deny line with a mistyped path denies nothing.** It is logged, and counted in `deny_list_mistakes`. A line that is appended to a comment which ends in a space or a colon is not enforced if the gateway never saw that comment alone. The log then warns, unless the line is a bare path of a collection that the gateway does not know.
