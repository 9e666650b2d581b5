# A folder that was denied by a link came back with a new file

**Fixed.** An independent test of the gateway's fixes found it.

**How it showed.** The deny list had `LINK/private`, or the folder's own link. Once a file was added there, the collection served the denied letter again.

**Cause.** As [for a version's number](denied-folder-returns-with-a-new-file.md), the changed folder counted as another path. That fix left links out, as a stranger's folder may have any name.

**Fix.** `deny/linked.rs` finds each path at which a version of the collection has had that very folder, and such a path spares nothing. So a line may also come after the change. The paths are kept on disk.

The same tells a line within the collection from a stranger's. If its pages cannot be read, S3's writes now wait, and its bytes [get no new key](denied-bytes-get-a-new-key.md).

**Test.** `so_does_one_that_is_denied_by_a_link_before_or_after_it_changes`, `nothing_gets_a_new_path_while_the_link_of_an_earlier_folder_cannot_be_followed`.

**Cost.** A new line for a folder has the gateway read the collection's larger folders, and what each earlier version has changed, once. If it is given by its own link and has changed already, the collection serves its old files until that has found it. 64 paths are kept for a line.
