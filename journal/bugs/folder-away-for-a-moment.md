# A node forgot its files if their folder was away for a moment

**P17 (the folder of chunks). Fixed.** If `chunks/` was away between two of the node's looks at it, each read in that time made the node forget a sound copy until its next start.

**How it showed.** An outside review found it by reading. One forgotten copy starts the scrub, which then runs through the rest. The node fetched its share again, and its extra copies were neither served
nor counted against its capacity.

**Cause.** The store said "missing" for any file that it did not find, and that is the one error after which a node does not try again.

**Fix.** A file is missing only if its folder is there. Otherwise the read has *failed*, and the node tries the copy again after a second, as after any other failure (`s42_a_last_copy_outlasts_an_error_that_passes`).
An empty folder in its place, as under a mount point, still looks as if the owner had deleted the files.

**Test.** `a_chunk_is_not_taken_for_missing_while_its_folder_is_away`.

**Cost.** The copies that were read in that moment are written afresh. No format has changed.

## The attack

By reading, a read, a range and a look at a file's length all end in a copy that is tried again. But on a full disk that copy never counted again, as its file had not been moved:
see [the sound copy](sound-copy-never-served.md#the-attack). It was not tried on a running node.
