# A withdrawn version moves files' times forward

**Open.** An independent test of S3 found it in 0.4.0.

**How it showed.** After `restore` and `withdraw --written-by`, an untouched file had the time of the `restore`. `aws s3 sync` passed over a correction that had been made before.

**Cause.** The thief's version cannot be read, so it counts as a change of all that is under its withdrawn pages.

**Why it stays.** Nobody can tell any more which files the thief changed. If the version counted as no change, a reader or a mirror with the thief's bytes would be told that they are current, which is [the worse fault](bug-time-goes-back.md).
A gateway could compare each version as it comes, but one that starts later could not, and the two would disagree.
