# A hung disk under the spool froze the gateway

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** The senders of ten parts gave up while the disk hung. A cached listing then got no answer.

**Cause.** A dropped request deleted its part's draft on one of the runtime's threads.

**Fix.** All work on the spool is done on other threads, also closing and deleting. A part that is read back keeps no file open.

**Test.** `a_dropped_part_is_not_deleted_on_the_runtimes_thread`.

**Cost.** A part's file is opened once for each 256 KiB that is read.
