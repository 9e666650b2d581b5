# Large ZIPs were cut for lack of memory

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** Of eight ZIPs of 192,000 items, one that had begun with 200 was cut after 18 MiB.

**Cause.** The library keeps a ZIP's directory in memory, which was borrowed as it grew.

**Fix.** The directory, and the list of what is left out, wait in temporary files. We know no library that allows that, so `zip/writer.rs` writes the few records itself, and the tests read them with the library.

Reserving before the answer was the other way. But the paths' lengths are known only after all folders have been read, and ZIPs that wait for each other's memory would stall.

**Test.** `a_zip_that_has_begun_ends_whole_although_no_memory_is_left_to_borrow`.

**Cost.** About 30 MB of a temporary file for the largest ZIP.

## The attack

An independent test of the fix found that a full temporary disk cut every ZIP of over 200 files. Such ZIPs now share 128 MiB of memory: `bytes_wait_in_memory_if_the_disk_is_full`.
