# An independent test of the steward's note for S3's times

It is of [the fix](../bugs/time-goes-forward.md#the-fix-the-notice-names-the-note). Each case ran once on five to seven nodes, with a running gateway and a new one.

**Verdict.** The fix should stay. With right clocks, no time was ever too early. But the bug is [still open](../bugs/time-goes-forward.md#an-independent-test) for a withdrawn version that is dated ahead.

## Mended

| found | now |
|---|---|
| After a purge, withdrawing the name or a folder and undoing that left its files too late for good. | The note keeps the finer one for the undo. 200 more seeds do this. |
| A lost note was never written again. Each withdrawal warned and advised `--again`, which could not help, and each new gateway waited 30 s. | It is written anew. If something is purged, the warning first asks to give it up with `--chunks`. |
| Each note passed for an unlisted small file: `purge` warned of files from 0.3.0, `adopt` offered it, and `rescue` wrote it. | Searches know a note of up to 32 KiB by its mark and hash. |
| By reading, `--again` kept a note that staff had withdrawn. | It writes one with other bytes. |
| By reading, `--again` could compare for 600 s before it took down what a thief had undone. | It has 15 s whenever it takes something down. This has no test. |
| By reading, a timeout warned once for every name. | It warns once. This has no test. |

## Left

- A `revoke` by 0.5.0's program drops the note without a word, and so does `replace-key --overrule` in an older copy of the folder. `withdraw --again` mends all but what is purged. We did not let `replace-key` take the network's note, as that may be a thief's.
- By reading, `--overrule` in other commands does take that note. A forged one could date files too early until the next is written.
- By reading, `purge` does not check that its versions are noted.
- A note of over 32 KiB still passes for a file. One version that changed 30,000 files gave 531 KiB.

## What held

Withdrawals of versions, a folder, a name and `--written-by`, their undos, a purge and its undo. Seven kills of `withdraw`. `--again --overrule` in an older copy. `audit` and `get --mirror`. The note had no withdrawn name.
Nodes of 0.5.0 passed the longer notice on, its programs read and audited, and `--again` noted its withdrawals. Without a quorum, the withdrawal was delivered with a warning, and `--again` mended the times later.

| `withdraw` on loopback, on a busy machine | before the fix | with it |
|---|---|---|
| 24 names with 2,343 versions, three runs | 3.0 to 4.2 s | 3.0 s |
| The same, once a version that changed 30,000 files is hidden, one run | 3.0 s | 4.0 s |
| Four of seven nodes paused, one run | 94 s | 101 s |

**Not tried:** real round trips, as this kernel has no netem; thousands of versions in one name; a ticket that has the longer notice.
