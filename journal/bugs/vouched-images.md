# A disk image brought the owner's word back

**Found** by reading. On Windows and macOS, an image of the disk from between `node vouch` and the next start counted as vouched for, each time that it was restored. The node then voted without its [roll call](../roll-call.md).

**Cause.** The word's outer half is kept in memory only where the system has a folder there. Elsewhere it is in the temporary folder, which the image has too.

**Fix** (`store/word.rs`). There it now holds the time of the boot, and counts only in the same boot. A system's own disk cannot be restored without a new one.

**Test.** `a_word_that_comes_back_with_an_image_of_the_whole_disk_does_not_count`, which gives both times of boot itself. It has not run on Windows or macOS, where the library `sysinfo` tells that time.

**Cost.** A reboot voids the outer half there, as it does on Linux, and so does a correction of the clock by over 10 s. A snapshot with the machine's memory still brings the word back, on every system.
