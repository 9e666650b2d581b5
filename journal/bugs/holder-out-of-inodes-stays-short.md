# A holder that could make no more files stayed short

**Found by** an independent test of custody. It lacked hundreds of its chunks for good, and called itself healthy.

**Cause.** The radius follows the capacity, and that followed only the disk's free bytes.

**Fix.** If a disk with free bytes says that it is full, what the node has becomes its capacity for a while. That covers quotas and FAT32 too, which a count of free inodes would not. The status tells of failed stores.

**Test.** `a_disk_that_takes_no_more_files_is_full_for_longer_each_time`.

**Cost and limits.** The node tries to grow after 15 s, and then after four times as long each time. So it can take a day to use a raised quota, unless it is restarted.
