# A start without the disk made a second node

**P14. Fixed.** A node that was started with its invite while its disk was unplugged set a new node up in the empty mount point.

**How it showed.** A paused node with a capacity of 10 MB came back unpaused with 100 GB, and fetched its share into the mount point. A settings file that holds the invite gives it at every start.

**The cause.** `Store::open` cannot tell that from a first start, as all that the node remembers is on the missing disk.

**The fix** (`store/whereabouts.rs`). Each start with an invite leaves a note in the user's data folder, under `sectionstore/disks`, for that invite at that path. It says which folder the parent is, and whether the node's folder is a mount point itself.
If the node's folder is not there, and either has changed, the start is refused. A folder that was only deleted or emptied starts from its invite as before.

**The tests.** `start_without_the_disk`, and `a_node_is_set_up_anew_if_its_folder_was_deleted_or_its_owner_gives_the_disk_up`.

**What it cost.** One small file outside the node's folder. The owner of a disk that was replaced, or formatted, must delete it, and the refusal says which it is.

**Where it ends.** A process that cannot write in a home keeps no note. The unit in `dist/` is one. Its folder is a `StateDirectory`, for which systemd itself waits for the mount, if that is in `fstab`. That was not run.

## The attack

**`node uninstall` left the note behind,** which `a_volunteer_answers_questions…` caught. Every start had made one, also the service's, which has no invite and so can set no node up.
Now only a start with an invite does. A node from the setup dialogue so has none until it is first started with one, and that dialogue itself says when the folder is away.

By reading, the note also catches a folder that is a link to a disk that is away, a mount point itself, or two levels below one. It raises a false alarm if the owner deletes the folder's parent too, and the refusal says what to do.
`chunks/` cannot be a disk of its own, as each chunk is renamed into it from `tmp/`. For its being away, see [the other bug](folder-away-for-a-moment.md).
