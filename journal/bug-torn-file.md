# `put` gave a link to bytes that the file never had

**W9. Fixed.** `put` saved a mixture of two contents if a file was rewritten with its length and time kept, and only a part of a file that is longer than its listed length.

**How it showed.** A file was rewritten in place and its time put back, as `rsync --inplace -t` does. The link had 20 MiB of the old content and 108 of the new. And `put /proc/version` saved 0 of 135 bytes.

**Cause.** A file counted as unchanged if its length, time of modification and owner were. And `put` read the listed length, and never looked for the end.

**Fix.** It also compares the time of the last change of status (`ctime`), which no tool can set. It reads one byte beyond the listed length, and refuses the file if there is one.
We left the inode out, as it changes by itself on FAT and on some network disks.

Windows gives programs in stable Rust no such time, so there a rewrite that restores the time of modification goes unseen. So does, anywhere, one that the system itself does not date, as through a mapping of the file.

**Tests.** `put_saves_torn_file` and `put_trusts_listed_length`.

**Cost.** A `chmod` or a new hard link between a file's listing and its reading then failed the `put`, so a nightly backup could end a week's transfer.
Now a file whose `ctime` has moved passes if its inode, length and time of modification have not. If `ctime` moves while the file is read, it is read again, and must give the same link.
A rewrite that keeps all three, and ends before the file is opened, is saved as it then is, whole. Test: `a_new_link_or_mode_does_not_end_a_put`.

## The attack

Both of the reviewer's scripts pass. Reading found nothing beyond the two limits above.
