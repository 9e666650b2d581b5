# A re-founding still lifts some notices that its nodes have missed

**Open.** Found by an independent test of the mends. No fix has been tried yet.

**How it showed.** A section that is re-founded from nodes that missed a halt or a new service key ignores it until `steward announce`. So it does with revocations, if a withdrawal was undone meanwhile.

**Cause,** by reading. `refound/missed.rs` drops a notice that differs only slightly, compares only the steward's key, and takes an undone withdrawal for a lifted one. An earlier form of [the fix](bug-refounding-lifts-takedowns.md) had none of these, and four other faults.

**Test.** `testing/known-bugs/upgrade/refounding-lifts-what-was-missed.py`.
