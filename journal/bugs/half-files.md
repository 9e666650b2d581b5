# A resumed `get` left half files in a folder that it called verified

**W15. Fixed.** If a name got a new version between an interrupted `get` and its second run, the first run's half files stayed in the folder.

**How it showed.** `get` said "verified", and `data/` had a `.sectionstore-….part` beside the film. A BagIt bag with it is invalid, and a `put` of the folder publishes it.

**Cause.** A half file's hidden name is made from the whole link, so a run for another link neither continued it nor removed it.

**Fix.** `get` lists each of the link's folders that exists already, and in the end removes the half files that it found there and that are no entries. The hidden name now begins with a hash of the
file's own name, so that a `get` of a single file can tell its own leftovers from others'.

**Test.** `resumed_get_leaves_part_files`.

**Cost.** Of two `get`s of different links into one folder at once, one may now fail. A half file of an earlier release is fetched again.

## The attack

The reviewer's script passes. A half file stayed if the new version no longer had its folder, as `get` could not tell such a folder from one of the user's own, in which another `get` may be at work.

Now a hidden name ends with a hash of its folder's path from the target, which tells the two apart. A run that goes into a folder first leaves an empty half file at the top, and one that finds any half file there
searches all folders under the target. So a target in which nothing was interrupted is not searched, though it may be a whole home. The dropped folder's whole files stay, like all else that is not the link's.

Tests: `a_resumed_get_leaves_no_half_file_in_a_folder_that_is_gone` and `a_resumed_get_leaves_the_half_files_of_gets_into_folders_within_its_own`. It costs one more sync for each `get` of nested folders,
and that search after an interruption. If the top is closed to writing, there is no sign, and a half file in a dropped folder stays.

## The second attack

By reading, `get` deletes none of the user's files: only plain files named `.sectionstore-`, 16 or more hex digits and `.part`, that are no entries of the link, and never through a symbolic link.

But a half file stayed if only a later chunk of its file was withdrawn. The run went on, and removed the sign that would have led the next one there. It now removes that half file too.
Test: `no_half_file_stays_of_what_is_left_out`, which was seen to fail first.

By reading, a half file in a dropped folder still stays if the second `get` has another target than the first, such as its parent. It cannot be told from that of a `get` which is at work there.

## The third attack

That was real, both ways round: `no_half_file_stays_in_a_dropped_folder_if_the_second_get_has_another_target` failed for a second target above the first, and for one within it. Now `get` looks for the sign in
each of its link's folders, which it listed anyway, and in the folders above its target. It removes what a run into that folder has left within its own target. That costs a listing of each folder above the target.

A `get` whose own target is a folder that the link does not have is still left alone, as that folder is the user's.
