# 0.6.0: times that are far ahead

An independent test of [a bound on the times that S3 shows](../bugs/time-goes-forward.md#a-bound-on-what-readers-are-shown), on real processes.
Each case had a network of its own, with five nodes and one gateway of 0.5.0, and faketime for the wrong clocks. It ran with the change and without, once unless a table says otherwise.

**Verdict: leave it out.** It mends one kind of skipped correction. But it is newly wrong in six cases, from three causes. In four of them a reader keeps withdrawn or forged bytes, which is [the worse fault](../bugs/time-goes-back.md).

## What it mends

A version is a year ahead, and is undone and withdrawn. Staff `put` a new file, and correct it at the same length. `aws s3 sync` sends the correction only with the change. The same holds after a purge.

It still skips that correction if the lead was 20 minutes, and one of a file that the fast clock has itself changed. So staff would have to sync by checksum after such a theft, as they must without the change.

## What it breaks

In the first three cases a reader fetches a file. Staff then undo and withdraw its version, and `put` other bytes at its path. The reader comes back to a gateway that has started since.

| wrong clock | without the change | with it | runs |
|---|---|---|---|
| The machine of the staff and their steward is 2 hours or a year slow. The withdrawn version's clock was right. | right | `If-Modified-Since` gets 304, and `rclone copy --update` keeps the withdrawn file. A range with `If-Unmodified-Since` gets 206, and joins `AAAA` and `BBBB` to `AABB`. | 4 |
| The writer, the gateway and its reader are 2 hours fast. | right | 304, and 206 | 2 |
| The writer is a year ahead, and the reader first asked a gateway of 0.5.0. | right | All as in the first row. | 3 |
| The same with no withdrawal: staff only `put` the right bytes again. | right | `rclone --update` keeps the forgery, also with `--use-server-modtime`. | 2 |
| A machine that is 2 hours or a year fast saves a file, copies it to another prefix and corrects it. `aws s3 sync` between the two prefixes runs at a right gateway. | sent | Skipped, at each of three tries. | 2 |
| The gateway and `aws` are 20 minutes or 2 hours slow. All writers are right, and nothing is withdrawn. The same sync runs. | sent | All four corrections are skipped. | 2 |

**The first two rows:** the note takes the steward's clock for the latest time that any reader was shown. That is false if the steward is slow or a gateway is fast. The first row breaks the manual's promise that new bytes get a later time "even if a clock is behind".

**The next two:** a reader who has been shown the far time is now shown an earlier one for later bytes. That can outlast the upgrade by as long as the lead.

**The last two:** two keys that are both ahead are both shown as the present, so their order is lost. By reading, the sync is right again once their times have come.

**How likely, by our guess.** The gain needs a lead of over 30 minutes, a withdrawal, a new file from `put`, and a correction at the same length. The first three rows need a wrong clock, a withdrawal, a path that is used again, and a reader who goes by dates. The others need no withdrawal.
All are rare, and we see no ground to call the gain the likeliest. It is also the only one of which the README warns.

## A mend that was not enough

We let a gateway heed the steward's bound only while the hidden version is over 15 minutes ahead of its own clock too. That is one line. It mended the first two rows, and kept the gain for a lead of a year.
The next three rows failed as before, as they come from what is shown. We did not run the last, which has the same cause. Without the rule on what is shown, the steward's bound is unsound.

The change's third part, which notes additions as such, needs no clock. It was not tried alone.

## What held

- **With right clocks, no answer differed.** We ran `aws s3 sync` up, down and with `--exact-timestamps`, `cp` of 30 MB in ranges, `rclone sync` with and without `--use-server-modtime`, `rclone check`, `s3cmd sync`, boto3's conditions, a withdrawal and a purge. A listing had the same times as at 0.5.0.
- With keys 2 hours ahead, those downloads had the right bytes. rclone set each file's time anew at every run.
- `If-Range` with an old date always got the whole file.
- No new wrong answer came from a steward alone who was a year slow or fast, from staff who were 20 minutes slow, or after an undo.

We did not try multipart uploads, deletions through S3, `--written-by`, faults or load. By reading, the note gains only the steward's time and one bit for each path that it had already, and tells no withdrawn name.

## A second copy of a key

We read [the argument](../signing-on-the-head.md#what-is-still-open) and its six options against the code, and ran nothing.

**It stands that the bug cannot be closed while nodes of 0.5.0 choose between notices.** It does not stand that nothing is left to try, so the bug must stay open.

| part | reading |
|---|---|
| An offline notice and a killed seal | The circle holds. A signer cannot know whether its seal will be its last act, and an offline folder sees no rival. Nodes of 0.5.0 take the higher number and ask for nothing else. This case alone keeps the bug open. |
| An offline root key and a copy without the note | It is a trade-off and no proof, as the page says. We found no third rule. |
| A root key that voids file after file | The bound holds: `rank` has 16 bits for purges, and each voiding adds one. |
| The first five options | Each reason holds. The second would end one way in, and leave the others. |
| The sixth, voiding by number | **Its reason does not hold.** It concerns the program `sign` of 0.5.0, and no node. The manual asks for one release throughout, and `sign` already changes the gathered file when it voids. It would narrow the third case, and close none. |
| Nodes take a seal only with the first section's proof | We found no flaw. It needs a later protocol, and helps only once no node of an earlier one is left. It is left to try. |
