# A withdrawn version moves files' times forward

**Open.** An independent test of S3 found it in 0.4.0.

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

**What is left to try.** The guide runs `restore` before the withdrawal, while the thief's versions can still be read. `restore` could then store which of the good version's paths any later version has changed, as hashes of path and link, so that no name of the thief's is kept.
A gateway that cannot compare those versions would date only these paths anew. It must also keep the later times of objects that the thief wrote through S3. None of this is built. It would give attributes to every name that is restored.
