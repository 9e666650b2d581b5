# A withdrawn version moves files' times forward

**Narrowed in 0.6.0:** the guide's steps keep the times. It stays if the theft is undone in another way than by a whole `restore`, or past the note's limits. An independent test of S3 found it in 0.4.0.

**How it showed.** After `restore` and `withdraw --written-by`, an untouched file had the time of the `restore`. `aws s3 sync` passed over a correction that had been made before.

**Cause.** The thief's version cannot be read, so it counts as a change of all that is under its withdrawn pages.

**Why it stays.** Nobody can tell any more which files the thief changed. If the version counted as no change, a reader or a mirror with the thief's bytes would be told that they are current, which is [the worse fault](time-goes-back.md).
A gateway could compare each version as it comes, but one that starts later could not, and the two would disagree.

**No fix is possible for a gateway that starts after the withdrawal.** Take two thieves: one adds a file, and the other also replaces `page.txt` at the same length. Both versions have the same sizes, and no node serves their top pages. `restore` makes the same version after either.
`aws s3 sync` compares only lengths and times. It needs the old time after the first thief, to send the correction, and the new time after the second, to take the forgery out of a mirror in another bucket. After such a withdrawal, sync once by checksum.

**The attempt.** We built the other rule all the same: folders that cannot be compared count as unchanged. Both cases ran once on real processes.

| | today | the attempt |
|---|---|---|
| The thief adds a file, and an untouched one is corrected | The correction is skipped. | It is sent. |
| The thief replaces `page.txt` at the same length | After `restore` it is newer than the forgery. | It is 2 s **older** than the forgery, so a mirror keeps that. |

So it only trades this bug for the worse one, and was taken out.

**The fix for the guide's steps.** The guide runs `restore` before the withdrawal, while the thief's versions can still be read. So `restore` now compares them, and gives its version a row with each path of the good version that any of them has changed (`s3/restored.rs`).
A gateway that cannot compare one of those versions dates only these paths anew. The row has hashes of a path and its link, so it keeps no name of the thief's, and none that a later withdrawal hides. A thief can write such a row too, but the honest `restore` that follows is dated by its own.

Only a restore over another grant's versions writes the row, as it gives the name attributes, which each later `put` then looks into. A seeded test has thieves with fast clocks, through `put` and S3, and `theft` in `s3_faults.py` runs on real processes.

**What stays.** A theft that is undone by `rm`, `put` or a restore of a part gets no note, nor does one of over 1,000 versions or 2,000 paths. Those could get one too, but that is not built. Without a note, the argument above holds.

**An independent reading.** The argument for a theft without a note holds, and the note kept the times on real processes, also after a purge and on nodes of 0.5.0. But notes for `rm`, `put` and a restore of a part are left to try, so the bug stays open. A gateway of 0.5.0 passes the note over.
