# `get` into a working copy overwrote the staff's edits

**Fixed.** Found by an independent test of volumes. Staff who fetched a colleague's changes lost their labels, and their redaction was undone. The command said only "verified".

**Cause.** It replaced any other file of the name.

**Fix.** It hashes that file, and replaces it only if all of this holds. Otherwise it keeps and names the file, fetches the rest, and fails.

- A version of the name has had those bytes at that path, or the user has named that very file as the target.
- The network gives one byte of each of its chunks.
- Its size and time have not changed during the fetch.

| other option | why not |
|---|---|
| Move the old file aside | Within the working copy, the next `put` would publish an unredacted scan. Outside it, `get` would write outside its target. |
| Ask only whether the network has the bytes | This was the first fix. A second test redacted a scan with the archive's usual "withheld" sheet, emptied a transcript and swapped two scans, and `get` undid all three. |
| Refuse every other file | A repeated `get` could no longer update a copy. |
| Mark what `get` has written | FAT keeps no marks, and earlier copies have none. |

**Test.** `get_replaces_a_file_only_if_its_path_has_had_its_bytes…`, `get_keeps_a_file_that_is_written_while_it_fetches`.

**Cost.** A folder's link no longer updates an earlier copy. If any file differs, a name's versions are all read and compared once. A damaged or withdrawn file must be deleted before `get` replaces it. Each replaced file is hashed, and costs a small read for each chunk. Nodes learn the address of an edited file's last chunk.
