# An independent reading of the late mends before 0.6.0

**This was by reading only: nothing was built or run.** It was a short reading of seven commits, one merge and the code around them.
It found no fault that loses data, answers wrongly or stops reads.

| change | what was checked |
|---|---|
| A journal that is being overwritten is not damaged | `next` is 0 until the first opening has read the journal, and at least 1 after it. So a start still reports true damage. A failed read or check never becomes a success. |
| One bulk read asks a node whose hold has ended | A hold is lengthened once for each refusal, by two seconds, and never beyond the renewal. People's holds are kept apart, and are not touched. |
| No long wait for a silent source | Only the time of a hedge changes. A stripe is still hedged once, and the check of its bytes is the same. |
| No half file behind a write under way | The unfinished fetches are dropped before the wait, so that waits only for the disk. Each job lets go of the file before it counts as done. |
| Votes go to all again: the lookup | Each timer moves on or is cleared, so it cannot spin. Only a client that has heard from nobody widens, within the same deadline. The checks of answers are the same. |
| The same: the read | Twelve passes take about 13 s (calculated), within the gateway's 20 s and the read's 30 s. A liar that says "starting" can only delay an "unavailable" so long. |
| The same: the voter | Each new vote goes to all, through the log. A term's first votes go in the long form, which an elder that is behind can read. Only the diff was read, and not all of that in `voter/mod.rs`. |
| Favours for popular requests | A favour is spent only on a request that would be refused. Light readers need none. In the 20 s that a request may wait, heavy ones get 2,100 at most (calculated), of up to 8,192 connections. |
| The patience with a successor that is behind | One that answers throughout is reported after 16 ticks, as before. It is given up on after 26, and not 32. |
| Kept answers (`content/ready.rs`) and the gate | A kept answer comes from memory, and any hit of the cache passes the gate uncounted. It still needs current takedowns, the same edition of the denials, the same version and a lease. It counts towards popularity. A refusal is never kept, and anything that would wait takes the usual path, through the gate. |

## Small things that are left

- **A probe that succeeds does not end its hold** (`client/allowances.rs`, `probe`). For those two seconds, other bulk reads take the node for short until its old renewal.
  If that is so for three keepers, `get` may sleep for another minute, and a crawler is told to wait, although the nodes have traffic again. That needs an allowance that came back early.
- **A lookup does not always widen** (`lookup/walk.rs`). `prefer` cuts the starting points to 64, as when a stable contact names nodes. And a lookup whose 64 calls all fail within 12 s ends before it widens.
  It then does no worse than before the mend.
- **The new scenario of a hidden vote has no plant.** [The journal](../collector.md#why-votes-go-to-all-again) says that it fails with the collector's patch.

The verdicts on two changed tests are in [changed-tests.md](../changed-tests.md#for-060).
