# A thief of the steward's key destroys a record by surrounding it

**L18. Open.** With the steward's key, a thief invites nodes until they are all of a record's keepers, and the honest copies then go.

Still open: whoever steals the steward's key can destroy a chosen record, so keep that key offline. Expected to fail: `a_record_outlasts_a_thief_who_surrounds_it_and_fills_the_honest_disks`.

This is outside the assumptions, by which that key stays secret.

**Cause.** Invites choose addresses, and addresses choose keepers. The displaced honest nodes keep their copies until they need the room, and then delete them on the proofs of the thief's nodes.

## Why no fix is possible

No rule of custody can stop it. An outside review argued so, and a second reader has checked the argument. Take two runs with the same invites and the same messages. In one the new nodes are honest. In the other they are the
thief's, and drop the record at the end. Until then no honest node can tell the runs apart, so it acts alike in both. In the first, the old volunteers must be free to leave once the new ones have proved their copies, or no network could
outlive its first members. So they leave in the second too, and no honest copy remains. The review ran that in the simulator, with no disk limited and nothing deleted.

| rule | why it fails |
|---|---|
| never delete | Leaving and failing take the honest copies just as well, and full disks would end repair with no attacker. |
| delete only for repair | The thief sends its junk as repair. |
| keep copies at further places, or with the oldest members | The thief has any number of invites, and can take those places too, or wait until its nodes are the oldest. |
| count no proof of a member that is under a month old | It does not stop the loss. But it would give the steward a month to notice, at the price of new disks relieving no old ones for that long. It was not built. |

What would stop it is not custody's: a second key that must sign each invite before its node counts in a chunk's order.

**Cost.** Nothing has changed, but that the test no longer asserts the loss as if it were right.

## The attack

A third reader finds that the argument stands. It needs only that no honest node can tell the thief's nodes from honest ones before the last honest copy has gone, and that honest volunteers may leave.
The expected failure fails on three other seeds too.

A fourth reader adds that the second key only moves the question. Whatever keys suffice to invite honest nodes suffice for their thief, and the two runs are alike again. It would make a theft harder, as keeping the one key offline does.
