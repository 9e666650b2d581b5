# The sweep passed even if leavers handed nothing over

**J1. Fixed.** The simulator's judge counted a node that left in good order as a failure, which excused every loss that leavers caused.

**How it showed.** An outside review made `Custody::may_leave` true at once. None of 16 seeds of the sweep failed.

**Cause.** `check/copies.rs` excused a loss after any four "failures" in a repair window, and a leaver, a spare, an extra copy and a restart each counted as one.
Promise 5 passed over every node whose disk was full, even if it could have deleted. And no random run had the default 19 elders and four spares.

**Fix.**

- A loss is excused only if four *holders* have failed. One that stands in for a holder counts as one. A leaver, a deletion, and a node that is back with its disk are no failures.
- Whenever a copy is deleted or leaves, the copies that remain and the failures so far must come to four. This is what catches a leaver that goes too soon, as few runs go on to lose the chunk.
- A full node is excused from promise 5 only if it could delete less than a twentieth of its disk.
- After the calm, reads and writes get one try, unless there is loss or a liar.
- `sim defaults` has the default parameters, and in `sim cramped` neighbourhoods leave small, full disks.

The stricter judge at once found [the last stayers](last-stayers.md) and [the old news of full disks](old-news-of-full-disks.md).

**Tests.** The plant `leavers-hand-nothing-over`, which the sweep must catch (10 of its first 24 seeds do), and the unit tests in `check/copies.rs`.

**Cost.** None to the product.

## The attack

The judge was compared with the old one, by reading. It has one new excuse: after the calm, a write may be refused as full while some node has a capacity. No older random run ends with one, so only `sim cramped` has it.
The judge does not look at *whose* proofs a leaver has, so it did not catch the first fix of [liars that keep a leaver](liars-keep-a-leaver.md).
