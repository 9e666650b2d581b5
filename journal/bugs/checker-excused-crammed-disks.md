# The checker excused disks that were at their capacity

**J3. Fixed.** The checker asked no copy of a node that was nine tenths full in a section without a quorum, and so passed chunks that had four copies.

**How it showed.** An outside review counted the copies in a record of the run `full` (seed 27012, at 9196d54). 176 s into a calm, 610 of 2,790 saved chunks had
four copies, and the verdict had no violation of Placement. All 30 running adults were "crammed".

**The cause.** The excuse was added after a run had failed ([changed tests](../changed-tests.md)), on the view that a full disk cannot take more. But the saved chunks would have
fitted five times. What filled the disks was the chunks of failed writes, which is the system's doing.

**The fix.** `is_crammed` is gone. Only a disk that the run has itself filled with other files is still passed over.
The same record now has 1,308 violations of Placement. That is the 610, and chunks that have five copies, but not on the first five running adults.
So **`full` fails until a full section without a quorum can repair** (P3 and P10).

**The test.** `a_run_under_faults_keeps_the_promises_and_no_doctored_record_does` has a record in which a node at its capacity lacks a chunk, in a section without a quorum.

**The cost.** None to the system. A run in which the saved chunks truly do not fit five times now fails too, as promise 5 makes no exception for that.

## The attack

A reviewer read the change, which only removes an excuse, and judged the old record again, with the same 1,308 violations.
