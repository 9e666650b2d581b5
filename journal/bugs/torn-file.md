# `put` gave a link to bytes that the file never had

**W9. Fixed.** `put` saved a mixture of two contents if a file was rewritten with its length and time kept, and only a part of a file that is longer than its listed length.

**How it showed.** A file was rewritten in place and its time put back, as `rsync --inplace -t` does. The link had 20 MiB of the old content and 108 of the new. And `put /proc/version` saved 0 of 135 bytes.

**Cause.** A file counted as unchanged if its length, time of modification and owner were. And `put` read the listed length, and never looked for the end.

**Fix.** It also compares the time of the last change of status (`ctime`), which no tool can set. It reads one byte beyond the listed length, and refuses the file if there is one.
We left the inode out, as it changes by itself on FAT and on some network disks.

Windows gives programs in stable Rust no such time, so there a rewrite that restores the time of modification goes unseen. So does, anywhere, one that the system itself does not date, as through a mapping of the file.

**Tests.** `put_saves_torn_file` and `put_trusts_listed_length`.

**Cost.** A `chmod` or a new hard link between a file's listing and its reading then failed the `put`, so a nightly backup could end a week's transfer.
If `ctime` moves while a file is read, the file is now read again, up to three times, until one reading is undisturbed. Each must give the same link. If it has moved before the file is opened:

| option | |
|---|---|
| Pass if the inode, length and time of modification are the same. | Built first. It saved a file that had been rewritten since its listing, which `put` promises to refuse. |
| Pass only if its count of links, owner, group or mode has changed too. | Built second. A rewrite that kept the time, together with such a change, was still saved. |
| Always refuse, as 0.3.0 does. | Exact, but every night's backup ends the `put`. |
| Hash every file while listing. | Exact, but 60 TB at 200 MB/s are 3.5 days before the first byte goes, and again at each resumption. Not built. |
| Hash only the first GiB while listing. | It would pass the tests, and do nothing for the long transfers that a backup meets. Not built. |
| **Hash every file on another thread, beside the transfer, from the last to the first.** | Chosen. A touched file passes only if it reads as it did while untouched. That is exact, and nothing waits for it. |

The price: a folder's files are read twice, and three times after a backup. A backup still ends the `put` if it touches a file before the thread has read that file. By calculation that is so during the first 6% of a transfer,
with a disk of 200 MB/s and 11.5 MB/s sent. What the second reader costs on a spinning disk was not measured.

Tests: `a_new_link_or_mode_does_not_end_a_put`, `a_rewrite_that_keeps_the_time`, `only_a_reading_that_nothing_has_disturbed`.

**Attack,** by someone who did not write it. Reading the code showed no way to torn bytes, and the thread keeps only a hash for each file. Ctrl-C ended the `put` of a sparse 200 GiB at once.
With five nodes on a busy machine and files in memory, a folder with one file of 100 MiB took 0.74 and 0.72 s before, and 0.73 and 0.75 s after. 5,000 small files took 1.55 s before and 1.61 s after, in one run each.
Promise D146, new in this release, had said that a new link, owner or mode never fails a `put`. It now names the condition. A file that is put by itself is not read ahead.
