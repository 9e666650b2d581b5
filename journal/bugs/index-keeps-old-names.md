# A search index keeps names that it should have dropped

**Fixed.** An independent test of the clients found the first two cases, and a reading of the journal the third.

| how it showed | cause | fix |
|---|---|---|
| 85 s after a folder was withdrawn and removed, the names of its scans were still in `--index-dir`. | Only an item that had been read was tied to its chunks. | Every item is tied to its link's top. After a takedown, the folders above such items are looked up, and those that are taken down are emptied and erased. |
| A file was listed twice, after its folder was put with its accents stored otherwise. | A difference had the new spelling, and removed only that. | The index compares names as they are stored. |
| The steward's and the audit's file of manifests kept a withdrawn folder's names. | A removed row stays in a freed page of the database. | The other rows move to a new file, which replaces the old one. |

**Tests.** `the_names_in_a_withdrawn_folder_leave_the_disk`, `a_file_is_found_once_and_by_its_own_path_when_its_accents_are_stored_otherwise`, `no_name_in_a_forgotten_folder_stays_in_the_file`.

**Cost.** A respelt folder's texts are read again. A takedown, and a gateway's start, read the pages of the folders that have withdrawn files. Forgetting a manifest copies the whole file, and needs room for the copy.

**What can stay.** The name of a file whose own bytes are not withdrawn, such as an empty one, if it had left the collection before the withdrawal and shares its segment with nothing withdrawn. It goes with that segment's next merge.
Pages that 0.4.0 has freed in a file of manifests stay until the next withdrawal, or until the file is deleted.
