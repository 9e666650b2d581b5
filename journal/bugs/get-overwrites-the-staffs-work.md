# `get` into a working copy overwrote the staff's edits

**Fixed.** Found by an independent test of volumes. Staff who fetched a colleague's changes lost their labels, and their redaction was undone. The command said only "verified".

**Cause.** It replaced any other file of the name.

**Fix.** It hashes that file, and reads one byte of each of its chunks from the network. It replaces the file only if all are there, and if its size and time have not changed during the fetch. Otherwise it keeps and names the file, fetches the rest, and fails.

| other option | why not |
|---|---|
| Move the old file aside | Within the working copy, the next `put` would publish an unredacted scan. Outside it, `get` would write outside its target. |
| Refuse every other file | A repeated `get` could no longer update a copy. |
| Mark what `get` has written | FAT keeps no marks, and earlier copies have none. |

**Test.** `get_replaces_a_file_only_if_the_network_has_all_of_its_bytes`, `get_keeps_a_file_that_is_written_while_it_fetches`.

**Cost.** A damaged or withdrawn file must be deleted before `get` replaces it. Each replaced file is hashed, and costs a small read for each chunk. Nodes learn the address of an edited file's last chunk.
