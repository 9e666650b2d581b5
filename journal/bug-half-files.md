# A resumed `get` left half files in a folder that it called verified

**W15. Partly fixed.** If a name got a new version between an interrupted `get` and its second run, the first run's half files stayed in the folder.

Still open: If a new version drops the folder in which an interrupted `get` left a half file, the second `get` leaves that file there, so fetch a new version into an empty folder. Expected to fail: `a_resumed_get_leaves_no_half_file_in_a_folder_that_is_gone`.

**How it showed.** `get` said "verified", and `data/` had a `.sectionstore-….part` beside the film. A BagIt bag with it is invalid, and a `put` of the folder publishes it.

**Cause.** A half file's hidden name is made from the whole link, so a run for another link neither continued it nor removed it.

**Fix.** `get` lists each of the link's folders that exists already, and in the end removes the half files that it found there and that are no entries. The hidden name now begins with a hash of the
file's own name, so that a `get` of a single file can tell its own leftovers from others'. A folder that the link does not have is left alone, with all that is in it.

**Test.** `resumed_get_leaves_part_files`.

**Cost.** Of two `get`s of different links into one folder at once, one may now fail. A half file of an earlier release is fetched again.

## The attack

The reviewer's script passes. A half file stays if the new version no longer has its folder, and so do that folder's whole files. That was left: `get` cannot tell such a folder from one of the user's own, in which another `get` may be at work.

No fix has been tried. `get` could note in the target which half files it has begun, and remove just those.
