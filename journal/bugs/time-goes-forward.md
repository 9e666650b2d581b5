# A withdrawn version moves files' times forward

**Fixed in 0.6.0 for right clocks, and [open](#an-independent-test) for a version that is dated ahead, which [elders now limit to a minute](../dates.md):** each withdrawal notes what it hides, and its notice names the note. See [the fix](#the-fix-the-notice-names-the-note), which has replaced the edits' notes below. An independent test of S3 found it in 0.4.0.

**How it showed.** After `restore` and `withdraw --written-by`, an untouched file had the time of the `restore`. `aws s3 sync` passed over a correction that had been made before.

**Cause.** The thief's version cannot be read, so it counts as a change of all that is under its withdrawn pages.

**Why it stayed.** Nobody can tell any more which files the thief changed. If the version counted as no change, a reader or a mirror with the thief's bytes would be told that they are current, which is [the worse fault](time-goes-back.md).
A gateway could compare each version as it comes, but one that starts later could not, and the two would disagree.

**No fix is possible for a gateway that starts after the withdrawal.** Take two thieves: one adds a file, and the other also replaces `page.txt` at the same length. Both versions have the same sizes, and no node serves their top pages. `restore` makes the same version after either.
`aws s3 sync` compares only lengths and times. It needs the old time after the first thief, to send the correction, and the new time after the second, to take the forgery out of a mirror in another bucket. After such a withdrawal, sync once by checksum.

**The attempt.** We built the other rule all the same: folders that cannot be compared count as unchanged. Both cases ran once on real processes.

| | today | the attempt |
|---|---|---|
| The thief adds a file, and an untouched one is corrected | The correction is skipped. | It is sent. |
| The thief replaces `page.txt` at the same length | After `restore` it is newer than the forgery. | It is 2 s **older** than the forgery, so a mirror keeps that. |

So it only trades this bug for the worse one, and was taken out.

**The fix for the guide's steps.** The guide runs `restore` before the withdrawal, while the thief's versions can still be read. So `restore` now compares them, and gives its version a row with each path of the good version that any of them has changed (now `s3/noted.rs`).
A gateway that cannot compare one of those versions dates only these paths anew. The row has hashes of a path and its link, so it keeps no name of the thief's, and none that a later withdrawal hides. A thief can write such a row too, but the honest `restore` that follows is dated by its own.

Only a restore over another grant's versions writes the row, as it gives the name attributes, which each later `put` then looks into. A seeded test has thieves with fast clocks, through `put` and S3, and `theft` in `s3_faults.py` runs on real processes.

**An independent reading.** The argument for a theft without a note holds, and the note kept the times on real processes, also after a purge and on nodes of 0.5.0. But notes for `rm`, `put` and a restore of a part are left to try, so the bug stays open. A gateway of 0.5.0 passes the note over.

## A note for every edit

The first note had one set of paths for all that a restore undid. That fits no other edit, and it had a hole: a stolen grant has mostly made honest versions too, `withdraw --written-by` hides those as well, and they lay before the note's reach.
A note now has each comparison by itself, back to the grant's first version, with the times of the rows that it replaced. A gateway replays those in the place of the comparisons that it cannot make, and so comes to the very times that it gave before.

Any edit writes one if the newest version's grant is revoked. That is a fact in the notices, which an edit has at hand, so other edits read nothing more. A note in a withdrawn version does not count.
A seeded test has 200 histories of two grants, through `put` and S3, and four kinds of cure. `cures` in `s3_faults.py` runs three with `aws`.

## What the edits' notes left

- A version that is withdrawn although its grant is not revoked, such as the staff's own mistake.
- A withdrawal that comes before the cure.
- A theft that is undone through S3, or by `rm` or `put` before the revocation or after a colleague's version.
- An edit between the note and the withdrawal, if it changes a folder that the stolen grant has saved. So a cure in two commands can fail: an independent test ran `rm` of the thief's file and then `put` over his forgery, and `aws s3 sync` skipped a correction.
- Comparisons past the note's limits.

No note by editors can close those. Which pages will be withdrawn is not known when an edit is made, so every edit would have to note every earlier one.

| stated fact | why it is not built |
|---|---|
| Each version states its own changes | The thief states his, and a lie turns time back. Every name would get attributes. |
| In doubt, keys that may write get the earlier time, and read-only keys the later | It guesses what a key is for. All mirrors of 0.5.0 have keys that write, and would keep a forgery. |
| In doubt, a listing is refused until staff have answered | Each withdrawal of a folder would stop programs that never look at times. |
| `withdraw` writes the note as a version of the name | It has no grant, its version would race the publishers', and an urgent withdrawal hides the very pages that the note refers to. |
| **`withdraw` writes the note, and lists it in a register of the steward's** | This is the one that is left to try. Only the steward knows what is about to be hidden, and can read it afterwards. But the steward's key would then write chunks, gateways would have to find its register across changes of key, and audits, purges and rescues would meet a new kind of record. |

## The steward's note, tried

`withdraw` compares each name's last 1,000 versions as readers will see them afterwards, and notes the comparisons that then fail. It lists the note in the register of the steward's key itself, which a gateway can find from the notices (`steward/takedown/times.rs`).
Each case ran once on real processes, with a gateway that started after the withdrawal.

| untouched files' times | notes by edits alone | with the steward's |
|---|---|---|
| A cure in two commands | move, and `aws s3 sync` skips a correction | stay, and it is sent |
| A cure through S3 | move | stay |
| A withdrawal before the cure | move | stay |
| Staff withdraw a version of their own, or a folder's earlier state | move | stay |
| The steward's key is replaced afterwards | | **move** |
| A later withdrawal hides the version whose paths the note has | | **move** |

So it narrows the bug further, and does not close it. It is kept as [a patch](../patches/steward-notes-times.patch) on `e99bcee1`. For the last two rows, `replace-key` and each withdrawal would have to write the notes again, reading what is withdrawn with the steward's key.

A withdrawal on these tiny names took 1.2 to 1.4 s, where it took 0.4 to 1.1. It may wait 30 s for its notes, and reads every name. `audit` and a purge still worked, and `rescue` writes each note as a record without a name.
Before it can be merged, it needs a seeded test, a decision on the steward's key as a grant, the manual's lines, and a new case for `time-goes-forward.py`, which now passes.

## The fix: the notice names the note

Both rows that the trial failed came from where the note was kept, and from writing it only once.

- **Its link is a field of the steward's notice.** A gateway that hears of a withdrawal so hears of its note, no register is needed, and `replace-key` carries the field over with all others.
- **Each withdrawal writes the whole note anew,** through the newest version, as the steward's key reads what is withdrawn. What is purged meanwhile is carried over from the last note. An undo writes it too, and a withdrawal of files alone does not, as it hides no page.
- **A folder that is hidden in that version stands for all in it.** Leaving its paths out would date them too *early* if the folder came back while the note stayed, which is the worse fault.
- **Rows that a `restore` has dropped are noted as times.** Copying the encrypted rows was simpler, but a thief's metadata would then outlast its purge.

So the edits' notes went, with their guess at who is a thief, and their limits of 1,000 versions and 4,000 paths. No release had them.

| other ideas | why not |
|---|---|
| Hashes of the paths alone, which need no version to resolve them | Anyone could confirm a guess at a withdrawn file's name. |
| In doubt, listings give the earlier time, and conditions the later | By reading, `aws s3 sync` is then right for uploads and downloads, but not between buckets. It is the old trade. |
| Note after the withdrawal, so that it never waits | A gateway that starts in between gives wrong times. The wait is bounded by 25 s. |

The seeded test plays 300 histories of `put`, `rm`, S3, `restore`, withdrawals, purges and undos. After each step, a running and a new gateway must give exactly the times of one from which nothing is hidden. `mistakes` in `s3_faults.py` runs the trial's two failed rows on real processes.

**What is left.** A withdrawal must not wait for a section without a quorum. If it cannot compare or save in time, it warns, and times are late until `withdraw --again`. Gateways then mend them without a restart. Nobody can compare what 0.5.0 has purged, and gateways of 0.5.0 pass the note over.

## An independent test

**A clock that is ahead keeps the bug open.** The note leaves out the paths that are gone, so as not to tell their names. So a gateway must assume that any new path was among them, and dates it after the hidden versions. The edits' notes did the same.
On real processes, a thief's clock was a year ahead. After the guide's steps, a new gateway dated a new file a year ahead, and one that had run throughout did not. The next note gives a file from `put` its true time, so the time goes back. One from S3 keeps the later time in its row.
The seeded test has only right clocks. We ran it with 600 seeds, two thirds of them with a fifth of the edits dated ahead. 167 had a time that was too late, 26 one that was too early, and in 49 new bytes had no later time than earlier ones, where the model's had.
A noted addition is also replayed as a replacement, and so takes the time of a folder that a fast clock has made.

| way out | why it is not built |
|---|---|
| Assume nothing of new paths | A forged file that staff remove and save again would be older than the forgery. |
| Note a hash of each path that is gone | Anyone could confirm a guess at a withdrawn name. |
| Assume it only in folders that have lost a path | It narrows the bug, and a thief's file at the top defeats it. |

[What else the test found](../checks/0.6.0-t-times.md) is mended.

## A bound on what readers are shown

**This was built, and is not in the program.** [An independent test](../checks/0.6.0-far-times.md) found that it trades this bug for the worse one. It is kept as [a patch](../patches/show-no-time-far-ahead.patch) on `6b9e0630`, which this section describes.

**While readers are shown a fast clock's time, no note can be right.** Let a thief add `spam`, a year ahead. If staff later save `spam`, it must be later than that, and if they save `new`, it must not.
A gateway has no secret, so whatever tells it the two apart confirms anyone's guess at the withdrawn name. But the first demand is there only because a reader may have seen that time.

- **No reader is shown a time that is over 15 minutes ahead.** He gets the gateway's present time. Stored times and conditions are as before. A request's clock may differ from the gateway's by as much, so we guessed that a gateway that is merely slow hides nothing. That is wrong if its clients share its clock.
- **The note has the steward's clock** for a version that is over 30 minutes ahead of it. New paths then need only be later than that.
- **The note says which changes are additions,** so those no longer take their folder's time.

We played the same 400 histories under each rule, with a fifth of the edits a year ahead, and asked a new gateway after each step.

| rule | histories with a time that is a year too late | with new bytes that are shown no later than the old, where the model's are later |
|---|---|---|
| before | 156 | 14 |
| the steward's clock alone | 35 | 16 |
| and the bound on what is shown | 35 | 0 |
| and additions | 5 | 0 |

The patch's seeded test fails without either of the first two rules. Its first draft passed without the steward's clock, as a lead of 1,000 years overflowed a version's time.
On real processes, with a thief a year ahead, `aws s3 sync` skipped the correction of a new file before, and sends it with the patch. A mirror by `rclone copy --update` still gives up the thief's file when staff use its path again.

**What it costs.** A key that is over 15 minutes ahead has another time at each look. `If-Modified-Since` then gets the bytes, and `If-Unmodified-Since` gets 412, although nothing has changed.
By reading, if such a key replaces one that was a few minutes ahead, it is shown as the earlier until those minutes have passed. Conditions are right meanwhile.
Gateways of 0.5.0 show any time. By reading, a mirror that took a thief's time from one, and goes by times alone, keeps his file if staff use its path again after the withdrawal.

**What the patch leaves open.**

| case | why |
|---|---|
| A version that is at most 30 minutes ahead at its withdrawal still gives new files its time. | Readers may have been shown it. |
| A later file in a folder that the fast clock has made, and that staff keep, can get that folder's time. | The folder's first page is hidden, and the note has only the folder. Three of the five histories are of this kind, by reading them. |
| By reading, a deletion through a gateway whose own clock is ahead can date new files too late. | Its row leads to a hidden version. We took the other two histories for this kind. |

A file that the fast clock has itself changed stays ahead after `restore`, with or without a withdrawal. On real processes `aws s3 sync` skipped its correction, before and after this change.

| not built | why not |
|---|---|
| Elders refuse a version that is far ahead | S3's rows have times too, which they cannot read, and nodes of 0.5.0 would take it. |
| The gateway refuses to list or write a key that is far ahead | One version of a thief's would close the bucket for as long as he likes. |
| The note also turns back the files that the fast clock has changed | Running gateways would have to date all again at each withdrawal, and rows that were written since keep the lead. This is left to try. |
