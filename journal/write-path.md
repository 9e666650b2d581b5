# The write path: room first, a second look, a way round, and patience

A publisher sends no bytes until four holders have room, and asks the holders once more if its write was slow. What it cannot reach or what refuses it,
it asks through another member, as the answers are signed. `put` keeps trying, and goes on with other chunks while a section takes none.

Trials of 0.2.0 from outside found each of these problems. Each was reproduced before its fix: overload by the runs below, deleted files on real processes,
and the others in the simulator. The remaining tests were written with the fixes.

## Acknowledged with no copy

Pause the elders, let a write get its receipts, destroy its holders, and wake the elders: the write was acknowledged. Its proof was sound, but a minute old.

A write that is confirmed after 3 s now sets its proof aside, draws a new nonce, and asks the holders for receipts without the bytes. A holder reads and checks its
whole file for that. Four receipts from holders of the confirmed generation end the write, however long they take. If the holders have changed, the new receipts
are confirmed in their turn. Tests: `s43`, in the simulator and on real processes.

- *Letting receipts expire* was rejected without a trial. When a confirmation takes longer than a receipt lasts, it never ends.
  `s43_slow_holders_are_asked_once_more` guards against that.
- At first a holder that had to be sent the bytes again did not count, and forced another confirmation. Two liars that always asked for the bytes then kept a
  write going round for its whole minute. The rule bought nothing, as the first proof stands, so it went.

## "Saved" for deleted files

A second `put` skips what four holders say they have, and they answered from memory. Now they look at each file and its length, in one piece of work for up to
2,048 chunks. Reading them would cost as much as `--recheck`. Test: `a_large_folder_that_is_put_again_is_saved_although_nobody_has_noticed_the_loss`.

## Refused writes filled the disks

With two holders full, the other three stored the chunk, and repair kept it. Now a holder that lacks a chunk says how much room it has, and the bytes go out once
four have enough. That holds for holders that are dead or busy too, so there is one rule. The answer is credit for a 64th of that room, good for ten minutes:
with 1 GiB free, 200 writes asked no question, and near the limit each asks. A holder that is about to make room says so, and is waited for. The first write to a holder costs one more round trip than before. `put PATH` always asked.
Tests: `a_write_that_lacks_room`, `a_publisher_that_fills_disks`, `a_section_that_fills_up_keeps_no_copy`, `holders_with_plenty_of_room`.

*Sending unasked until a holder refuses* would spare that round trip, but every new client would leave its first chunks behind. What the round trip costs a gateway's
uploads has not been measured.

## A way round

A publisher that cannot reach 15% of the nodes lacks two of five holders for 16% of its chunks. It also lacks three of seven elders in 7% of sections, and five
of 13 in 3%, so confirmations need a way round as much as chunks do. Any member now passes on a write to a holder, or a request for a confirmation to an elder.
`node/forward.rs` lists what bounds a stranger's use of that.

A write takes the way round only when two holders are in its way: at once if they refuse, after a second if they have not answered lately, and after 20 s if they only
seem busy or slow, so as not to add to an overload. The direct call stays open meanwhile.

This also ends the blocking by holders that refuse only publishers, with no new finding. To the holder a forwarded write is a member's. If it refuses that too, the
go-between complains, and the elders' inquiry demotes it as before. Half of the go-betweens are elders, so it does not help to refuse everyone else.
Tests: `a_publisher_that_cannot_reach_some_nodes`, `s32_two_holders_that_refuse_only_publishers` (24 kinds of refusal), `a_go_between_cannot_sign`,
`a_stranger_gets_little_passed_on`.

## Overload

`put` gave up with the first chunk that took a minute. It now gives up only when no chunk has been saved for ten minutes (`client/waits.rs`).

Two loads, each on `sectionstore dev --nodes 10 --elders 4 --spares 0` with all `put`s started at once, in the development build, with its folders in memory. Each figure
is one run on a machine that other work kept busy, so the times are rough. "Begun" is the bytes of all transfers that were begun, for each byte of the files; 5 is the least.

| | 100 `put`s of 8 MiB, all on one core with the nodes (`taskset`) | 24 `put`s of 2 MiB, with `--download-limit 200KB` |
|---|---|---|
| 0.2.0 | 98 gave up, after 64 s | 19 gave up, after 61 s |
| trying until ten minutes pass with nothing saved | all done in 395 s; 88 begun | all done in 223 s; 32 begun |
| and transfers get eight times as long | 475 s; 139 begun | 181 s; 7.3 begun |
| **and the pause after a wasted transfer doubles, up to 16 s** | **321 s; 50 begun** | **191 s; 11 begun** |

We expected retrying to be enough. It finished, but on slow links every transfer was late together, was cut off at 50 s, and began again. On one core the waste
is of another kind, by our reading: a node's transport has no memory for a chunk and turns it away at its first bytes, which count here as a whole transfer. Ten tries for each copy
are still too many. A holder that kept memory for those whom it has invited would need none, but strangers could then hold it by asking.

Tests: `many_puts_at_once_on_slow_nodes_all_finish`, `a_patient_write_gets_through_a_slow_link`, `a_put_saves_all_else_while_a_section_is_stalled`,
`a_put_says_what_it_waits_for`.

To go on while half of the sections are stalled, `put` cannot keep their chunks. It keeps 64 MiB, notes the addresses of the rest, and reads its path again later.
With one of two sections of real processes stopped for 70 s, a `put` of 64 MiB in 16 KiB chunks saved the other half meanwhile, ended 3 s after the section
was back, and sent 320 MiB.
A pipe cannot be read again, so there it waits once the 64 MiB are full. A gateway's uploads still fail after a minute, as their memory is budgeted and
their client can try again.

## Limits

- Copies can still be destroyed just after the second look, or within the first 3 s ([now one second](bugs/acknowledged-without-copies.md)). Those holders have failed within the repair window, as promise 1 counts it.
- Room is not reserved. The writes under way at the moment when two holders fill up, or sent on credit that others have overtaken, can leave three copies.
  So can two holders that lie about having room.
- A holder can tell a forwarded write by its nonce, if the publisher has shown it that nonce directly. Two that refuse those and satisfy inquiries block
  the writes that they share. An inquiry that used the publisher's nonce, and kept the receipt for it, would close this.
- Only writes and confirmations have a way round. A reader has other copies to try.

## The exact rules and bounds

These hold in 0.4.0. [docs/commands.md](../docs/commands.md) has what users need of them.

`put` slows down when nodes are busy. While a section cannot take writes, it says which and why, and goes on with the other chunks, for which it may
read `PATH` more than once. It gives up when no chunk has been saved for ten minutes, or for `--patience SECONDS`. When disks are full it waits only 20 s, unless that may be because nodes are away.
A section that has adults to spare first gets three minutes to replace full holders. If it has saved nothing yet, full disks, too few adults and a network that does not answer end it at once.
