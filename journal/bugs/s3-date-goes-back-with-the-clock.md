# An object's time went back with the clock

**Fixed.** An independent test of disks and clocks found it in 0.4.0.

**How it showed.** After a clock was put back, a corrected object got an older time. So it got 304, and a range joined two objects. Two writes in one second did the same.

**Cause.** The clock was taken as it was.

**Fix.** New bytes get a later second than those that they replace: in the row for S3's writes, and [when it is read](time-goes-back.md) for `put`'s, [if its clock is behind](quick-versions-date-a-key-in-the-future.md). A write waits for that second if it is the next. A deletion leaves a row with its object's time.
We did not make the versions' own times rise. One clock that is a year ahead would then date every later file of the name, and a sync would pass over all corrections for that year.

**Test.** `new_bytes_have_a_later_second_whatever_the_clock_says_and_no_other_key_is_moved`.

**Cost.** To replace an object within the second of its writing takes up to a second more.
