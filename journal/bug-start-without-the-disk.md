# A start without the disk makes a second node

**P14. Open.** A node that is started with its invite while its disk is unplugged sets a new node up in the empty mount point.

Still open: a node that is given its invite at every start, and is started without its disk, runs under a new key with none of its owner's limits, and fills the disk under the mount point. Expected to fail: `start_without_the_disk`.

**How it showed.** A paused node with a capacity of 10 MB came back unpaused with 100 GB, and fetched its share into the mount point. A settings file that holds the invite gives it at every start.

**The cause.** `Store::open` cannot tell that from a first start, as all that the node remembers is on the missing disk.

**No fix has been tried yet,** for lack of time. It needs a note outside the folder, in the user's state folder, that this invite was set up at this path. A disk that was wiped or replaced must still start from its invite.
So the note should record which folder the parent was (`sectionstore_os::file_id`), and the start be refused only if that is now another. A container without a home would keep no note.
