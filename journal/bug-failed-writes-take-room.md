# The chunks of failed writes take the room of saved ones

**P10. Open.** A chunk whose write failed is kept and repaired like any other, so in a full section it can leave saved chunks with fewer than five copies.

Still open: chunks of failed writes are never dropped, and in a full section that loses nodes they take room that saved chunks need. Expected to fail: `chunks_of_failed_writes_do_not_keep_saved_ones_short_of_copies`.

**How it showed.** In the checker's run `full`, 610 of 2,790 saved chunks had four copies. They would have fitted, but 1,548 of the 4,421 chunks on the disks had never been acknowledged.

**Cause.** Holders store a chunk before the write is confirmed, and never hear how it ended.

**What is left to try.** No fix has been tried. A holder must not drop a chunk for want of news, as the publisher may have been told "saved" and then have died. It could be sent the proof of the write, and then give
proved chunks the room first. That needs a new message, and a mark in each file.

**Cost.** Nothing has changed.
