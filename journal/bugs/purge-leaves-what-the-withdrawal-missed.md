# Files stayed public that a withdrawal could not see

**Fixed.** A withdrawal notes that. Its purge walks it again, and refuses if it has missed a chunk. The undo of another walks it too, and leaves down what it covers.

**Found** by an independent test of the steward's commands. A box was withdrawn while one page was away, and its purge then deleted the only way to a scan that was still served. And a box was withdrawn while a folder in it was purged: undoing that folder served its scans.

**Cause.** Nothing noted that a withdrawal's walk had stopped at a page.

**Test.** All but the last in `purges/missed.rs`. An independent test of the fix found two more ways, which are mended: a long scan under a box that is purged too, and a grant's work that is withdrawn while a record of it is purged.

**Cost.** One more search in such a purge. Withdrawals of 0.6.0 all count as incomplete, so their purges may ask for them to be repeated.
